package groupstate

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// maxLagSpread is the imprecision of an age at which a Timeline starts a new span.
	maxLagSpread = int64(time.Second)
	// maxEarlierSpanCount bounds a Timeline. At the bound, two spans are merged.
	maxEarlierSpanCount = 15
)

// Timeline gives the age of a log's appends and fences, whatever their commit times say. It maps a commit time to an
// upper bound of the group's elapsed clock at that commit, so an age can be too low but never too high.
// While the commit times keep pace with that clock, one span describes them all.
//
// The zero value belongs to a group without an elapsed clock, and maps each commit time to itself.
type Timeline struct {
	last    span
	earlier []span // Oldest first. Copied on write.
	Cuts    TimeCuts
}

// span describes the commit times above those of the previous span, up to endTime.
type span struct {
	endTime, endElapsed int64
	minLag, maxLag      int64 // Of the elapsed clock minus the commit time.
}

func (s span) mergeWith(later span) span {
	return span{later.endTime, later.endElapsed, min(s.minLag, later.minLag), max(s.maxLag, later.maxLag)}
}

// IsEmpty reports whether the timeline is the zero value.
func (t *Timeline) IsEmpty() bool { return t.last.endTime == 0 }

func (t *Timeline) listSpans() []span { return append(slices.Clip(t.earlier), t.last) }

// addCommit records a commit. Neither argument may decrease.
func (t *Timeline) addCommit(commitTime, elapsed int64) {
	added := span{commitTime, elapsed, elapsed - commitTime, elapsed - commitTime}
	switch extended := t.last.mergeWith(added); {
	case t.IsEmpty():
		t.last = added
	case extended.maxLag-extended.minLag <= maxLagSpread || commitTime == t.last.endTime:
		t.last = extended
	default:
		t.earlier, t.last = t.listSpans(), added
		if len(t.earlier) > maxEarlierSpanCount {
			t.mergeSpans()
		}
	}
}

// mergeSpans merges the two neighbors whose ages lose the least relative precision.
func (t *Timeline) mergeSpans() {
	bestIndex, bestLoss := 0, math.Inf(1)
	for index := range len(t.earlier) - 1 {
		merged := t.earlier[index].mergeWith(t.earlier[index+1])
		imprecision := merged.maxLag - merged.minLag
		if index > 0 {
			imprecision = min(imprecision, merged.endElapsed-t.earlier[index-1].endElapsed)
		}
		if loss := float64(imprecision) / float64(t.last.endElapsed-merged.endElapsed+1); loss < bestLoss {
			bestIndex, bestLoss = index, loss
		}
	}
	t.earlier = slices.Replace(t.earlier, bestIndex, bestIndex+2, t.earlier[bestIndex].mergeWith(t.earlier[bestIndex+1]))
}

// FindElapsed returns a value of the elapsed clock by which everything up to commitTime had been written.
func (t *Timeline) FindElapsed(commitTime int64) int64 {
	if t.IsEmpty() {
		return commitTime
	}
	previousElapsed, found := int64(math.MinInt64), t.last
	for _, s := range t.earlier {
		if commitTime <= s.endTime {
			found = s
			break
		}
		previousElapsed = s.endElapsed
	}
	return max(previousElapsed, min(commitTime+found.maxLag, found.endElapsed))
}

// FindCommitTime returns a commit time below which everything had been written when the elapsed clock showed elapsed.
func (t *Timeline) FindCommitTime(elapsed int64) int64 {
	if t.IsEmpty() {
		return max(elapsed, 0)
	}
	if t.last.endElapsed <= elapsed {
		return t.last.endTime + 1
	}
	startTime, found := int64(0), t.last
	for _, s := range t.earlier {
		if elapsed < s.endElapsed {
			found = s
			break
		}
		startTime = s.endTime + 1
	}
	return max(startTime, min(elapsed-found.maxLag, found.endTime))
}

// shiftElapsed returns the timeline for an elapsed clock that is ahead by delta.
func (t *Timeline) shiftElapsed(delta int64) Timeline {
	if t.IsEmpty() {
		return Timeline{}
	}
	shifted := Timeline{last: t.last.shiftElapsed(delta), Cuts: t.Cuts}
	for _, s := range t.earlier {
		shifted.earlier = append(shifted.earlier, s.shiftElapsed(delta))
	}
	return shifted
}

func (s span) shiftElapsed(delta int64) span {
	return span{s.endTime, s.endElapsed + delta, s.minLag + delta, s.maxLag + delta}
}

// Detach returns a copy of the log that has the ages at the value elapsed of its group's clock, and depends on no clock.
func (l *Log) Detach(elapsed int64) *Log {
	log := *l
	log.Timeline = l.Timeline.shiftElapsed(-elapsed)
	return &log
}

// AssumeCommitTimes gives a log of format version 1 its timeline. Its commit times are taken to be right, unless
// they lie after clusterTime.
func (l *Log) AssumeCommitTimes(clusterTime int64) {
	endElapsed := min(l.LastTime, clusterTime)
	l.Timeline.last = span{endTime: l.LastTime, endElapsed: endElapsed, minLag: endElapsed - l.LastTime}
}

// setElapsed advances the group's elapsed clock. Its first value is the cluster's time.
func (s *State) setElapsed(elapsed int64) {
	if s.Elapsed == 0 {
		s.EndCaptures()
		for _, log := range s.Logs {
			log.AssumeCommitTimes(elapsed)
		}
	}
	s.Elapsed = max(s.Elapsed, elapsed)
}

// TrackElapsed returns Elapsed plus the time since the first call that saw its value. now is the node's monotonic
// clock. Each replica calls it regularly, so that it can continue the elapsed clock if it becomes the leader.
func (s *State) TrackElapsed(now time.Duration) int64 {
	if s.observation.Elapsed != s.Elapsed {
		if s.unreportedObservation.Elapsed == 0 && s.observation.ExtrapolateElapsed(now)-s.Elapsed > MinAgeCorrection {
			s.unreportedObservation = s.observation
		}
		s.observation = ClockObservation{Elapsed: s.Elapsed, ObservedAt: now}
	}
	return s.observation.ExtrapolateElapsed(now)
}

// CatchUpElapsed advances Elapsed to the result of TrackElapsed. Records that a dissolved replica adopts afterwards
// thus do not age by the time for which it had been cut off. A group without an elapsed clock starts it at clusterTime.
func (s *State) CatchUpElapsed(now time.Duration, clusterTime int64) {
	if s.Elapsed == 0 {
		s.setElapsed(clusterTime)
	}
	s.Elapsed = s.TrackElapsed(now)
	s.invalidateObservations()
}

// AdoptAges gives log the timeline of source, a detached log. Later appends and fences of log age from now.
func (s *State) AdoptAges(log, source *Log) {
	s.invalidateObservations()
	log.Timeline = source.Timeline.shiftElapsed(s.Elapsed)
	log.LastTime, s.LastTime = max(log.LastTime, source.LastTime), max(s.LastTime, source.LastTime)
	if endTime := log.Timeline.last.endTime; endTime < log.LastTime {
		log.Timeline.addCommit(endTime+1, s.Elapsed)
		log.Timeline.addCommit(log.LastTime, s.Elapsed)
	}
}

// GetKeyHorizonDate returns the time before which the forgotten keys were written, or 0 if there are none.
func (l *Log) GetKeyHorizonDate() int64 { return cmp.Or(l.KeyHorizonDate, l.KeyHorizon) }
