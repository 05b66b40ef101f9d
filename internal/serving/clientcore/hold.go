package clientcore

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// Held point appends may use these fractions of MaxBufferedBytes. Beyond them they are refused
	// locally, so that throttled tenants cannot block the appends of the others.
	tenantHoldDivisor = 8
	totalHoldDivisor  = 2

	maxHoldDuration = time.Minute
)

// hold keeps the calls of one tenant and class in the client until a retry hint has passed.
type hold struct {
	endTime time.Duration
	failure *fairlogv1.Failure
	calls   callList
	timer   *time.Timer
}

// getHold returns the hold that applies to call, or nil.
func getHold(call *call) *hold {
	hold := call.tenant.holds[call.class]
	if hold == nil || (call.policy.IgnoreRetryAfter && hold.failure.Reason == fairlogv1.Reason_THROTTLED) {
		return nil
	}
	return hold
}

// startHold starts or extends the hold of the call's tenant and class.
func (c *Client) startHold(call *call, failure *fairlogv1.Failure) {
	if call.policy.IgnoreRetryAfter && failure.Reason == fairlogv1.Reason_THROTTLED {
		return
	}
	delay := min(failure.RetryAfter.AsDuration(), maxHoldDuration)
	if delay <= 0 {
		delay = defaultRetryDelay
	}
	call.tenant.lastStream.Store(nil)
	slot := &call.tenant.holds[call.class]
	if *slot == nil {
		*slot = &hold{timer: time.AfterFunc(delay, func() { c.releaseHold(slot) })}
		if call.class == classPoint {
			(*slot).calls.TotalBytes = &c.heldBytes
		}
	}
	if hold := *slot; c.now+delay > hold.endTime {
		hold.endTime, hold.failure = c.now+delay, failure
	}
}

func (c *Client) releaseHold(slot **hold) {
	c.lock()
	defer c.unlockAndDeliver()
	hold := *slot
	if c.now < hold.endTime && !c.isClosed {
		hold.timer.Reset(hold.endTime - c.now)
		return
	}
	*slot = nil
	hold.calls.drainCalls(c.dispatchCall)
}

// holdCall adds a detached call to hold, or refuses it.
func (c *Client) holdCall(call *call, hold *hold) {
	if c.mustRefuseWaiting(call, &hold.calls) {
		c.finishCall(call, hold.newRefusal(c.now), nil)
		return
	}
	waitInList(&hold.calls, call)
}

// mustRefuseWaiting reports whether the throttled appends in list, or in all lists, use too much of the buffer
// for call to join them. A Writer has only its first append in a list, and its refusal would end the Writer.
func (c *Client) mustRefuseWaiting(call *call, list *callList) bool {
	bufferBytes := c.config.MaxBufferedBytes
	isFull := list.SizeBytes >= bufferBytes/tenantHoldDivisor || c.heldBytes >= bufferBytes/totalHoldDivisor
	return isFull && call.class == classPoint && call.writer == nil
}

// newRefusal returns the failure that started the hold, with the remaining time as its hint.
func (h *hold) newRefusal(now time.Duration) *fairlogv1.Failure {
	return withOutcome(h.failure, fairlogv1.Outcome_NOT_STORED).WithRetryAfter(max(h.endTime-now, time.Millisecond))
}
