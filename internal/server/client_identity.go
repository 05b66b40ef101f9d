package server

import (
	"cmp"
	"context"
	"strings"

	grpcmetadata "google.golang.org/grpc/metadata"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// These headers describe the client in the calls that a node makes for it. They are ignored without a node's token.
const (
	forwardedTokenHeader   = "fairlog-token-id"
	forwardedSubjectHeader = "fairlog-token-subject-bin" // Binary, because other headers must be ASCII.
	forwardedAddressHeader = "fairlog-client-address"
)

// clientIdentity describes the client from which a request entered the cluster.
type clientIdentity struct {
	tokenID, subject, address string
	keyID                     clusterkey.ID // 0 outside a key rotation.
}

func decodeClientIdentity(getHeader func(name string) string) clientIdentity {
	client := clientIdentity{subject: getHeader(forwardedSubjectHeader), address: getHeader(forwardedAddressHeader)}
	client.tokenID, client.keyID = parseTokenReference(getHeader(forwardedTokenHeader))
	return client
}

// getClientTokenID returns the tokenID of getClientIdentity.
func (c *caller) getClientTokenID() string { return cmp.Or(c.forwardedClient.tokenID, c.TokenID) }

func (c *caller) getClientKeyID() clusterkey.ID { return cmp.Or(c.forwardedClient.keyID, c.KeyID) }

// getTokenReference names the client's token to another node: its ID, and during a key rotation "/" and the ID of its key.
func (c *caller) getTokenReference() string {
	if s := c.server; s.isRotatingKeys() && s.metadata.HasFormatVersion(metadata.FormatVersion5) {
		return c.getClientTokenID() + "/" + c.getClientKeyID().String()
	}
	return c.getClientTokenID()
}

// parseTokenReference returns keyID 0 if reference names no key.
func parseTokenReference(reference string) (tokenID string, keyID clusterkey.ID) {
	tokenID, digits, hasKey := strings.Cut(reference, "/")
	if hasKey {
		keyID, _ = clusterkey.ParseID(digits)
	}
	return tokenID, keyID
}

func (c *caller) getClientIdentity() clientIdentity {
	if c.forwardedClient.tokenID != "" {
		return c.forwardedClient
	}
	return clientIdentity{tokenID: c.TokenID, subject: c.Subject, address: c.connection.RemoteAddr().String()}
}

// addForwardedHeaders makes the calls of the returned context name the client.
func (c *caller) addForwardedHeaders(ctx context.Context) context.Context {
	ctx = grpcmetadata.AppendToOutgoingContext(ctx, forwardedTokenHeader, c.getTokenReference())
	if !c.HasScope(auth.ScopeTrim) { // Its calls cause no audit entry at another node.
		return ctx
	}
	client := c.getClientIdentity()
	return grpcmetadata.AppendToOutgoingContext(ctx, forwardedSubjectHeader, client.subject, forwardedAddressHeader, client.address)
}
