package clientcore

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/serving/grpccodec"
)

const (
	// Fixed windows turn off gRPC's bandwidth estimation, which costs a ping per message. A stream's
	// window is also the most that an unread Tail buffers.
	streamWindowBytes     = 4 << 20
	connectionWindowBytes = 64 << 20
	writeBufferBytes      = 256 << 10 // Pooled between connections while they are idle.
	readBufferBytes       = 64 << 10
	// maxResponseBytes covers 65,536 records that each repeat the largest key and headers.
	maxResponseBytes = 512 << 20

	// A node that is down is probed on demand, after downProbeDelay, for up to downProbeTimeout.
	downProbeDelay   = 5 * time.Millisecond
	downProbeTimeout = time.Second
	// A connection that delivers nothing for reconnectFactor times SilenceTimeout is replaced, in case it is half-open.
	reconnectFactor = 4
)

// lane selects one of a node's connections. Uploads have their own, so that they do not queue ahead of point appends.
type lane uint8

const (
	laneMain lane = iota
	laneBulk
	laneCount
)

// node is one gRPC address.
type node struct {
	address string

	// Protected by Client.mutex.
	stream        *appendStream
	responseTime  time.Duration
	isDown        bool
	downTime      time.Duration
	isProbing     bool
	isProbingBulk bool

	bulkResponseTime atomic.Int64 // A time.Duration like responseTime, for laneBulk.

	connectionMutex sync.Mutex
	connections     [laneCount]*grpc.ClientConn
}

func (c *Client) getNode(address string) *node {
	if index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.address == address }); index >= 0 {
		return c.nodes[index]
	}
	c.nodes = append(c.nodes, &node{address: address})
	return c.nodes[len(c.nodes)-1]
}

// getConnection returns a connection of node, which connects on first use. It does not need Client.mutex.
func (c *Client) getConnection(node *node, lane lane) (*grpc.ClientConn, error) {
	node.connectionMutex.Lock()
	defer node.connectionMutex.Unlock()
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	if node.connections[lane] == nil {
		// Each dial looks the name up. gRPC's own resolver would keep a node's previous IP address for 30 s.
		connection, err := grpc.NewClient("passthrough:///"+node.address, c.getDialOptions()...)
		if err != nil {
			return nil, fmt.Errorf("connect to %q: %w", node.address, err)
		}
		node.connections[lane] = connection
	}
	return node.connections[lane], nil
}

func (n *node) closeConnections() {
	for lane := range laneCount {
		n.closeConnection(lane)
	}
}

func (n *node) closeConnection(lane lane) {
	n.connectionMutex.Lock()
	defer n.connectionMutex.Unlock()
	if connection := n.connections[lane]; connection != nil {
		_ = connection.Close() // Fails only if it is closed already.
		n.connections[lane] = nil
	}
}

func (c *Client) getDialOptions() []grpc.DialOption {
	transportCredentials := insecure.NewCredentials()
	if c.config.TLS != nil {
		transportCredentials = credentials.NewTLS(c.config.TLS)
	}
	return append([]grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithPerRPCCredentials(tokenCredentials{&c.config}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpccodec.Codec{}), grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithReadBufferSize(readBufferBytes),
		grpc.WithDisableServiceConfig(),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 5 * time.Second,
		}),
	}, c.config.DialOptions...)
}

func (c *Config) getCurrentToken() string {
	if c.GetToken != nil {
		return c.GetToken()
	}
	return c.Token
}

// isTokenReplaced reports whether failure refuses streamToken, and a new stream would have another token.
func (c *Client) isTokenReplaced(failure *fairlogv1.Failure, streamToken string) bool {
	return failure.GetReason() == fairlogv1.Reason_UNAUTHENTICATED && c.config.getCurrentToken() != streamToken
}

// tokenCredentials adds the bearer token to each RPC.
type tokenCredentials struct{ config *Config }

func (t tokenCredentials) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	token := t.config.getCurrentToken()
	if token == "" {
		return map[string]string{}, nil
	}
	return map[string]string{"authorization": "Bearer " + token}, nil
}

// RequireTransportSecurity is false because a development cluster has tokens and no TLS.
func (tokenCredentials) RequireTransportSecurity() bool { return false }

