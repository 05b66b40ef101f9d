package sdk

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
	// A retry hint is outdated once limit_rate is raised. So a hold of throttled appends sends one of them in each
	// holdProbeInterval, and ends if that is stored.
	holdProbeInterval = time.Second
)

// hold keeps the calls of one tenant and class in the client until a retry hint has passed.
type hold struct {
	endTime time.Duration
	failure *fairlogv1.Failure
	calls   callList
	timer   *time.Timer

	probeTime time.Duration // The earliest time of the next probe.
}

// getHold returns the hold that applies to call, or nil.
func getHold(call *call) *hold {
	hold := call.tenant.holds[call.class]
	if hold == nil || (call.policy.IgnoreRetryAfter || call.isHoldProbe) && hold.failure.Reason == fairlogv1.Reason_THROTTLED {
		return nil
	}
	return hold
}

// startHold starts or extends the hold of the call's tenant and class.
func (c *Client) startHold(call *call, failure *fairlogv1.Failure) {
	if call.policy.IgnoreRetryAfter && failure.Reason == fairlogv1.Reason_THROTTLED {
		return
	}
	call.lastRefusal = failure
	delay := min(failure.RetryAfter.AsDuration(), maxHoldDuration)
	if delay <= 0 {
		delay = defaultRetryDelay
	}
	call.tenant.lastStream.Store(nil)
	slot := &call.tenant.holds[call.class]
	if *slot == nil {
		*slot = &hold{timer: time.AfterFunc(min(delay, holdProbeInterval), func() { c.releaseHold(slot) }), probeTime: c.now + holdProbeInterval}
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
		if first := hold.calls.GetFirst(); first != nil && hold.tryStartProbe(first, c.now) {
			first.detach()
			c.dispatchCall(first)
		}
		hold.timer.Reset(min(hold.endTime-c.now, holdProbeInterval))
		return
	}
	*slot = nil
	hold.calls.drainCalls(c.dispatchCall)
}

// tryStartProbe exempts call from h if a probe is due. It overtakes the first held call only if that is about to expire.
func (h *hold) tryStartProbe(call *call, now time.Duration) bool {
	isAppend := call.class == classPoint || call.class == classBulk
	if !isAppend || h.failure.Reason != fairlogv1.Reason_THROTTLED || now < h.probeTime || !call.hasTimeForProbe(now) {
		return false
	}
	if first := h.calls.GetFirst(); first != nil && first != call && first.hasTimeForProbe(now) {
		return false
	}
	h.probeTime, call.isHoldProbe = now+holdProbeInterval, true
	return true
}

// hasTimeForProbe is false near the deadline of a held call, where a send could end with an unknown outcome.
func (c *call) hasTimeForProbe(now time.Duration) bool {
	return c.getDeadline()-now >= min(now-c.dispatchTime, holdProbeInterval)
}

// returnProbeToHold puts a throttled probe back at the front of its hold, within the same attempt.
func (c *Client) returnProbeToHold(probe *call) {
	c.continueAttempt(probe)
	if hold := getHold(probe); hold != nil && probe.list == &hold.calls {
		hold.calls.MoveToFront(&probe.link)
	}
}

// endProbedHold ends the hold of a probe that has succeeded. A node also answers the duplicates of a throttled tenant.
func (c *Client) endProbedHold(probe *call) {
	hold := probe.tenant.holds[probe.class]
	if hold == nil || hold.failure.Reason != fairlogv1.Reason_THROTTLED || probe.result.Duplicate {
		return
	}
	if hold.endTime = c.now; hold.timer.Stop() { // Otherwise releaseHold is waiting for the mutex.
		hold.timer.Reset(0)
	}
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
