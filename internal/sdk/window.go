package sdk

import (
	"cmp"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// windowLifetime is how long a grant applies to a tenant that has nothing in flight.
	windowLifetime = time.Second
	// maxWindowWait is the wait at which a tenant counts as throttled, and not as keeping the node busy.
	maxWindowWait = time.Second
	// maxBorrowedBytes limits what all tenants of a client have at their leaders beyond the windows that results have
	// opened. A thousand floods that start together would otherwise send a thousand initial windows at once.
	maxBorrowedBytes = 2 * fairlogv1.InitialWindowBytes
	// windowRetryDelay is the retry hint of an append that its window refuses.
	windowRetryDelay = 100 * time.Millisecond
)

// window limits the cost of one tenant's point appends at its leader to what the leader grants.
// The excess waits here, where it costs the node nothing.
type window struct {
	client     *Client
	limitBytes int
	usedBytes  int
	grantTime  time.Duration
	isGranted  bool // The leader has replaced the initial window.
	mayBorrow  bool // The leader has granted no less than the initial window so far.
	isOpened   bool // In Client.openedWindows.
	nextCall   *call
	calls      callList
}

func (w *window) hasOwnRoom(call *call) bool {
	return w.usedBytes == 0 || w.usedBytes+call.costBytes <= w.limitBytes
}

func (w *window) hasRoom(call *call) bool {
	fitsInitialWindow := w.mayBorrow && w.usedBytes+call.costBytes <= fairlogv1.InitialWindowBytes
	return w.hasOwnRoom(call) || fitsInitialWindow && w.client.borrowedBytes < maxBorrowedBytes
}

// applyResult sets the window from the result of call. It at most doubles in a round trip, and shrinks
// to one append after THROTTLED.
func (w *window) applyResult(call *call, result *fairlogv1.AppendResult) {
	switch {
	case result.Failure.GetReason() == fairlogv1.Reason_THROTTLED:
		w.limitBytes, w.mayBorrow = 0, false
	case result.Failure == nil && !result.Duplicate:
		grantedBytes := cmp.Or(int(result.WindowBytes), fairlogv1.InitialWindowBytes)
		w.limitBytes = min(grantedBytes, w.limitBytes+call.costBytes)
		w.mayBorrow = w.mayBorrow && grantedBytes >= fairlogv1.InitialWindowBytes
	}
	isOpening := w.mayBorrow && w.limitBytes < fairlogv1.InitialWindowBytes
	w.grantTime, w.isGranted = w.client.now, !isOpening && w.limitBytes != fairlogv1.InitialWindowBytes
}

// enterWindow reports whether a detached point append may be sent. Otherwise it waits, or has been refused.
func (c *Client) enterWindow(call *call) bool {
	w := &call.tenant.window
	if w.client == nil || w.usedBytes == 0 && c.now-w.grantTime > windowLifetime {
		w.client, w.calls.TotalBytes = c, &c.heldBytes
		w.limitBytes, w.isGranted, w.mayBorrow = 0, false, true
	}
	oldest := w.calls.GetFirst()
	if (oldest == nil || call == w.nextCall) && w.hasRoom(call) {
		if call.isBorrowed = !w.hasOwnRoom(call); call.isBorrowed {
			c.borrowedBytes += call.costBytes
		}
		w.usedBytes += call.costBytes
		call.isInWindow = true
		return true
	}
	isThrottled := w.isGranted && oldest != nil && (c.now-oldest.dispatchTime > maxWindowWait || !call.hasAttemptsLeft())
	if isThrottled && c.mustRefuseWaiting(call, &w.calls) {
		// Its next appends bypass the inbox until the backlog ends, so that their callers run the callbacks of their refusals.
		call.tenant.lastStream.Store(nil)
		c.finishCall(call, windowRefusal, nil)
	} else {
		call.isBehindWindow = true
		waitInList(&w.calls, call)
	}
	return false
}

// leaveWindow frees the call's part of its window, if it has one.
func (c *call) leaveWindow() {
	if !c.isInWindow {
		return
	}
	w := &c.tenant.window
	c.isInWindow = false
	if w.usedBytes -= c.costBytes; c.isBorrowed {
		w.client.borrowedBytes -= c.costBytes
	}
	if !w.calls.IsEmpty() && !w.isOpened {
		w.isOpened = true
		w.client.openedWindows = append(w.client.openedWindows, w)
	}
}

// fillWindows dispatches the waiting appends that have room.
func (c *Client) fillWindows() {
	for index := 0; index < len(c.openedWindows); index++ {
		w := c.openedWindows[index]
		for call := w.calls.GetFirst(); call != nil && w.hasRoom(call); call = w.calls.GetFirst() {
			call.detach()
			// In a lasting backlog every append would be sent with too little time left to be stored.
			if waitTime := c.now - call.dispatchTime; call.getDeadline()-c.now < waitTime {
				c.retryCall(call, c.describeUnsentCall(call))
				continue
			}
			w.nextCall = call
			c.dispatchCall(call)
			w.nextCall = nil
		}
		w.isOpened = false
	}
	clear(c.openedWindows)
	c.openedWindows = c.openedWindows[:0]
}

var windowRefusal = fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED,
	"the tenant is over its share, and too many of its appends are waiting in the client").WithRetryAfter(windowRetryDelay)
