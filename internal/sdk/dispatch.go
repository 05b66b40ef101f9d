package sdk

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// maxTenantBytes is the longest tenant name.
const maxTenantBytes = 128

// prepareCall sets the call's policy and deadlines, and validates what all calls have in common.
func (c *Client) prepareCall(call *call) *fairlogv1.Failure {
	policy := call.request.Retry
	if policy == nil {
		policy = &c.config.Retry
	}
	call.policy, call.hasDefaultTimeout = policy.withDefaults(call.class), policy.Timeout == 0
	call.attemptCount = 1
	call.tenantID = call.request.TenantID
	call.attemptDeadline, call.totalDeadline, call.contextDeadline = never, never, never
	if deadline, ok := call.ctx.Deadline(); ok {
		call.contextDeadline = min(deadline.Sub(c.startTime), never)
	}
	if err := policy.validate(); err != nil {
		return fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "%v", err)
	}
	if size := len(call.request.Tenant); !call.isAnyNode && (size == 0 || size > maxTenantBytes) {
		return fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, "tenant has %d bytes, expected 1 to %d", size, maxTenantBytes)
	}
	return nil
}

// activateCall registers a prepared call, and reports whether it should be dispatched. Otherwise it
// has finished: with failure if that is not nil, or because its context has ended or the client is closed.
func (c *Client) activateCall(call *call, failure *fairlogv1.Failure) bool {
	call.issueTime = c.now
	c.postponeIdleSweep()
	c.activeCalls.addCall(call)
	if !c.isClosed && !call.isCounted {
		call.isCounted = true
		c.undelivered.Add(1)
	}
	if cause := c.getEndCause(call); cause != nil {
		c.finishEndedCall(call, cause)
		return false
	}
	if failure != nil {
		c.finishCall(call, failure, nil)
		return false
	}
	if call.isAnyNode {
		call.tenant = &c.anyTenant
	} else if call.tenant == nil {
		call.tenant = c.tenants.getTenant(call.request.Tenant)
	}
	if call.predecessor == nil {
		call.startTotalTimeout(c.now)
	}
	c.scheduleCheck(call)
	return true
}

// submitCall starts a call that is not an append.
func (c *Client) submitCall(call *call) {
	failure := c.prepareCall(call)
	c.lock()
	if c.activateCall(call, failure) {
		c.dispatchCall(call)
	}
	c.unlockAndDeliver()
}

// awaitCall waits for a call that has a finishedSignal, and ends it as soon as its context does.
func (c *Client) awaitCall(call *call) (AppendResult, error) {
	select {
	case <-call.finishedSignal:
	case <-call.ctx.Done():
		c.lock()
		c.drainInboxes()
		c.expireCall(call)
		c.unlockAndDeliver()
		<-call.finishedSignal
	}
	return call.result, call.err
}

// dispatchCall sends a detached call, or puts it where it waits until it can be sent.
func (c *Client) dispatchCall(call *call) {
	if c.isClosed {
		c.finishEndedCall(call, ErrClosed)
		return
	}
	if call.writer != nil && !c.orderCall(call) {
		return
	}
	call.dispatchTime, call.isBehindWindow = c.now, false
	if call.attemptDeadline == never {
		call.attemptDeadline = addTimeout(c.now, call.policy.Timeout)
	}
	c.scheduleCheck(call)
	if hold := getHold(call); hold != nil && !hold.tryStartProbe(call, c.now) {
		c.holdCall(call, hold)
		return
	}
	if c.isTooLateToResend(call) {
		call.state = stateWaiting // In no list, until the sweep at its deadline.
		return
	}
	node := c.routeCall(call)
	if node == nil || call.class == classPoint && !c.enterWindow(call) {
		return
	}
	call.node, c.activeCalls.entries[call.activeIndex].sendTime = node, c.now
	if call.sendCount == 0 && call.writer != nil && call.hasDefaultFirstSent {
		call.request.FirstSentTime = time.Now() // After a long backlog, the time of issue would look like an expired key's.
	}
	call.sendCount++
	if call.tenantID == 0 {
		call.tenantID = call.tenant.id
	}
	if call.request.TenantID == 0 {
		call.ambiguousEpoch = call.tenant.ambiguousEpoch
	}
	switch call.class {
	case classPoint:
		c.activeCalls.entries[call.activeIndex].appendNode = node
		c.enqueueAppend(node, call)
		c.unblockCall(call.findDependent())
	case classLocate:
		c.finishCall(call, nil, nil)
	default:
		c.startRun(call)
	}
}

// waitInList puts a detached call into list.
func waitInList(list *callList, call *call) {
	call.state = stateWaiting
	list.pushCall(call)
}

