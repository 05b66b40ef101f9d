package sdk

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/tlshost"
	"github.com/hollowmere/fairlog/internal/wire/grpccodec"
)

const (
	// Fixed windows turn off gRPC's bandwidth estimation, which costs a ping per message. A stream's
	// window is also the most that an unread Tail buffers.
	streamWindowBytes     = 4 << 20
	connectionWindowBytes = 64 << 20
	writeBufferBytes      = 64 << 10 // Pooled between connections while they are idle.
	readBufferBytes       = 32 << 10
	// maxResponseBytes covers 65,536 records that each repeat the largest key and headers.
	maxResponseBytes = 512 << 20
	// lookupIdleTimeout leaves a client that only appends with one connection to each leader.
	lookupIdleTimeout = 2 * time.Second
)

// lane selects one of a node's connections. Uploads have their own, so that they do not queue ahead of point appends.
type lane uint8

const (
	laneMain lane = iota
	laneBulk
	laneAppend // The framed stream.
	laneLookup // Route lookups and probes, while there is no main connection. It closes when idle.
	laneCount
)

// node is one gRPC address.
type node struct {
	address string
	id      atomic.Uint32 // Of the node that should answer. 0 for an endpoint that is no node's address, such as a load balancer's.

	sharedResponseTime *sharedResponseTime

	// Protected by Client.mutex.
	stream        *appendStream
	responseTime  time.Duration
	isDown        bool
	downTime      time.Duration
	reconnectTime time.Duration // When its connections are replaced if it is still down.
	// roundTrip is measured when the node is marked up, and lowered by any faster call.
	roundTrip  time.Duration
	isProbing  bool
	isWatched  bool // watchIfSilent has checked it since its last response.
	wasRetried bool // retryNamedNode has marked it up since its last response.

	lanes [laneCount]laneState
	// The time of the last progress of a response on the main connection, and the token of the last read. They do not
	// need Client.mutex.
	progressTime atomic.Int64
	readToken    atomic.Pointer[string]

	connectionMutex sync.Mutex
	connections     [laneCount]*grpc.ClientConn
}

type laneState struct {
	responseTime atomic.Int64 // A time.Duration, like node.responseTime.
	isProbing    bool         // Protected by Client.mutex.
}

func (s *laneState) getResponseTime() time.Duration { return time.Duration(s.responseTime.Load()) }

// recordResponse requires Client.mutex.
func (n *node) recordResponse(lane lane, now time.Duration) {
	n.responseTime, n.isWatched, n.wasRetried = now, false, false
	n.lanes[lane].responseTime.Store(int64(now))
}

// limitRoundTrip records the latency of a call. It requires Client.mutex.
func (n *node) limitRoundTrip(latency time.Duration) { n.roundTrip = min(n.roundTrip, latency) }

func (c *call) getLane() lane {
	switch c.class {
	case classPoint:
		return laneAppend
	case classBulk:
		return laneBulk
	case classLookup:
		return laneLookup
	default:
		return laneMain
	}
}

func (c *Client) getNode(address string) *node {
	if index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.address == address }); index >= 0 {
		return c.nodes[index]
	}
	c.nodes = append(c.nodes, &node{address: address, sharedResponseTime: getSharedResponseTime(address)})
	return c.nodes[len(c.nodes)-1]
}

// getConnection returns a connection of node, which connects on first use. It does not need Client.mutex.
func (c *Client) getConnection(node *node, lane lane) (*grpc.ClientConn, error) {
	node.connectionMutex.Lock()
	defer node.connectionMutex.Unlock()
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	var options []grpc.DialOption
	if lane == laneLookup && node.connections[laneMain] != nil {
		lane = laneMain
	} else if lane == laneLookup {
		options = append(options, grpc.WithIdleTimeout(lookupIdleTimeout))
	}
	if node.connections[lane] == nil {
		// Each dial looks the name up. gRPC's own resolver would keep a node's previous IP address for 30 s.
		connection, err := grpc.NewClient("passthrough:///"+node.address, append(options, c.getDialOptions(node, lane)...)...)
		if err != nil {
			return nil, fmt.Errorf("connect to %q: %w", node.address, err)
		}
		node.connections[lane] = connection
		if lane != laneLookup {
			go c.watchConnection(node, lane, connection)
		}
	}
	return node.connections[lane], nil
}

func (n *node) closeConnections() {
	for lane := range laneCount {
		n.closeConnection(lane, func(*grpc.ClientConn) bool { return true })
	}
}

// replaceConnection closes a silent connection, unless it is in its first dial or handshake. MinConnectTimeout limits
// those, and on a slow link a replacement would get no further.
func (n *node) replaceConnection(lane lane) {
	n.closeConnection(lane, func(connection *grpc.ClientConn) bool { return connection.GetState() != connectivity.Connecting })
}

func (n *node) closeConnection(lane lane, shouldClose func(*grpc.ClientConn) bool) {
	n.connectionMutex.Lock()
	defer n.connectionMutex.Unlock()
	if connection := n.connections[lane]; connection != nil && shouldClose(connection) {
		_ = connection.Close() // Fails only if it is closed already.
		n.connections[lane] = nil
	}
}

