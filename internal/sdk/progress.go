package sdk

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/stats"
)

// On a slow link a large page outlasts every timeout, and a probe queues behind it. So the bytes that arrive on a
// node's main connection count as its responses, and a read whose response has begun is not repeated.

// progressBytes is the received size that counts as a response. HTTP/2 control frames, which a node also sends
// while its event loop is stalled, are far smaller.
const progressBytes = 1 << 10

// meteredCredentials calls recordProgress for each progressBytes that a connection receives after its handshake.
type meteredCredentials struct {
	credentials.TransportCredentials
	recordProgress func()
}

func (m meteredCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	metered := &meteredConnection{Conn: socket, recordProgress: func() {}}
	secured, information, err := m.TransportCredentials.ClientHandshake(ctx, authority, metered)
	if err == nil {
		metered.receivedBytes, metered.recordProgress = 0, m.recordProgress
	}
	return secured, information, err
}

func (m meteredCredentials) Clone() credentials.TransportCredentials {
	return meteredCredentials{m.TransportCredentials.Clone(), m.recordProgress}
}

// meteredConnection has one reader at a time.
type meteredConnection struct {
	net.Conn
	receivedBytes  int // Since the last call of recordProgress.
	recordProgress func()
}

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.receivedBytes += byteCount; c.receivedBytes >= progressBytes {
		c.receivedBytes = 0
		c.recordProgress()
	}
	return byteCount, err
}

// recordProgress does not need Client.mutex.
func (n *node) recordProgress(now time.Duration) {
	n.progressTime.Store(int64(now))
	n.lanes[laneMain].responseTime.Store(int64(now))
}

// getActivityTime returns when the node last answered or sent a part of a page. It requires Client.mutex.
func (n *node) getActivityTime() time.Duration {
	return max(n.responseTime, time.Duration(n.progressTime.Load()))
}

// headerFlagKey is the context key of an *atomic.Bool that headerHandler sets when the RPC's response begins.
type headerFlagKey struct{}

type headerHandler struct{}

func (headerHandler) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if _, isHeader := event.(*stats.InHeader); isHeader {
		if flag, ok := ctx.Value(headerFlagKey{}).(*atomic.Bool); ok {
			flag.Store(true)
		}
	}
}

func (headerHandler) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (headerHandler) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (headerHandler) HandleConn(context.Context, stats.ConnStats)                       {}

func (c *call) isPageRead() bool { return c.class == classRead && !c.isAnyNode }

// getRunDeadline returns the time beyond which the call's RPC cannot be extended. The default timeout of an attempt
// exists to start the next one, so it does not limit a page that is arriving, or a change that cannot be repeated.
func (c *call) getRunDeadline() time.Duration {
	callDeadline := min(c.totalDeadline, c.contextDeadline)
	isChange := c.isAnyNode && !c.isReadOnly && callDeadline != never
	if c.hasDefaultTimeout && (c.isPageRead() || isChange) {
		return callDeadline
	}
	return c.getDeadline()
}

// extendRun postpones the end of a running attempt that has reached its timeout, and reports whether it did.
func (c *Client) extendRun(call *call) bool {
	if c.now >= call.getRunDeadline() || call.node.isDown || call.isPageRead() && !call.hasResponseBegun.Load() {
		return false
	}
	call.attemptDeadline = c.now + c.config.SilenceTimeout
	c.scheduleCheck(call)
	return true
}
