package leader

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
)

// barrier waits for a read round, and for index to be applied.
type barrier struct {
	round, index uint64
	deadline     time.Duration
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
func (term *Term) ConfirmReads(done func(*fairlogv1.Failure)) {
	term.readBarriers = append(term.readBarriers, term.makeBarrier(0, done))
}

// ConfirmProposals is ConfirmReads, but also waits for all that has been proposed so far. An answer
// that was derived from the leader's state before this call is then true.
func (term *Term) ConfirmProposals(done func(*fairlogv1.Failure)) {
	index := term.log.GetLastIndex() + uint64(min(term.next.draft.GetSizeBytes(), 1))
	term.proposalBarriers = append(term.proposalBarriers, term.makeBarrier(index, done))
}

func (term *Term) makeBarrier(index uint64, done func(*fairlogv1.Failure)) barrier {
	return barrier{round: term.log.RequestReadRound(), index: index, deadline: term.set.loop.Now() + commitTimeout, done: done}
}

func (term *Term) countBarriers() int { return len(term.readBarriers) + len(term.proposalBarriers) }

func (term *Term) advanceBarriers() {
	// The callbacks can add barriers, whose round must start in this batch too.
	for hasReleased := true; hasReleased && term.countBarriers() > 0; {
		term.log.StartReadRound()
		confirmedRound, appliedIndex := term.log.GetConfirmedReadRound(), term.log.GetAppliedIndex()
		hasReleased = term.releaseBarriers(nil, func(waiting *barrier) bool {
			return waiting.round <= confirmedRound && waiting.index <= appliedIndex
		})
	}
}

func (term *Term) expireBarriers(now time.Duration) {
	isExpired := func(waiting *barrier) bool { return now >= waiting.deadline }
	if term.readBarriers.hasDue(isExpired) || term.proposalBarriers.hasDue(isExpired) {
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE,
			"group %d could not confirm its state within %v", term.groupID, commitTimeout)
		term.releaseBarriers(failure.WithRetryAfter(time.Second), isExpired)
	}
}

// releaseBarriers ends the barriers that satisfy isDue, and reports whether there were any.
func (term *Term) releaseBarriers(failure *fairlogv1.Failure, isDue func(*barrier) bool) bool {
	hasReleasedReads := term.readBarriers.release(failure, isDue)
	hasReleasedProposals := term.proposalBarriers.release(failure, isDue)
	return hasReleasedReads || hasReleasedProposals
}
