package sdk

import (
	"context"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// defaultRetryDelay is the hold after a failure that has no retry hint and that nothing else paces.
	defaultRetryDelay = 20 * time.Millisecond
	// maxResendMargin limits the time before its deadline in which a redirected write is not sent again.
	maxResendMargin = 100 * time.Millisecond
)

// handleFailure learns from the failure of a detached call at call.node, and then resends or finishes the call.
func (c *Client) handleFailure(call *call, failure *fairlogv1.Failure) {
	failure = explainMissingKey(&call.request, failure)
	hasNoEffect := failure.Outcome == fairlogv1.Outcome_NOT_STORED || call.isReadOnly
	call.isUnknown = call.isUnknown || !hasNoEffect
	call.lastFailure = failure
	isRefusedProbe := call.isHoldProbe && failure.Reason == fairlogv1.Reason_THROTTLED
	keepsAttempt := hasNoEffect || call.isAbandoned && call.isForwarded
	call.isHoldProbe, call.isAbandoned = false, false

	isRedirect := false
	switch failure.Reason {
	case fairlogv1.Reason_NOT_LEADER, fairlogv1.Reason_UNAVAILABLE, fairlogv1.Reason_LEADERSHIP_LOST, fairlogv1.Reason_CONNECTION_LOST:
		if failure.Reason == fairlogv1.Reason_UNAVAILABLE && !call.node.isDown {
			call.lastRefusal = failure // Only its message has the cause, such as a name that leads to another node.
		}
		c.updateRoute(call, failure)
		isRedirect = true
	case fairlogv1.Reason_TENANT_MOVING:
		c.startHold(call, failure)
		isRedirect = true
	case fairlogv1.Reason_THROTTLED, fairlogv1.Reason_INTERNAL:
		c.startHold(call, failure)
	case fairlogv1.Reason_TIMEOUT:
		if call.isAnyNode && c.preferredNode == call.node {
			c.advancePreferredNode() // A node that is partitioned from its peers still answers probes.
		}
	case fairlogv1.Reason_TENANT_NOT_FOUND:
		// The cached ID may belong to a deleted tenant whose name is in use again. Only a lookup can tell that no tenant has it.
		if !call.isAnyNode && call.tenant.id == call.tenantID {
			c.discardRoute(call.tenant, call.node)
		}
		isPinned := call.request.TenantID != 0 || call.writer != nil && call.writer.tenantID != 0 && call.writer.tenantID == call.tenantID
		if isRedirect = !call.isAnyNode && !isPinned && !call.isUnknown; isRedirect {
			call.tenantID = 0
		}
	case fairlogv1.Reason_PREDECESSOR_MISSING:
		if isRedirect = call.writer != nil && call.request.AfterKey != ""; isRedirect {
			call.refusedSendCount = call.predecessorSendCount
		}
	case fairlogv1.Reason_UNAUTHENTICATED, fairlogv1.Reason_INVALID_ARGUMENT:
		// Until the client can name its cluster, another server can have an endpoint's address. Only a node sends a Failure.
		isForeign := failure.Reason == fairlogv1.Reason_UNAUTHENTICATED || failure.Outcome != fairlogv1.Outcome_NOT_STORED
		if isRedirect = isForeign && hasNoEffect && call.isAnyNode && len(c.nodesByID) == 0 && int(call.refusedNodeCount)+1 < len(c.nodes); isRedirect {
			if call.refusedNodeCount++; c.preferredNode == call.node {
				c.advancePreferredNode()
			}
		}
	case fairlogv1.Reason_POSITION_DISCARDED:
		isRedirect = call.writer != nil && call.recordDiscard(failure)
	default:
	}

	if !isRedirect && !IsTransient(failure.Reason) {
		c.finishCall(call, failure, nil)
	} else if cause := c.getEndCause(call); cause != nil {
		c.finishEndedCall(call, cause)
	} else if isRefusedProbe {
		c.returnProbeToHold(call)
	} else if isRedirect && keepsAttempt {
		if call.redirectCount++; call.redirectCount == 1 {
			call.redirectTime = c.now
		}
		c.continueAttempt(call)
	} else {
		c.retryCall(call, failure)
	}
}

// continueAttempt dispatches a detached call again within its attempt, if that has time left.
func (c *Client) continueAttempt(call *call) {
	if c.now < call.getDeadline() {
		c.dispatchCall(call)
	} else {
		c.retryCall(call, c.describeUnsentCall(call))
	}
}

// isTooLateToResend reports whether a write that has long been redirected is so near its deadline
// that another send would probably turn a refusal into an unknown outcome.
func (c *Client) isTooLateToResend(call *call) bool {
	return call.redirectCount > 0 && !call.isReadOnly && call.getDeadline()-c.now < min((c.now-call.redirectTime)/10, maxResendMargin)
}

// retryCall ends the attempt of a detached call, and starts the next one if the policy permits it.
func (c *Client) retryCall(call *call, failure *fairlogv1.Failure) {
	call.lastFailure = failure
	startTime := c.now
	if hold := getHold(call); hold != nil {
		startTime = max(startTime, hold.endTime)
	}
	if !call.hasAttemptsLeft() || startTime >= min(call.totalDeadline, call.contextDeadline) {
		c.finishCall(call, failure, nil)
		return
	}
	call.attemptCount++
	call.attemptDeadline = addTimeout(startTime, call.policy.Timeout)
	c.dispatchCall(call)
}

// getEndCause returns ErrClosed or the context's error if the call must end whatever its policy.
func (c *Client) getEndCause(call *call) error {
	if c.isClosed {
		return ErrClosed
	}
	if c.now >= call.contextDeadline {
		return context.DeadlineExceeded
	}
	return call.ctx.Err()
}

// finishEndedCall finishes a detached call with a result of getEndCause.
func (c *Client) finishEndedCall(call *call, cause error) {
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "%v", cause)
	if c.isClosed {
		failure.Reason = fairlogv1.Reason_UNAVAILABLE
	} else if call.tenant != nil && !call.isUnknown && call.lastFailure.GetReason() != fairlogv1.Reason_TIMEOUT && call.predecessor == nil {
		failure = c.describeUnsentCall(call)
		failure.Message = cause.Error() + ": " + failure.Message
	}
	if call.isUnknown {
		failure.Outcome = fairlogv1.Outcome_UNKNOWN
	}
	c.finishCall(call, failure, cause)
}

// describeUnsentCall returns a new refusal that says why a call is not at a leader.
func (c *Client) describeUnsentCall(call *call) *fairlogv1.Failure {
	if hold := getHold(call); hold != nil {
		return hold.newRefusal(c.now)
	}
	if call.isBehindWindow && call.tenant.window.isGranted {
		return windowRefusal.CloneVT()
	}
	message := "no node was reached in time"
	if !call.isAnyNode {
		message = "the leader of tenant " + call.tenant.name + " was not reached in time"
	}
	if call.lastFailure != nil && call.lastFailure.Reason != fairlogv1.Reason_UNAVAILABLE {
		message += "; last answer: " + call.lastFailure.Reason.String()
	}
	if c.lastNodeError != "" {
		message += "; " + c.lastNodeError
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "%s", message)
}
