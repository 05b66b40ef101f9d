package leader

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

const (
	// maxQueueTime bounds the wait of a point append or ResolveKey before its proposal.
	maxQueueTime = admission.MaxQueueTime
	// maxTenantPendingBytes bounds what waits for a key, a disk read or a barrier. It exceeds a tenant's
	// largest admission queue, so the retry of a stored append is answered although that queue is full.
	maxTenantPendingBytes = 12 << 20
	// maxKeyWaiters bounds the attempts that wait for one key, and so the work that the release of its lock causes.
	maxKeyWaiters = 16
	// overloadRetryDelay is the retry hint at those two bounds.
	overloadRetryDelay = 100 * time.Millisecond
)

// stage is the progress of an operation. It only rises:
//
//	from        by                             to
//	routing     start                          checking
//	checking    lockKey, checkKey              waiting, if the key is not stored
//	waiting     checkPredecessor, addToBatch   proposed
//	checking    resolveKey                     proposed, as a fence
//	either      endConfirmed                   confirming
//	any above   endUnproposed                  ended, as refused or as a duplicate
//	proposed    completeApplied                ended
type stage uint8

const (
	stageRouting    stage = iota
	stageChecking         // Waits for the key's lock or for a key lookup.
	stageWaiting          // Holds the lock and is not stored; waits for its streams, its predecessor, admission or its chunks.
	stageConfirming       // Has failed a check, and waits for the barrier that makes the answer true.
	stageProposed
	stageEnded
)

// operation is one attempt of an append, one ResolveKey or one change of a consumer, at the leader.
type operation struct {
	set     *Set
	tenant  *tenant
	request *nodeapi.Append // Nil unless it is an append.
	resolve *resolution
	change  *consumerChange
	upload  *upload // Set for a bulk append.
	item    admission.Item
	trace   *trace // Set if request has a Trace.

	key           keyindex.Key
	stage         stage
	isAccepted    bool // Counted in its tenant's acceptedBytes.
	holdsLock     bool
	answered      bool
	replacesFence bool
	isPaced       bool // One of its lookups has waited for the disk's budget.
	isLate        bool // See refuseAsLate.

	arrivedAt, deadline    time.Duration
	queueTime              time.Duration // From arrivedAt to the proposal.
	firstOffset            uint64
	storedStart, storedEnd uint32 // The offsets of a point append in the payload of its entry.

	nextLock     *operation   // In its bucket of the lockTable.
	pendingIndex int          // In the pendingSet, if that contains it.
	waiters      []*operation // Have the same key.
	successors   []*operation // Name this key in after_key.

	streams            []*pinnedStream // One for each of request.Streams, once it is accepted.
	unknownStreamCount int
	diskLookupCount    int // Not yet in its tenant's unpaidLookups.
}

// allocateOperation returns an operation that has only its Set.
func (s *Set) allocateOperation() *operation {
	last := len(s.idleOperations) - 1
	if last < 0 {
		return &operation{set: s}
	}
	op := s.idleOperations[last]
	s.idleOperations = s.idleOperations[:last]
	return op
}

// recycleOperation keeps an applied operation for reuse. It has left every queue and received every callback,
// which is not so for a refused one.
func (s *Set) recycleOperation(op *operation) {
	if op.upload == nil && len(s.idleOperations) < maxAdmittedPerRound {
		*op = operation{set: s, streams: op.streams}
		s.idleOperations = append(s.idleOperations, op)
	}
}

// getPendingBytes returns what op adds to its tenant's queue. A bulk append's chunks are bounded by its grant.
func (op *operation) getPendingBytes() int {
	if op.request == nil || op.upload != nil {
		return fairlogv1.AppendCost
	}
	return op.item.Cost
}

// start takes op from routing to the check of its key.
func (op *operation) start(t *tenant, failure *fairlogv1.Failure) {
	if op.stage == stageEnded {
		return
	}
	if failure != nil {
		op.refuse(failure)
		return
	}
	if t.keyHasher != nil { // The key was hashed before its tenant was known.
		op.key = t.makeKey(op.getRawKey())
	}
	op.routePipeline(t.logID)
	op.joinTenant(t)
	op.lockKey()
}

