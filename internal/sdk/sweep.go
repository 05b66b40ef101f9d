package sdk

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// One timer per client replaces a timer per call. A sweep scans the activeTable: at the earliest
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

// postponeIdleSweep precedes a new call, and lets its scheduleSweep replace a sweep that would find nothing else. A client
// that is often idle then runs none, which matters in a process with thousands of them.
func (c *Client) postponeIdleSweep() {
	hasOpenInbox := func(n *node) bool { return n.stream != nil && n.stream.inbox.isOpen }
	if c.activeCalls.getCount() == 0 && c.sweepTime-c.now < c.getSuspicionDelay() && !slices.ContainsFunc(c.nodes, hasOpenInbox) {
		c.sweepTime = never
	}
}

// scheduleCheck ensures that a sweep notices the call's deadline, which may have become earlier, and its context.
func (c *Client) scheduleCheck(call *call) {
	entry := &c.activeCalls.entries[call.activeIndex]
	entry.deadline, entry.sendTime = call.getDeadline(), never
	if call.isAtNode() {
		entry.sendTime = call.dispatchTime
	}
	c.scheduleSweep(min(entry.deadline, c.now+c.getSweepInterval()))
}

func (c *Client) sweepCalls() {
	c.lock()
	defer c.unlockAndDeliver()
	hasOpenInbox := c.drainInboxes()
	c.recordUnreadResponses()
	nextTime := c.now + c.getSweepInterval()
	suspicionTime, probeTime := c.now-c.getSuspicionDelay(), c.now-c.config.SilenceTimeout/2
	var expiredCalls []*call
	delayedIssueTimes := map[*node]time.Duration{}
	for index := range c.activeCalls.entries {
		entry := &c.activeCalls.entries[index]
		if entry.call == nil {
			continue
		}
		if entry.deadline <= c.now || entry.ctx.Err() != nil {
			entry.deadline = entry.call.getDeadline()
			expiredCalls = append(expiredCalls, entry.call)
		} else {
			nextTime = min(nextTime, entry.deadline)
		}
		if entry.sendTime > suspicionTime || c.isAnsweringAppends(entry.appendNode) || !entry.call.isAtNode() {
			continue
		}
		if c.watchIfSilent(entry.call); entry.sendTime <= probeTime {
			c.probeIfSilent(entry.call.node, entry.call.getLane())
			if entry.call.isPageRead() && !entry.call.hasResponseBegun.Load() {
				node := entry.call.node
				delayedIssueTimes[node] = max(delayedIssueTimes[node], entry.call.issueTime)
			}
		}
	}
	for node, issueTime := range delayedIssueTimes {
		if token := node.readToken.Load(); token != nil {
			getDelayedReads(node.address, *token).recordRead(c.startTime.Add(issueTime))
		}
	}
	c.sweepTime = never
	c.minSweepTime = c.now + max(minSweepGap, sweepGapFactor*(time.Since(c.startTime)-c.now))
	c.minSweepTime = min(c.minSweepTime, c.now+c.getSweepInterval())
	for _, call := range expiredCalls {
		c.expireCall(call)
	}
	if c.activeCalls.getCount() > 0 || hasOpenInbox {
		c.scheduleSweep(nextTime)
	}
}

// isAnsweringAppends reports whether a point append at node, which may be nil, would start neither a watch nor a probe.
// A sweep then need not read the calls of a backlog, whose cache misses would delay all results.
func (c *Client) isAnsweringAppends(node *node) bool {
	return node != nil && c.now-min(node.responseTime, node.lanes[laneAppend].getResponseTime()) < c.getSuspicionDelay() &&
		c.getSilenceTimeout(node) == c.config.SilenceTimeout
}

// forEachActiveCall visits a snapshot of the active calls, so visit may see one that has finished.
func (c *Client) forEachActiveCall(visit func(*call)) {
	for _, entry := range slices.Clone(c.activeCalls.entries) {
		if entry.call != nil {
			visit(entry.call)
		}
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
		if cause != nil || !c.extendRun(call) {
			call.cancelRun()
		}
	case call.isEncoding():
		c.scheduleSweep(c.now)
	case call.state == stateInFlight && cause == nil && c.now < call.totalDeadline && call.hasAttemptsLeft() && call.stream.isInTransit(call):
		call.attemptCount++
		call.attemptDeadline = addTimeout(c.now, call.policy.Timeout)
		c.scheduleCheck(call)
	case call.state == stateInFlight:
		call.detach()
		c.handleFailure(call, c.newTimeoutFailure(call))
	case cause != nil:
		call.detach()
		c.finishEndedCall(call, cause)
	default:
		call.detach()
		c.retryCall(call, c.describeUnsentCall(call))
	}
}

func (c *Client) newTimeoutFailure(call *call) *fairlogv1.Failure {
	return fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "node %s did not answer within %v",
		call.node.address, (c.now - call.dispatchTime).Round(time.Millisecond))
}
