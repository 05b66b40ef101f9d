package node

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// barrier waits for a read round, and for index to be applied.
type barrier struct {
	round, index uint64
	deadline     time.Duration
	done         func(*fairlogv1.Failure)
}

// confirmReads calls done once the applied state is known to include every write that was acknowledged before this call.
func (l *leadership) confirmReads(done func(*fairlogv1.Failure)) { l.addBarrier(0, done) }

// confirmProposals is confirmReads, but also waits for all that has been proposed so far. An answer
// that was derived from the leader's state before this call is then true.
func (l *leadership) confirmProposals(done func(*fairlogv1.Failure)) {
	l.addBarrier(l.group.replica.GetLastIndex()+uint64(min(len(l.batch), 1)), done)
}

func (l *leadership) addBarrier(index uint64, done func(*fairlogv1.Failure)) {
	l.barriers = append(l.barriers, barrier{
		round: l.group.replica.RequestReadRound(), index: index, deadline: l.node.loop.Now() + commitTimeout, done: done,
	})
}

func (l *leadership) advanceBarriers() {
	r := l.group.replica
	for len(l.barriers) > 0 {
		r.StartReadRound()
		confirmedRound, appliedIndex := r.GetConfirmedReadRound(), r.GetAppliedIndex()
		if l.barriers[0].round > confirmedRound {
			return
		}
		// The callbacks can add barriers, whose round must start in this batch too.
		if !l.releaseBarriers(nil, func(waiting *barrier) bool { return waiting.round <= confirmedRound && waiting.index <= appliedIndex }) {
			return
		}
	}
}

// releaseBarriers ends the barriers that satisfy isDue, and reports whether there were any.
func (l *leadership) releaseBarriers(failure *fairlogv1.Failure, isDue func(*barrier) bool) bool {
	var due []barrier
	l.barriers = slices.DeleteFunc(l.barriers, func(waiting barrier) bool {
		if !isDue(&waiting) {
			return false
		}
		due = append(due, waiting)
		return true
	})
	for _, waiting := range due {
		waiting.done(failure)
	}
	return len(due) > 0
}
