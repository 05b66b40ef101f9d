package sdk

import (
	"sync"
	"time"
)

// inbox collects new point appends without Client.mutex, for a stream's sender to dispatch in one
// critical section. The choice of inbox is only a hint: dispatchCall still routes each append.
//
// An inbox is open only while its sender waits for BatchInterval, so it adds no delay. Since a sender
// can block in gRPC, every sweep drains it too, and a sweep is scheduled while it is open.
type inbox struct {
	mutex     sync.Mutex
	isOpen    bool // Changed under both mutexes.
	costBytes int
	calls     []*call // Bounded by the client's point budget.

	spare []*call // Empty, and protected by Client.mutex.
}

// submitToInbox adds a valid, charged append to the inbox of its tenant's last stream, if possible.
func (c *Client) submitToInbox(call *call, tenant *tenant, now time.Duration) bool {
	if call.class != classPoint || call.ctx.Err() != nil {
		return false
	}
	stream := tenant.lastStream.Load()
	if stream == nil {
		return false
	}
	call.tenant, call.attemptDeadline = tenant, addTimeout(now, call.policy.Timeout)
	call.startTotalTimeout(now)
	if call.getDeadline() <= now+c.getSweepInterval() { // The next sweep could be too late for it.
		return false
	}
	box, costBytes := &stream.inbox, call.costBytes
	box.mutex.Lock()
	if !box.isOpen {
		box.mutex.Unlock()
		return false
	}
	box.calls = append(box.calls, call)
	isFilled := box.costBytes < fullBatchBytes && box.costBytes+costBytes >= fullBatchBytes
	box.costBytes += costBytes
	box.mutex.Unlock()
	if isFilled {
		stream.wakeSender()
	}
	return true
}

// setOpen opens or closes the inbox, and reports whether it is empty. It requires Client.mutex.
func (b *inbox) setOpen(isOpen bool) (isEmpty bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isOpen = isOpen
	return len(b.calls) == 0
}

// drainInbox activates and dispatches the appends in box.
func (c *Client) drainInbox(box *inbox) {
	box.mutex.Lock()
	calls := box.calls
	box.calls, box.costBytes = box.spare, 0
	box.mutex.Unlock()
	if len(calls) > 0 {
		c.undelivered.Add(len(calls))
		prefetchSubmitted(calls)
	}
	for _, call := range calls {
		call.isCounted = true
		if c.activateCall(call, nil) {
			c.dispatchCall(call)
		}
	}
	clear(calls)
	box.spare = calls[:0]
}

// closeInbox drains box, and makes later appends take Client.mutex until its sender opens it again.
func (c *Client) closeInbox(box *inbox) {
	box.setOpen(false)
	c.drainInbox(box)
}

// drainInboxes activates every append that has been submitted, and reports whether an inbox is open.
func (c *Client) drainInboxes() (hasOpenInbox bool) {
	for _, node := range c.nodes {
		if stream := node.stream; stream != nil {
			c.drainInbox(&stream.inbox)
			hasOpenInbox = hasOpenInbox || stream.inbox.isOpen
		}
	}
	return hasOpenInbox
}