// joinTenant makes op one of the pending operations of t.
func (op *operation) joinTenant(t *tenant) {
	op.tenant, op.stage = t, stageChecking
	t.leadership.pending.add(op)
	t.pendingBytes += op.getPendingBytes()
	t.set.queuedBytes += op.getPendingBytes()
}

// markAccepted records that the append has passed checkLimits.
func (op *operation) markAccepted() {
	op.stage, op.isAccepted = stageWaiting, true
	op.tenant.acceptedBytes += op.getPendingBytes()
}

// leavePending moves op, which is not yet proposed, to next.
func (op *operation) leavePending(next stage) {
	if t := op.tenant; t != nil {
		t.leadership.pending.remove(op)
		t.pendingBytes -= op.getPendingBytes()
		t.set.queuedBytes -= op.getPendingBytes()
	}
	if op.isAccepted {
		op.tenant.acceptedBytes -= op.getPendingBytes()
	}
	op.stage, op.isAccepted = next, false
	op.item.Cancel()
	if op.upload != nil {
		op.releaseUpload()
	}
}

// lockKey makes op the holder of its key and checks the key, or else queues op behind the holder.
func (op *operation) lockKey() {
	t := op.tenant
	holder := t.leadership.locks.findHolder(t, op.key.Hash)
	switch {
	case op.stage != stageChecking:
	case t.closed != nil:
		op.refuse(t.closed)
	case holder == nil:
		t.leadership.locks.addHolder(op)
		op.holdsLock = true
		if value, found, final := t.set.keys.Get(t.logID, op.key); final {
			op.handleKeyState(value, found)
		} else {
			op.loadKey(op.key, op.handleKeyState)
		}
	case op.resolve != nil && holder.request != nil && holder.stage == stageWaiting:
		holder.waiters = append([]*operation{op}, holder.waiters...)
		// KEY_FENCED would be a guess: the fence has not committed, and this leader may have been replaced.
		holder.refuse(t.refuseAsUnavailable(electionRetryDelay, "a ResolveKey for the key is in progress"))
	case !op.refuseIfOverloaded():
		op.joinQueue(&holder.waiters)
	}
}

// joinQueue adds op to the waiters or successors of another operation, or refuses op if they are too many.
func (op *operation) joinQueue(queue *[]*operation) {
	if len(*queue) >= maxKeyWaiters {
		*queue = slices.DeleteFunc(*queue, func(other *operation) bool { return other.stage == stageEnded })
	}
	if len(*queue) >= maxKeyWaiters {
		op.refuse(op.tenant.refuseAsThrottled(overloadRetryDelay, "too many requests wait for the same key"))
		return
	}
	*queue = append(*queue, op)
}

func (op *operation) handleKeyState(value keyindex.Value, found bool) {
	if op.request != nil {
		op.checkKey(value, found)
	} else {
		op.resolveKey(value, found)
	}
}

// loadKey reads a key from disk, which delays only op.
func (op *operation) loadKey(key keyindex.Key, resume func(value keyindex.Value, found bool)) {
	if op.refuseIfOverloaded() {
		return
	}
	expectedStage := op.stage
	op.tenant.loadKey(key, op.selectLookupPacing(), func(value keyindex.Value, found bool, failure *fairlogv1.Failure) {
		op.countLookups(1, failure)
		switch {
		case op.stage != expectedStage:
		case failure != nil:
			op.refuseAsLate(failure)
		default:
			resume(value, found)
		}
	})
}

func (op *operation) refuseIfOverloaded() bool {
	if op.tenant.pendingBytes <= maxTenantPendingBytes {
		return false
	}
	op.refuse(op.tenant.refuseAsThrottled(overloadRetryDelay, "the tenant has too many requests waiting"))
	return true
}

// unlockKey lets the next attempt of the key, and then the key's successors, check it again.
func (op *operation) unlockKey() {
	if !op.holdsLock {
		return
	}
	op.holdsLock = false
	op.tenant.leadership.locks.removeHolder(op)
	waiters := op.waiters
	op.waiters = nil
	for _, waiter := range waiters {
		waiter.lockKey()
	}
	// A refusal refuses a whole pipeline, so the successors take their turns in later rounds.
	op.set.resumed = append(op.set.resumed, op.takeSuccessors()...)
}