// checkNode reports whether node is up. If it is down, a probe starts that can mark it up again.
func (c *Client) checkNode(node *node) bool {
	if node != nil && node.isDown {
		c.probeNode(node)
	}
	return node != nil && !node.isDown
}

// markNodeDown stops new calls to node until it answers a probe, and reroutes its unsent appends.
func (c *Client) markNodeDown(node *node, failure *fairlogv1.Failure) {
	c.lastNodeError = fmt.Sprintf("node %s: %s", node.address, failure.Message)
	if !node.isDown {
		node.isDown, node.downTime = true, c.now
	}
	if node.stream != nil {
		for _, call := range node.stream.inFlight.getCalls() {
			call.leaveWindow() // A last attempt stays at the node, and must not delay appends to the next leader.
		}
		node.stream.queue.drainCalls(c.dispatchCall)
		c.closeInbox(&node.stream.inbox)
	}
}

// probeNode tests whether node answers at all, unless a probe is running.
func (c *Client) probeNode(node *node) {
	if node.isProbing || c.isClosed {
		return
	}
	node.isProbing = true
	startTime, wasDown := c.now, node.isDown
	mustReconnect := wasDown && c.now-node.downTime > reconnectFactor*c.config.SilenceTimeout
	if mustReconnect {
		node.downTime = c.now
	}
	go func() {
		timeout := c.config.SilenceTimeout / 2
		if wasDown {
			timeout = max(timeout, downProbeTimeout)
			c.sleep(downProbeDelay)
		}
		if mustReconnect {
			node.closeConnections()
		}
		_, err := c.requestRoutes(node, laneMain, timeout, nil, grpc.WaitForReady(wasDown))
		c.lock()
		defer c.unlockAndDeliver()
		node.isProbing = false
		failure := GetFailure(err)
		switch reason := failure.GetReason(); {
		case reason != fairlogv1.Reason_TIMEOUT && reason != fairlogv1.Reason_CONNECTION_LOST:
			if node.isDown {
				c.lastNodeError = ""
			}
			node.isDown, node.responseTime = false, c.now
		case node.responseTime > startTime: // Only the probe was slow.
		default:
			c.markNodeDown(node, failure)
			c.abandonCalls(node)
		}
	}()
}

// probeBulkConnection replaces the connection of the node's uploads if it delivers nothing, not even the answer to a probe.
func (c *Client) probeBulkConnection(node *node) {
	if node.isProbingBulk {
		return
	}
	node.isProbingBulk = true
	startTime := c.now
	go func() {
		_, err := c.requestRoutes(node, laneBulk, reconnectFactor*c.config.SilenceTimeout, nil)
		isTimeout := GetFailure(err).GetReason() == fairlogv1.Reason_TIMEOUT
		if isTimeout && time.Duration(node.bulkResponseTime.Load()) <= startTime {
			node.closeConnection(laneBulk)
		}
		c.lock()
		defer c.mutex.Unlock()
		node.isProbingBulk = false
		node.bulkResponseTime.Store(int64(c.now))
	}()
}

// requestRoutes calls GetRoutes on one node.
func (c *Client) requestRoutes(node *node, lane lane, timeout time.Duration, tenants []string, options ...grpc.CallOption) (*fairlogv1.GetRoutesResponse, error) {
	connection, err := c.getConnection(node, lane)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	return fairlogv1.NewClusterServiceClient(connection).GetRoutes(ctx, &fairlogv1.GetRoutesRequest{Tenants: tenants}, options...)
}

// abandonCalls ends the attempts at a silent node, so that they can be retried at a new leader.
// A call's last attempt keeps waiting, because the node may still answer it.
func (c *Client) abandonCalls(node *node) {
	failure := newSilenceFailure(node)
	c.forEachActiveCall(func(call *call) {
		if call.node != node || (!call.hasAttemptsLeft() && !call.isReadOnly) {
			return
		}
		if call.state == stateRunning {
			call.isAbandoned = true
			call.cancelRun()
		} else if call.state == stateInFlight && !call.isEncoding() {
			call.detach()
			c.handleFailure(call, failure)
		}
	})
}

func newSilenceFailure(node *node) *fairlogv1.Failure {
	return fairlogv1.NewUnknown(fairlogv1.Reason_CONNECTION_LOST, "node %s answers neither requests nor a probe", node.address)
}
