package sdk

import (
	"cmp"
	"context"
	"math"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const defaultMaxPendingAppends = 1024

// probeValue is an epoch that no log has, and an offset that no earlier epoch has. The refusal of the first names the
// current epoch, and that of the second the end of the earlier one.
const probeValue = math.MaxUint64

// Writer pipelines appends to one tenant, and stores them in the order in which they were issued.
//
// Each append names its unacknowledged predecessor in after_key and after_request_id, so the server enforces the order
// whatever is lost, refused, resent or a duplicate. Once an append fails, nothing more is sent: unsent and later
// appends fail with PREDECESSOR_MISSING, and those in flight report their own outcomes. Each append also names the
// position after the acknowledged ones, so it fails if a recovery has discarded one of them.
//
// It is safe for concurrent use, although concurrent calls have no defined order.
type Writer struct {
	client  *Client
	tenant  string
	options WriterOptions
	slots   chan struct{} // Has an element for each undelivered append.

	// Protected by Client.mutex.
	first, last  *call // The undelivered appends, linked by successor.
	isDelivering bool
	isClosed     bool
	tenantID     uint64             // Of the first stored append.
	endPosition  Position           // The highest NextPosition of a stored append.
	refusal      *fairlogv1.Failure // Of the appends after a failed one.
	firstError   error              // In issue order.
	// As of currentEpoch, the positions of retainedEnd's epoch up to its offset had survived. Set by POSITION_DISCARDED.
	retainedEnd  Position
	currentEpoch uint64
}

// writerLink is the part of a call that orders it within its Writer.
type writerLink struct {
	writer        *Writer
	givenPosition Position // The caller's After.
	// predecessor is the nearest earlier append that is not a finished duplicate, or nil once that is stored.
	predecessor    *call
	afterRequestID uint64 // Of the last send.
	successor      *call
	// predecessorSendCount is predecessor.sendCount as of this call's last send. refusedSendCount is
	// its value at the last PREDECESSOR_MISSING: a resend is useless until the predecessor's next send.
	predecessorSendCount int
	refusedSendCount     int
	hasSlot              bool
	isOrphaned           bool          // An earlier append has failed.
	deliveredSignal      chan struct{} // Created by Flush.
}

// NewWriter returns a Writer for tenant. A Writer with no pending appends holds no resources.
func (c *Client) NewWriter(tenant string, options WriterOptions) *Writer {
	slotCount := cmp.Or(max(options.MaxPendingAppends, 0), defaultMaxPendingAppends)
	return &Writer{client: c, tenant: tenant, options: options, slots: make(chan struct{}, slotCount)}
}

// AppendAsync issues an append, and blocks only while the Writer or the client's buffer is full.
// request.Tenant may be empty, and request.AfterKey must be. done may be nil. The callbacks of a
// Writer run one at a time, in issue order, and must not block.
func (w *Writer) AppendAsync(ctx context.Context, request AppendRequest, done func(AppendResult, error)) {
	w.submitAppend(&call{ctx: ctx, request: request, done: done})
}

// Append issues an append and waits for its outcome.
func (w *Writer) Append(ctx context.Context, request AppendRequest) (AppendResult, error) {
	call := &call{ctx: ctx, request: request, finishedSignal: make(chan struct{})}
	w.submitAppend(call)
	return w.client.awaitCall(call)
}

// Flush waits for the callbacks of all earlier appends, and returns the error of the first one that
// failed. If ctx ends first, it returns an error that matches ErrOutcomeUnknown, and the appends go on.
func (w *Writer) Flush(ctx context.Context) error {
	mutex := &w.client.mutex
	mutex.Lock()
	if last := w.last; last != nil {
		if last.deliveredSignal == nil {
			last.deliveredSignal = make(chan struct{})
		}
		mutex.Unlock()
		select {
		case <-last.deliveredSignal:
		case <-ctx.Done():
			return newError(GetFailure(ctx.Err()), ctx.Err())
		}
		mutex.Lock()
	}
	defer mutex.Unlock()
	return w.firstError
}

// Close refuses later appends with ErrClosed, and then flushes.
func (w *Writer) Close(ctx context.Context) error {
	w.client.mutex.Lock()
	w.isClosed = true
	w.client.mutex.Unlock()
	return w.Flush(ctx)
}

func (w *Writer) submitAppend(call *call) {
	c, request := w.client, &call.request
	request.Tenant, request.Retry = cmp.Or(request.Tenant, w.tenant), cmp.Or(request.Retry, w.options.Retry)
	call.applyDefaults()
	call.givenPosition = request.After
	failure := c.prepareAppend(call)
	if failure == nil && (request.Tenant != w.tenant || request.AfterKey != "") {
		failure = fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT,
			"append has Tenant=%q and AfterKey=%q, expected the Writer's tenant %q and no AfterKey", request.Tenant, request.AfterKey, w.tenant)
	}
	select {
	case w.slots <- struct{}{}:
		call.hasSlot = true
		if failure == nil {
			call.chargeBudget(c.findTenant(w.tenant))
		}
	case <-call.ctx.Done():
	}

	c.lock()
	defer c.unlockAndDeliver()
	w.linkCall(call)
	switch {
	case !c.activateCall(call, failure):
	case w.isClosed:
		c.finishCall(call, fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "the Writer of tenant %q is closed", w.tenant), ErrClosed)
	default:
		c.dispatchCall(call)
	}
}