func (op *operation) takeSuccessors() []*operation {
	successors := op.successors
	op.successors = nil
	return successors
}

// endUnproposed ends op without a proposal, and calls answer. It has no effect on a proposed or ended op.
func (op *operation) endUnproposed(answer func()) {
	if op.stage < stageProposed {
		op.leavePending(stageEnded)
		op.unpinStreams()
		op.countLookups(0, nil)
		answer()
		op.unlockKey()
	}
}

// refuse answers that op is not stored. After the proposal that cannot be known, so it does nothing.
func (op *operation) refuse(failure *fairlogv1.Failure) {
	op.endUnproposed(func() { op.reportFailure(failure) })
}

// endConfirmed is endUnproposed for an answer that rests on the leader's state, which may be
// uncommitted or stale. It first waits for that state to be confirmed.
func (op *operation) endConfirmed(answer func()) {
	op.endAfterBarrier(op.tenant.leadership.ConfirmProposals, answer)
}

// endIfLeading is endConfirmed for an answer that rests on applied state alone, so it waits for no commit. Even a stored
// key is not permanent: a successor may have deleted the tenant, or a recovery may have discarded the append.
func (op *operation) endIfLeading(answer func()) {
	op.endAfterBarrier(op.tenant.leadership.ConfirmReads, answer)
}

func (op *operation) endAfterBarrier(confirm func(done func(*fairlogv1.Failure)), answer func()) {
	if op.refuseIfOverloaded() {
		return
	}
	op.stage = stageConfirming
	op.markIneffective() // Another attempt can store the key before this one is answered.
	confirm(func(failure *fairlogv1.Failure) {
		if failure != nil {
			op.refuse(failure)
		} else {
			op.endUnproposed(answer)
		}
	})
	op.unlockKey()
}

func (op *operation) refuseConfirmed(failure *fairlogv1.Failure) {
	op.endConfirmed(func() { op.reportFailure(failure) })
}

func (op *operation) refuseIfLeading(failure *fairlogv1.Failure) {
	op.endIfLeading(func() { op.reportFailure(failure) })
}

func (op *operation) reportFailure(failure *fairlogv1.Failure) {
	if op.answered {
		return
	}
	if op.change != nil {
		op.answered = true
		op.change.done(nil, failure)
		return
	}
	if op.request == nil {
		op.reportResolution(nil, failure)
		return
	}
	op.countRefusal(failure)
	op.reportResult(nodeapi.AppendResult{Failure: failure})
}

// markProposed records that op's command is in the batch.
func (op *operation) markProposed() {
	op.leavePending(stageProposed)
	next := &op.tenant.leadership.next
	next.operations = append(next.operations, op)
	if op.trace != nil {
		next.traces = append(next.traces, op.trace)
	}
}

// completeApplied answers op, whose entry has been applied and has payload.
func (op *operation) completeApplied(now time.Duration, payload []byte) {
	op.stage = stageEnded
	op.unpinStreams()
	switch {
	case op.request != nil:
		op.tenant.recordStored(op, now)
		op.publishAppend(now, payload)
		if !op.answered {
			op.finishTrace(now)
			op.reportResult(nodeapi.AppendResult{FirstOffset: op.firstOffset, RecordCount: op.request.RecordCount})
		}
	case op.answered:
	case op.change != nil:
		op.change.reportResult()
	default:
		op.reportResolution(&fairlogv1.KeyResponse{State: fairlogv1.KeyResponse_NOT_STORED, FenceToken: op.resolve.fenceToken}, nil)
	}
	op.unlockKey()
}

func (op *operation) refuseAsExpired(now time.Duration) {
	t := op.tenant
	switch {
	case op.stage >= stageProposed:
	case t.leadership.IsBlocked() || op.upload == nil && !t.share.IsBacklogged():
		op.refuseAsLate(t.refuseAsUnavailable(t.set.addJitter(100*time.Millisecond),
			"group %d could not take the request within %v", t.leadership.groupID, (now - op.arrivedAt).Round(time.Millisecond)))
	default:
		op.refuse(t.refuseAsThrottled(t.share.EstimateRetryDelay(now, t.pendingBytes), "the tenant is over its share, and the append waited too long"))
	}
}