// startRun executes call.run on a goroutine. The call finishes only after that returns, so that the
// caller's buffers are not read after its callback.
func (c *Client) startRun(call *call) {
	ctx, cancel := context.WithDeadline(call.ctx, c.startTime.Add(call.getRunDeadline()))
	call.state, call.cancelRun = stateRunning, cancel
	call.hasResponseBegun.Store(false)
	call.hasSentLastChunk.Store(false)
	node, tenantID, lane := call.node, call.tenantID, call.getLane()
	go func() {
		isSent, token := false, c.config.getCurrentToken()
		if call.class == classRead {
			node.readToken.Store(new(token))
		}
		connection, err := c.getConnection(node, lane)
		if err == nil {
			isSent, err = call.run(context.WithValue(ctx, headerFlagKey{}, &call.hasResponseBegun), connection, tenantID)
		}
		if failure := findFailure(err); c.isTokenReplaced(failure, token) && call.takeTokenRedirect() {
			err = NewError(withOutcome(newTokenRedirect(), failure.Outcome))
		} else if failure == nil && status.Code(err) == codes.Canceled && ctx.Err() == nil {
			err = status.Error(codes.Unavailable, status.Convert(err).Message()) // The client has replaced the connection.
		}
		cancel()
		c.lock()
		defer c.unlockAndDeliver()
		call.state = stateDetached
		c.completeRun(call, isSent, err)
	}()
}

func (c *Client) completeRun(call *call, isSent bool, err error) {
	if err == nil {
		call.node.recordResponse(call.getLane(), c.now)
		call.node.limitRoundTrip(c.now - call.dispatchTime)
		c.finishCall(call, nil, nil)
		return
	}
	failure := findFailure(err)
	if failure != nil {
		call.node.recordResponse(call.getLane(), c.now)
		c.handleFailure(call, failure)
		return
	}
	if failure = GetFailure(err); call.isAbandoned {
		failure = newSilenceFailure(call.node)
	} else if failure.Reason == fairlogv1.Reason_TIMEOUT && c.now >= call.getDeadline() {
		failure = c.newTimeoutFailure(call)
	}
	if failure.Reason == fairlogv1.Reason_CONNECTION_LOST {
		c.markNodeDown(call.node, failure)
	}
	if !isSent {
		failure = newUnsentFailure(failure)
	}
	c.handleFailure(call, failure)
}

// newUnsentFailure converts a transport's failure for a request that it did not send.
func newUnsentFailure(failure *fairlogv1.Failure) *fairlogv1.Failure {
	failure = withOutcome(failure, fairlogv1.Outcome_NOT_STORED)
	if failure.Reason == fairlogv1.Reason_CONNECTION_LOST {
		failure.Reason = fairlogv1.Reason_UNAVAILABLE
	}
	return failure
}

// finishCall ends a detached call: successfully if failure is nil.
func (c *Client) finishCall(call *call, failure *fairlogv1.Failure, cause error) {
	if failure != nil {
		// A refusal says nothing about an earlier attempt. KEY_CONFLICT does: the key holds other records.
		if call.isUnknown && failure.Outcome == fairlogv1.Outcome_NOT_STORED && failure.Reason != fairlogv1.Reason_KEY_CONFLICT {
			failure = withOutcome(failure, fairlogv1.Outcome_UNKNOWN)
			failure.Message += " (an earlier attempt may have been stored)"
		}
		// A deadline can end a retry before the node has repeated its refusal.
		isUnanswered := failure.Reason == fairlogv1.Reason_TIMEOUT || failure.Reason == fairlogv1.Reason_UNAVAILABLE && failure != LeaderUnknown
		if refusal := call.lastRefusal; isUnanswered && !strings.Contains(failure.Message, refusal.GetMessage()) {
			failure = failure.CloneVT()
			failure.Message += "; earlier answer: " + refusal.Message
		}
		call.err = newError(failure, cause)
		if plain, ok := call.err.(*Error); ok { //nolint:errorlint // Typed errors are refusals.
			plain.isReadOnly = call.isReadOnly
		}
	} else if call.isHoldProbe {
		c.endProbedHold(call)
	}
	call.result.Key, call.result.FirstSentTime = call.request.Key, call.request.FirstSentTime
	call.result.TenantID, call.result.AttemptCount = call.tenantID, call.attemptCount
	call.state = stateFinished

	c.activeCalls.removeCall(call)
	if call.writer != nil {
		c.finishWriterCall(call)
	} else {
		c.finishedCalls.pushCall(call)
	}
	if call.finishedSignal != nil {
		close(call.finishedSignal)
	}
}
