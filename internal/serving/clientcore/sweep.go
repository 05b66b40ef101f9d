package clientcore

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// One timer per client replaces a timer per call. A sweep visits every active call: at the earliest
// deadline, and periodically to notice canceled contexts and silent nodes.

const (
	minSweepGap = time.Millisecond
	// sweepGapFactor makes the gap after a sweep this many times its duration.
	sweepGapFactor = 10
)

func (c *Client) getSweepInterval() time.Duration {
	return min(c.config.SilenceTimeout/5, 100*time.Millisecond)
}

// scheduleSweep ensures a sweep at sweepTime or soon after it.
func (c *Client) scheduleSweep(sweepTime time.Duration) {
	if sweepTime = max(sweepTime, c.minSweepTime); sweepTime < c.sweepTime && !c.isClosed {
		c.sweepTime = sweepTime
		c.sweepTimer.Reset(sweepTime - c.now)
	}
}

func (c *Client) sweepCalls() {
	c.lock()
	defer c.unlockAndDeliver()
	hasOpenInbox := c.drainInboxes()
	c.compactActiveCalls()
	nextTime := c.now + c.getSweepInterval()
	probeTime := c.now - c.config.SilenceTimeout/2
	var expiredCalls []*call
	for _, call := range c.activeCalls {
		if deadline := call.getDeadline(); deadline <= c.now || call.ctx.Err() != nil {
			expiredCalls = append(expiredCalls, call)
		} else {
			nextTime = min(nextTime, deadline)
		}
		if call.isAtNode() && max(call.dispatchTime, call.node.responseTime) <= probeTime {
			c.probeNode(call.node)
		}
		isUploading := call.class == classBulk && call.state == stateRunning
		if isUploading && max(call.dispatchTime, time.Duration(call.node.bulkResponseTime.Load())) <= probeTime {
			c.probeBulkConnection(call.node)
		}
	}
	c.sweepTime = never
	c.minSweepTime = c.now + max(minSweepGap, sweepGapFactor*(time.Since(c.startTime)-c.now))
	c.minSweepTime = min(c.minSweepTime, c.now+c.getSweepInterval())
	for _, call := range expiredCalls {
		c.expireCall(call)
	}
	if c.activeCount > 0 || hasOpenInbox {
		c.scheduleSweep(nextTime)
	}
}

// compactActiveCalls removes the nil elements that finished calls have left in activeCalls.
func (c *Client) compactActiveCalls() {
	c.activeCalls = slices.DeleteFunc(c.activeCalls, isNilCall)
	for index, call := range c.activeCalls {
		call.activeIndex = index
	}
}

// forEachActiveCall visits a snapshot of the active calls, so visit may see one that has finished.
func (c *Client) forEachActiveCall(visit func(*call)) {
	c.compactActiveCalls()
	for _, call := range slices.Clone(c.activeCalls) {
		visit(call)
	}
}

func (c *call) isAtNode() bool {
	return c.state == stateQueued || c.state == stateInFlight || c.state == stateRunning
}

// isEncoding reports whether the stream's sender may be reading the call without the mutex.
func (c *call) isEncoding() bool {
	return c.state == stateInFlight && c.requestID > c.stream.encodedID.Load()
}

// expireCall ends the call or its attempt, if one of them is due.
func (c *Client) expireCall(call *call) {
	if call.state == stateFinished {
		return
	}
	cause := c.getEndCause(call)
	switch {
	case cause == nil && c.now < call.getDeadline():
	case call.state == stateRunning:
		call.cancelRun()
	case call.isEncoding():
		c.scheduleSweep(c.now)
	case call.state == stateInFlight:
		call.detach()
		c.handleFailure(call, fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "node %s did not answer within %v",
			call.node.address, (c.now-call.dispatchTime).Round(time.Millisecond)))
	case cause != nil:
		call.detach()
		c.finishEndedCall(call, cause)
	default:
		call.detach()
		c.retryCall(call, c.describeUnsentCall(call))
	}
}
