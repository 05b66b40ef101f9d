package sdk

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// A node that is down is probed on demand, after downProbeDelay, for at least downProbeTimeout.
	downProbeDelay   = 5 * time.Millisecond
	downProbeTimeout = time.Second
	// A connection that delivers nothing for reconnectFactor times SilenceTimeout is replaced, in case it is half-open.
	reconnectFactor     = 4
	maxReconnectBackoff = 8 * time.Second
	// A probe has half of the silence timeout, and with a new TLS connection takes up to four round trips.
	minSilenceRoundTrips = 10
)

// getSilenceTimeout is SilenceTimeout, or more for a distant node.
func (c *Client) getSilenceTimeout(node *node) time.Duration {
	return max(c.config.SilenceTimeout, minSilenceRoundTrips*node.roundTrip)
}

// probe is one connection of a node, for use without Client.mutex.
type probe struct {
	sendRequest     func(timeout time.Duration, waitsForConnection bool) error
	closeConnection func()
	lane            lane // Whose connection closeConnection closes.
}

// measureLatency is sendRequest. The latency of a failed request is 0.
func (p probe) measureLatency(timeout time.Duration, waitsForConnection bool) (time.Duration, error) {
	startTime := time.Now()
	if err := p.sendRequest(timeout, waitsForConnection); err != nil {
		return 0, err
	}
	return time.Since(startTime), nil
}

// newProbe returns the probe of a lane. An append stream that is not framed uses the main connection.
func (c *Client) newProbe(node *node, lane lane) probe {
	if lane == laneAppend {
		if node.stream == nil || node.stream.framed == nil {
			lookup := c.newProbe(node, laneLookup)
			lookup.lane, lookup.closeConnection = laneMain, func() { node.replaceConnection(laneMain) }
			if node.stream.isConnecting() {
				return newHandshakeProbe(node.stream, lookup)
			}
			return lookup
		}
		stream := node.stream
		return probe{lane: lane, closeConnection: stream.cancel, sendRequest: func(timeout time.Duration, _ bool) error {
			return stream.pingNode(timeout)
		}}
	}
	return probe{
		lane:            lane,
		closeConnection: func() { node.replaceConnection(lane) },
		sendRequest: func(timeout time.Duration, waitsForConnection bool) error {
			_, err := c.requestRoutes(node, lane, timeout, nil, grpc.WaitForReady(waitsForConnection))
			return err
		},
	}
}

// newHandshakeProbe takes the handshake of stream as the node's answer, and uses fallback only if that fails.
// After a change of leader, a second connection would wait in the node's queue of handshakes too, and lengthen it.
func newHandshakeProbe(stream *appendStream, fallback probe) probe {
	handshake := fallback
	handshake.sendRequest = func(timeout time.Duration, waitsForConnection bool) error {
		deadline := time.Now().Add(timeout)
		select {
		case <-stream.framedResult:
		case <-time.After(timeout):
			return fmt.Errorf("open the append stream: %w", context.DeadlineExceeded)
		}
		if stream.framed == nil {
			return fallback.sendRequest(time.Until(deadline), waitsForConnection)
		}
		return stream.pingNode(time.Until(deadline))
	}
	return handshake
}

// pingNode requires a framed stream.
func (s *appendStream) pingNode(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	return s.framed.pingNode(ctx)
}

// recordUnreadResponses keeps an overloaded client from suspecting its nodes, which would add handshakes and lookups
// to its load. Its timers still fire, because the runtime serves them before it polls any socket.
func (c *Client) recordUnreadResponses() {
	for _, node := range c.nodes {
		c.adoptSharedResponse(node)
		if stream := node.stream; stream != nil && stream.framed != nil && stream.inFlight.getCount() > 0 {
			silence := c.now - node.responseTime
			if silence >= c.getSuspicionDelay() && stream.framed.socket.hasUnreadBytes() {
				node.recordResponse(laneAppend, c.now)
			}
		}
	}
}

