package leader

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// checkPredecessor queues the append for admission once its after_key is proposed or stored.
func (op *operation) checkPredecessor() {
	t := op.tenant
	switch {
	case op.stage != stageWaiting:
		return
	case t.closed != nil:
		op.refuse(t.closed)
		return
	case len(op.request.AfterKey) == 0:
		op.enqueue()
		return
	}
	key := t.makeKey(op.request.AfterKey)
	if predecessor := t.leadership.locks.findHolder(t, key.Hash); predecessor != nil && predecessor != op {
		switch {
		case op.request.AfterRequestID != 0 && !op.namesAttempt(predecessor.request):
			// That attempt can be a later one of op's own pipeline, which waits for op.
			op.refuse(fairlogv1.NewRefusal(fairlogv1.Reason_PREDECESSOR_MISSING, "another request than after_request_id is deciding after_key"))
		case predecessor.stage == stageProposed && predecessor.request != nil:
			op.enqueue()
		default:
			op.joinQueue(&predecessor.successors)
		}
		return
	}
	if value, found, final := t.set.keys.Get(t.logID, key); final {
		op.handlePredecessorState(value, found)
	} else {
		op.loadKey(key, op.handlePredecessorState)
	}
}

// handlePredecessorState runs once every earlier attempt of after_key has been decided. If the attempt after_request_id
// did not store that key, the key says nothing about the appends that precede the attempt. See journal/pipelines.md.
func (op *operation) handlePredecessorState(value keyindex.Value, found bool) {
	switch request := op.request; {
	case !found || value.RecordCount == 0:
		op.refuseConfirmed(fairlogv1.NewRefusal(fairlogv1.Reason_PREDECESSOR_MISSING, "after_key is neither stored nor queued ahead of the append"))
	case request.AfterRequestID != 0 && request.AfterRequestID <= request.Pipeline.LastIneffectiveID:
		op.refuse(fairlogv1.NewRefusal(fairlogv1.Reason_PREDECESSOR_MISSING, "after_request_id or a later request failed or was a duplicate"))
	default:
		op.enqueue()
	}
}

// namesAttempt reports whether attempt, which is nil for ResolveKey, is op's after_request_id.
func (op *operation) namesAttempt(attempt *nodeapi.Append) bool {
	return attempt != nil && attempt.Pipeline == op.request.Pipeline && attempt.RequestID == op.request.AfterRequestID
}

// markIneffective records in op's pipeline, if it has one, that op will not store its key.
func (op *operation) markIneffective() {
	if request := op.request; request != nil && request.Pipeline != nil {
		request.Pipeline.MarkIneffective(request.RequestID)
	}
}

// routePipeline records that op goes to logID. If the earlier appends of its pipeline did not, they may still be undecided.
func (op *operation) routePipeline(logID uint64) {
	if request := op.request; request != nil && request.Pipeline != nil && request.Pipeline.LogID != logID {
		request.Pipeline.LogID = logID
		request.Pipeline.MarkIneffective(max(request.RequestID, 1) - 1)
	}
}