func (w *Writer) linkCall(call *call) {
	call.writer, call.isOrphaned = w, w.refusal != nil
	if w.last == nil {
		w.first = call
	} else {
		w.last.successor = call
		for call.predecessor = w.last; call.predecessor != nil && call.predecessor.state == stateFinished; {
			call.predecessor = call.predecessor.predecessor
		}
	}
	w.last = call
}

// orderCall reports whether a Writer's detached call may be sent, and otherwise blocks or fails it.
//
// A point append may follow a point append that is ahead of it on the leader's stream. Any other
// append waits until its predecessor is stored, because two connections have no common order.
func (c *Client) orderCall(call *call) bool {
	predecessor := call.predecessor
	call.tenantID = cmp.Or(call.request.TenantID, call.writer.tenantID, call.tenantID)
	switch {
	case call.isOrphaned:
		c.finishCall(call, call.writer.refusal, nil)
		return false
	case predecessor == nil:
		call.request.AfterKey = ""
		call.nameEndPosition()
		return true
	}
	group := call.tenant.group
	canFollow := call.class == classPoint && (predecessor.state == stateQueued || predecessor.state == stateInFlight) &&
		group != nil && group.leader == predecessor.node && !group.leader.isDown && getHold(call) == nil &&
		predecessor.sendCount != call.refusedSendCount
	if !canFollow {
		call.waitForPredecessor()
	}
	return canFollow
}

func (c *call) waitForPredecessor() {
	c.leaveWindow()
	c.state, c.attemptDeadline = stateBlocked, never
}

// namePredecessor sets the after_key and after_request_id of a detached call that stream is about to send. It blocks
// the call and returns false unless its predecessor, if any, is in flight on stream with another key.
func (c *call) namePredecessor(stream *appendStream) bool {
	switch predecessor := c.predecessor; {
	case predecessor == nil:
		c.request.AfterKey, c.afterRequestID = "", 0
	case predecessor.state != stateInFlight || predecessor.stream != stream || predecessor.request.Key == c.request.Key:
		c.waitForPredecessor()
		return false
	default:
		c.request.AfterKey, c.afterRequestID, c.predecessorSendCount = predecessor.request.Key, predecessor.requestID, predecessor.sendCount
	}
	c.nameEndPosition()
	return true
}

// nameEndPosition makes a detached call depend on the caller's position and on its Writer's acknowledged appends.
// A request has one position. The earlier epoch with the higher offset fails whenever either of the two would, if the log
// has both epochs. A later epoch of the caller can be another log's, so probes first move the Writer's to the current one.
func (c *call) nameEndPosition() {
	w := c.writer
	own, given := w.updateEpoch(w.endPosition), w.updateEpoch(c.givenPosition)
	needsProbe := c.givenPosition.LogEpoch > own.LogEpoch && w.retainedEnd.LogEpoch != own.LogEpoch
	switch {
	case given.Offset == 0:
		c.request.After = own
	case own.Offset == 0:
		c.request.After = given
	case needsProbe && w.currentEpoch < c.givenPosition.LogEpoch:
		c.request.After = Position{LogEpoch: probeValue, Offset: given.Offset}
	case needsProbe:
		c.request.After = Position{LogEpoch: own.LogEpoch, Offset: probeValue}
	default:
		c.request.After = Position{LogEpoch: min(own.LogEpoch, given.LogEpoch), Offset: max(own.Offset, given.Offset)}
	}
}

