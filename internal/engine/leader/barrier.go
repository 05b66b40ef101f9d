package leader

import (
	"math"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
)

// neverConfirmed precedes every time at which a read can have been queued.
const neverConfirmed = time.Duration(math.MinInt64 / 2)

// barrier waits for a read round, and for index to be applied.
type barrier struct {
	round, index uint64
	requestedAt  time.Duration
	done         func(*fairlogv1.Failure)
}

type barrierQueue []barrier

func (q barrierQueue) hasDue(isDue func(*barrier) bool) bool { return len(q) > 0 && isDue(&q[0]) }

// release ends the first barriers while they satisfy isDue, and reports whether there were any.
func (q *barrierQueue) release(failure *fairlogv1.Failure, isDue func(*barrier) bool) (hasReleased bool) {
	for ; q.hasDue(isDue); hasReleased = true {
		fifo.PopFirst(q).done(failure)
	}
	return hasReleased
}

// ConfirmReads calls done once the applied state is known to include every write that was acknowledged before this call.
func (leadership *Leadership) ConfirmReads(done func(*fairlogv1.Failure)) {
	leadership.readBarriers = append(leadership.readBarriers, leadership.makeBarrier(0, done))
}

// ConfirmProposals is ConfirmReads, but also waits for all that has been proposed so far. An answer
// that was derived from the leader's state before this call is then true.
func (leadership *Leadership) ConfirmProposals(done func(*fairlogv1.Failure)) {
	index := leadership.log.GetLastIndex() + uint64(min(leadership.next.draft.GetSizeBytes(), 1))
	leadership.proposalBarriers = append(leadership.proposalBarriers, leadership.makeBarrier(index, done))
}

func (leadership *Leadership) makeBarrier(index uint64, done func(*fairlogv1.Failure)) barrier {
	return barrier{requestedAt: leadership.set.loop.Now(), round: leadership.log.RequestReadRound(), index: index, done: done}
}

func (leadership *Leadership) countBarriers() int {
	return len(leadership.readBarriers) + len(leadership.proposalBarriers)
}

func (leadership *Leadership) advanceBarriers() {
	// The callbacks can add barriers, whose round must start in this batch too.
	for hasReleased := true; hasReleased && leadership.countBarriers() > 0; {
		leadership.log.StartReadRound()
		confirmedRound, appliedIndex := leadership.log.GetConfirmedReadRound(), leadership.log.GetAppliedIndex()
		hasReleased = leadership.releaseBarriers(nil, func(waiting *barrier) bool {
			if waiting.round > confirmedRound {
				return false
			}
			leadership.confirmedAt = max(leadership.confirmedAt, waiting.requestedAt)
			return waiting.index <= appliedIndex
		})
	}
}

func (leadership *Leadership) expireBarriers(now time.Duration) {
	isExpired := func(waiting *barrier) bool { return now >= waiting.requestedAt+commitTimeout }
	if leadership.readBarriers.hasDue(isExpired) || leadership.proposalBarriers.hasDue(isExpired) {
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE,
			"group %d could not confirm its state within %v", leadership.groupID, commitTimeout)
		leadership.releaseBarriers(failure.WithRetryAfter(time.Second), isExpired)
	}
}

// releaseBarriers ends the barriers that satisfy isDue, and reports whether there were any.
func (leadership *Leadership) releaseBarriers(failure *fairlogv1.Failure, isDue func(*barrier) bool) bool {
	hasReleasedReads := leadership.readBarriers.release(failure, isDue)
	hasReleasedProposals := leadership.proposalBarriers.release(failure, isDue)
	return hasReleasedReads || hasReleasedProposals
}
