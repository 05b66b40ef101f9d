package leader

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// trace holds the instants of an append whose request has a Trace. It is apart from the request, which its sink
// reuses after an early answer.
type trace struct {
	submittedAt, enqueuedAt time.Duration
	// flushedAt is when the leader's own copy was durable, and acknowledgedAt when the last follower's acknowledgment
	// arrived. Each is 0 unless that preceded the commit.
	flushedAt, acknowledgedAt time.Duration
	followerFlushTime         time.Duration
	followerNodeID            uint32
}

// Acknowledgment is a follower's statement that its durable index has risen from PreviousIndex to Index.
type Acknowledgment struct {
	NodeID               uint32
	PreviousIndex, Index uint64
	// The times for which the follower has held the first and the last of those entries; 0 if it does not know.
	FirstFlushTime, LastFlushTime time.Duration
}

// estimateFlushTime interpolates the time for which the follower has held the entry at index.
func (a Acknowledgment) estimateFlushTime(index uint64) time.Duration {
	return a.LastFlushTime + (a.FirstFlushTime-a.LastFlushTime)*time.Duration(a.Index-index)/time.Duration(max(a.Index-a.PreviousIndex-1, 1))
}

// forEachTrace calls visit for the traces of the unapplied entries above previousIndex and up to lastIndex.
func (leadership *Leadership) forEachTrace(previousIndex, lastIndex uint64, visit func(index uint64, t *trace)) {
	for position := range leadership.proposals {
		p := &leadership.proposals[position]
		if p.index > lastIndex {
			return
		}
		for _, t := range p.traces {
			if p.index > previousIndex {
				visit(p.index, t)
			}
		}
	}
}

// TraceFlush records that the leader's own durable index has risen from previousIndex to durableIndex.
func (leadership *Leadership) TraceFlush(now time.Duration, previousIndex, durableIndex uint64) {
	leadership.forEachTrace(previousIndex, durableIndex, func(_ uint64, t *trace) { t.flushedAt = now })
}

// TraceAcknowledgment records a, before the replica counts it.
func (leadership *Leadership) TraceAcknowledgment(a Acknowledgment) {
	leadership.forEachTrace(a.PreviousIndex, a.Index, func(index uint64, t *trace) {
		t.acknowledgedAt, t.followerNodeID, t.followerFlushTime = leadership.set.loop.Now(), a.NodeID, a.estimateFlushTime(index)
	})
}

// finishTrace fills the request's Trace, if it has one. Its entry is the one that is being applied at now.
func (op *operation) finishTrace(now time.Duration) {
	t := op.trace
	if t == nil {
		return
	}
	result, phaseStart := op.request.Trace, op.arrivedAt+time.Duration(op.request.Trace.DecodeUs)*time.Microsecond
	endPhase := func(end time.Duration) uint32 {
		duration := max(end-phaseStart, 0)
		phaseStart += duration
		return fairlogv1.ToMicroseconds(duration)
	}
	result.LoopWaitUs = endPhase(t.submittedAt)
	result.CheckUs = endPhase(t.enqueuedAt)
	result.AdmissionUs = endPhase(op.arrivedAt + op.queueTime)
	result.ReplicationUs = endPhase(t.acknowledgedAt - t.followerFlushTime)
	result.FollowerFlushUs = endPhase(t.acknowledgedAt)
	result.LeaderFlushUs = endPhase(t.flushedAt)
	result.ApplyUs = endPhase(now)
	result.LeaderNodeId, result.FollowerNodeId, result.OverShare = op.set.nodeID, t.followerNodeID, op.item.IsOverShare()
}