// updateEpoch returns position in the latest epoch that is known to have all records before it.
func (w *Writer) updateEpoch(position Position) Position {
	if position.LogEpoch == w.retainedEnd.LogEpoch && position.Offset <= w.retainedEnd.Offset {
		position.LogEpoch = w.currentEpoch
	}
	return position
}

// recordDiscard applies the POSITION_DISCARDED of a detached call. It reports whether it has answered a probe, or
// the position of the earlier epoch has survived, so that the call must be sent again to check the rest.
func (c *call) recordDiscard(failure *fairlogv1.Failure) bool {
	sent := c.request.After
	c.writer.retainedEnd, c.writer.currentEpoch = Position{LogEpoch: sent.LogEpoch, Offset: failure.EndOffset}, failure.LogEpoch
	c.nameEndPosition()
	return c.request.After.LogEpoch > sent.LogEpoch || max(sent.LogEpoch, sent.Offset) == probeValue && c.request.After != sent
}

// findDependent returns the unfinished call whose predecessor is c, or nil.
func (c *call) findDependent() *call {
	next := c.successor
	for next != nil && next.state == stateFinished {
		next = next.successor
	}
	if next == nil || next.predecessor != c {
		return nil
	}
	return next
}

// unblockCall dispatches call, which may be nil, if it was waiting for its predecessor to be sent or stored.
func (c *Client) unblockCall(call *call) {
	if call != nil && call.state == stateBlocked {
		call.detach()
		c.dispatchCall(call)
	}
}

// finishWriterCall passes the outcome of a finished call to its successors, and schedules the delivery of results.
func (c *Client) finishWriterCall(call *call) {
	w := call.writer
	if call.err != nil || !call.result.Duplicate { // A duplicate does not show that the earlier appends are stored.
		call.predecessor = nil
	}
	if call == w.first && !w.isDelivering {
		w.isDelivering = true
		c.finishedCalls.pushCall(call)
	}
	if call.err == nil {
		w.tenantID = call.tenantID
		if position := call.result.NextPosition(); position.Offset > w.endPosition.Offset { // A duplicate can be older.
			w.endPosition = position
		}
		if dependent := call.findDependent(); dependent != nil {
			if dependent.predecessor = call.predecessor; dependent.predecessor == nil {
				dependent.startTotalTimeout(c.now)
				c.scheduleCheck(dependent)
			}
			c.unblockCall(dependent)
		}
		return
	}
	if call.isOrphaned {
		return // The failure of an earlier call has reached its successors.
	}
	w.refusal = fairlogv1.NewRefusal(fairlogv1.Reason_PREDECESSOR_MISSING, "the Writer's earlier append with key %q failed: %v", call.request.Key, call.err)
	for successor := call.successor; successor != nil && !successor.isOrphaned; successor = successor.successor {
		successor.isOrphaned = true
		if successor.state == stateBlocked || successor.state == stateWaiting || successor.state == stateQueued {
			successor.detach()
			c.finishCall(successor, w.refusal, nil)
		}
	}
}

// deliverResults runs the callbacks of the finished calls at the front. The caller has set isDelivering.
func (w *Writer) deliverResults() {
	mutex := &w.client.mutex
	mutex.Lock()
	defer mutex.Unlock()
	var calls []*call
	for w.first != nil && w.first.state == stateFinished {
		calls = calls[:0]
		for call := w.first; call != nil && call.state == stateFinished; call = call.successor {
			calls = append(calls, call)
		}
		mutex.Unlock()
		for _, call := range calls {
			if call.hasSlot {
				<-w.slots
			}
			w.client.deliverResult(call)
		}
		mutex.Lock()
		for _, call := range calls {
			if w.firstError == nil {
				w.firstError = call.err
			}
			if call.deliveredSignal != nil {
				close(call.deliveredSignal)
			}
			if w.first, call.successor, call.predecessor = call.successor, nil, nil; w.first == nil {
				w.last = nil
			}
		}
	}
	w.isDelivering = false
}