// probeIfSilent probes a node that has recently delivered nothing, and likewise one of its connections.
// The caller has been expecting a response on that lane for half of SilenceTimeout.
func (c *Client) probeIfSilent(node *node, lane lane) {
	// A long round trip is measured again, because a stream that keeps delivering ends no call that would lower it.
	if c.now-node.getActivityTime() >= c.config.SilenceTimeout/2 || c.getSilenceTimeout(node) > c.config.SilenceTimeout {
		c.probeNode(node)
	}
	if state := &node.lanes[lane]; c.now-state.getResponseTime() >= c.config.SilenceTimeout && !state.isProbing {
		c.probeLane(node, lane)
	}
}

// ProbeConnection replaces the connection that ConnectNode returns, if it is half-open. It does not wait.
// The client cannot detect that by itself, because it does not track the calls on that connection.
func (c *Client) ProbeConnection(nodeID uint32) {
	c.lock()
	defer c.mutex.Unlock()
	node := c.nodesByID[nodeID]
	if node == nil || c.isClosed {
		return
	}
	if state := &node.lanes[laneMain]; c.now-state.getResponseTime() >= c.config.SilenceTimeout && !state.isProbing {
		c.probeLane(node, laneMain)
	}
}

// probeLane replaces a connection that delivers nothing, not even the answer to a probe, whatever the node's others do.
func (c *Client) probeLane(node *node, lane lane) {
	state, probe, startTime := &node.lanes[lane], c.newProbe(node, lane), c.now
	state.isProbing = true
	timeout := reconnectFactor * c.getSilenceTimeout(node)
	go func() {
		err := probe.sendRequest(timeout, false)
		responseTime := max(state.getResponseTime(), node.lanes[probe.lane].getResponseTime())
		if GetFailure(err).GetReason() == fairlogv1.Reason_TIMEOUT && responseTime <= startTime {
			probe.closeConnection()
		}
		c.lock()
		defer c.mutex.Unlock()
		state.isProbing = false
		state.responseTime.Store(int64(c.now))
	}()
}

// scheduleReconnection backs off, because thousands of clients that repeat their handshakes can keep a slow node down.
func (c *Client) scheduleReconnection(node *node) {
	node.reconnectTime = c.now + reconnectFactor*c.config.SilenceTimeout + min(c.now-node.downTime, maxReconnectBackoff)
}

// probeNode tests whether node answers at all, unless a probe is running.
func (c *Client) probeNode(node *node) {
	if node.isProbing || c.isClosed {
		return
	}
	node.isProbing = true
	probe, startTime, wasDown := c.newProbe(node, laneAppend), c.now, node.isDown
	mustReconnect := wasDown && c.now >= node.reconnectTime
	if mustReconnect {
		c.scheduleReconnection(node)
	}
	timeout := c.getSilenceTimeout(node) / 2
	if node.stream.hasIncompleteMessage() { // A slow uplink stalls more often than a node, and cannot carry a window twice.
		timeout = max(timeout, reconnectFactor*c.config.SilenceTimeout)
	}
	if wasDown { // The backoff lengthens the probe until a distant node can answer it.
		timeout = max(timeout, downProbeTimeout, node.reconnectTime-c.now)
	}
	go func() {
		if wasDown {
			c.sleep(downProbeDelay)
		}
		if mustReconnect {
			probe.closeConnection()
			for lane := range laneCount {
				node.replaceConnection(lane)
			}
		}
		latency, err := probe.measureLatency(timeout, wasDown)
		if wasDown && err == nil && latency > c.config.SilenceTimeout/minSilenceRoundTrips {
			// The node may only be distant. The first request also waited for the node and for a connection.
			latency, _ = probe.measureLatency(timeout, false)
		}
		failure := GetFailure(err)
		c.lock()
		defer c.unlockAndDeliver()
		node.isProbing = false
		if err == nil && wasDown {
			node.roundTrip = latency
		} else if err == nil {
			node.limitRoundTrip(latency)
		}
		reason := failure.GetReason()
		hasFailed := reason == fairlogv1.Reason_TIMEOUT || reason == fairlogv1.Reason_CONNECTION_LOST
		if c.adoptSharedResponse(node); hasFailed && node.getActivityTime() <= startTime {
			c.markNodeDown(node, failure)
			c.abandonCalls(node)
			return
		}
		if node.isDown {
			c.lastNodeError = ""
		}
		if node.isDown = false; !hasFailed {
			node.responseTime = c.now
		}
	}()
}
