package server

import (
	"cmp"
	"context"

	grpcmetadata "google.golang.org/grpc/metadata"

	"github.com/hollowmere/fairlog/internal/server/auth"
)

// These headers describe the client in the calls that a node makes for it. They are ignored without a node's token.
const (
	forwardedTokenHeader   = "fairlog-token-id"
	forwardedSubjectHeader = "fairlog-token-subject-bin" // Binary, because other headers must be ASCII.
	forwardedAddressHeader = "fairlog-client-address"
)

// clientIdentity describes the client from which a request entered the cluster.
type clientIdentity struct{ tokenID, subject, address string }

func decodeClientIdentity(getHeader func(name string) string) clientIdentity {
	return clientIdentity{
		tokenID: getHeader(forwardedTokenHeader), subject: getHeader(forwardedSubjectHeader), address: getHeader(forwardedAddressHeader),
	}
}

// getClientTokenID returns the tokenID of getClientIdentity.
func (c *caller) getClientTokenID() string { return cmp.Or(c.forwardedClient.tokenID, c.TokenID) }

func (c *caller) getClientIdentity() clientIdentity {
	if c.forwardedClient.tokenID != "" {
		return c.forwardedClient
	}
	return clientIdentity{tokenID: c.TokenID, subject: c.Subject, address: c.connection.RemoteAddr().String()}
}

// addForwardedHeaders makes the calls of the returned context name the client.
func (c *caller) addForwardedHeaders(ctx context.Context) context.Context {
	if !c.HasScope(auth.ScopeTrim) { // Its calls cause no audit entry at another node.
		return grpcmetadata.AppendToOutgoingContext(ctx, forwardedTokenHeader, c.getClientTokenID())
	}
	client := c.getClientIdentity()
	return grpcmetadata.AppendToOutgoingContext(ctx,
		forwardedTokenHeader, client.tokenID, forwardedSubjectHeader, client.subject, forwardedAddressHeader, client.address)
}