func (c *Client) getDialOptions(node *node, lane lane) []grpc.DialOption {
	transportCredentials := insecure.NewCredentials()
	if c.config.TLS != nil {
		config := c.config.TLS
		if host, _, err := net.SplitHostPort(node.address); err == nil && config.InsecureSkipVerify {
			config = tlshost.BindHost(config, host)
		}
		transportCredentials = credentials.NewTLS(config)
	}
	var options []grpc.DialOption
	if lane == laneMain {
		transportCredentials = meteredCredentials{transportCredentials, func() { node.recordProgress(time.Since(c.startTime)) }}
		options = append(options, grpc.WithStatsHandler(headerHandler{}))
	}
	return slices.Concat(options, c.getRefusalInterceptors(node), []grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		c.getDialerOption(node.address),
		grpc.WithPerRPCCredentials(callCredentials{c, node}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpccodec.Codec{}), grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithReadBufferSize(readBufferBytes),
		grpc.WithDisableServiceConfig(),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: reconnectFactor*c.config.SilenceTimeout + maxReconnectBackoff, // The limit of scheduleReconnection.
		}),
	}, c.config.DialOptions)
}

// maxSentTokenBytes exceeds every valid token and fits a node's limit of headers, so that the node can refuse a longer one by name.
const maxSentTokenBytes = 4096

// getCurrentToken omits the byte order mark and the line end of a token that was read from a file.
func (c *Config) getCurrentToken() string {
	token := c.Token
	if c.GetToken != nil {
		token = c.GetToken()
	}
	token = strings.TrimSpace(strings.TrimPrefix(token, "\ufeff"))
	return token[:min(len(token), maxSentTokenBytes)]
}

// isTokenReplaced reports whether failure refuses streamToken, and a new stream would have another token.
func (c *Client) isTokenReplaced(failure *fairlogv1.Failure, streamToken string) bool {
	return failure.GetReason() == fairlogv1.Reason_UNAUTHENTICATED && c.config.getCurrentToken() != streamToken
}

// callCredentials adds the bearer token and the recipient to each RPC.
type callCredentials struct {
	client *Client
	node   *node
}

func (c callCredentials) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	headers := map[string]string{}
	c.client.addRecipientHeaders(ctx, c.node, headers)
	token := c.client.config.getCurrentToken()
	if token == "" {
		return headers, nil
	}
	// gRPC sends no other bytes, and its error would count as an unreachable node. So the node refuses such a token.
	token = strings.Map(func(character rune) rune {
		if character < ' ' || character > '~' {
			return '?'
		}
		return character
	}, token)
	headers["authorization"] = "Bearer " + token
	return headers, nil
}

// RequireTransportSecurity is false because a development cluster has tokens and no TLS.
func (callCredentials) RequireTransportSecurity() bool { return false }

// checkNode reports whether node is up. If it is down, a probe starts that can mark it up again.
func (c *Client) checkNode(node *node) bool {
	if node != nil && node.isDown {
		c.probeNode(node)
	}
	return node != nil && !node.isDown
}

// checkWithBackoff is checkNode, but probes only on an open stream or at node.reconnectTime. A search dials a node that
// is down sooner if a replica names it as the leader, or no other replica is left.
func (c *Client) checkWithBackoff(node *node) bool {
	if node != nil && (node.stream != nil || c.now >= node.reconnectTime) {
		return c.checkNode(node)
	}
	return node != nil && !node.isDown
}

// retryNamedNode marks a node up that a replica has named as the leader, so that the handshake of its append stream is the
// probe. A search would add two handshakes to that one, for each client of a restarted node. node may be nil.
func retryNamedNode(node *node) {
	if node != nil && node.isDown && node.stream == nil && !node.wasRetried {
		node.isDown, node.wasRetried = false, true
	}
}

// markNodeDown stops new calls to node until it answers a probe, and reroutes its unsent appends.
func (c *Client) markNodeDown(node *node, failure *fairlogv1.Failure) {
	c.lastNodeError = fmt.Sprintf("node %s: %s", node.address, failure.Message)
	if !node.isDown {
		node.isDown, node.downTime = true, c.now
		c.scheduleReconnection(node)
		if strings.HasPrefix(failure.Message, otherServicePrefix) {
			go node.closeConnections() // A probe on another connection can reach the node, and would then keep these.
		}
	}
	if node.stream != nil {
		for _, call := range node.stream.inFlight.getCalls() {
			call.leaveWindow() // A last attempt stays at the node, and must not delay appends to the next leader.
		}
		node.stream.queue.drainCalls(c.dispatchCall)
		c.closeInbox(&node.stream.inbox)
	}
}

// requestRoutes calls GetRoutes on one node, which answers from its own metadata.
func (c *Client) requestRoutes(node *node, lane lane, timeout time.Duration, tenants []string, options ...grpc.CallOption) (*fairlogv1.GetRoutesResponse, error) {
	connection, err := c.getConnection(node, lane)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(withAnyNode(c.ctx), timeout)
	defer cancel()
	return fairlogv1.NewClusterServiceClient(connection).GetRoutes(ctx, &fairlogv1.GetRoutesRequest{Tenants: tenants, LocalOnly: true}, options...)
}

// abandonCalls ends the attempts at a silent node, so that they can be retried at a new leader.
// A call's last attempt keeps waiting if it may have had an effect, because the node may still answer it, unless it is forwarded.
func (c *Client) abandonCalls(node *node) {
	failure := newSilenceFailure(node)
	c.forEachActiveCall(func(call *call) {
		hasNoEffect := call.isReadOnly || call.class == classBulk && !call.hasSentLastChunk.Load()
		if call.node != node || (!call.hasAttemptsLeft() && !hasNoEffect && !call.isForwarded) {
			return
		}
		if call.state == stateRunning {
			call.isAbandoned = true
			call.cancelRun()
		} else if call.state == stateInFlight && !call.isEncoding() {
			call.isAbandoned = true
			call.detach()
			c.handleFailure(call, failure)
		}
	})
}

func newSilenceFailure(node *node) *fairlogv1.Failure {
	return fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "node %s answers neither requests nor a probe", node.address)
}
