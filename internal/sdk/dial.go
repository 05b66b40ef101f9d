package sdk

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"google.golang.org/grpc"

	"github.com/hollowmere/fairlog/internal/platform/dialer"
)

// A name can lead to another node or cluster, as when IP addresses are reused. So a call names its recipient in these
// gRPC metadata keys. Any other node refuses it and closes the connection, and the next dial looks the name up again.
const (
	// ClusterIDHeader has GetRoutesResponse.cluster_id.
	ClusterIDHeader = "fairlog-cluster-id"
	// NodeIDHeader has the node's ID in decimal. A call that any node can serve omits it.
	NodeIDHeader = "fairlog-node-id"
)

// connectTimeout limits the TCP handshake of a gRPC connection.
const connectTimeout = 5 * time.Second

type anyNodeKey struct{}

// withAnyNode returns a context whose RPCs omit NodeIDHeader. The client can thus learn that an address has a new node.
func withAnyNode(ctx context.Context) context.Context {
	return context.WithValue(ctx, anyNodeKey{}, true)
}

// addRecipientHeaders adds what the client knows about node to the headers of an RPC. It does not need Client.mutex.
func (c *Client) addRecipientHeaders(ctx context.Context, node *node, headers map[string]string) {
	if clusterID := c.clusterID.Load(); clusterID != nil {
		headers[ClusterIDHeader] = *clusterID
	}
	if nodeID := node.id.Load(); nodeID != 0 && ctx.Value(anyNodeKey{}) == nil {
		headers[NodeIDHeader] = strconv.FormatUint(uint64(nodeID), 10)
	}
}

// getDialerOption leaves an address with a proxy to gRPC, and its lookup to the proxy. A node's HTTPS_PROXY is meant for the bucket.
func (c *Client) getDialerOption(address string) grpc.DialOption {
	if !c.isForwarder {
		if proxy, err := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}}); proxy != nil || err != nil {
			return grpc.EmptyDialOption{}
		}
	}
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.Default.DialAddress(ctx, address, connectTimeout)
	})
}
