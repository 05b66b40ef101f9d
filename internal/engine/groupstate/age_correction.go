package groupstate

import (
	"cmp"
	"math"
	"time"
)

// MinAgeCorrection is the amount of omitted time, in nanoseconds, up to which no age is corrected.
const MinAgeCorrection = maxLagSpread

// ClockObservation states that a replica had applied the value Elapsed at ObservedAt on its node's monotonic clock.
// Every commit that a timeline mapped to at most Elapsed has aged by the time since then, whatever later leaders have counted.
type ClockObservation struct {
	Elapsed    int64
	ObservedAt time.Duration
}

// ExtrapolateElapsed returns the value that an uninterrupted elapsed clock has at now.
func (o ClockObservation) ExtrapolateElapsed(now time.Duration) int64 {
	return o.Elapsed + int64(now-o.ObservedAt)
}

// GetUnreportedObservation returns the first unreported observation that a later value of Elapsed was behind, or the zero value.
func (s *State) GetUnreportedObservation() ClockObservation { return s.unreportedObservation }

// MarkObservationReported records that a leader has answered the report of observation.
func (s *State) MarkObservationReported(observation ClockObservation) {
	if s.unreportedObservation == observation {
		s.unreportedObservation = ClockObservation{}
	}
}

// GetOldestObservation returns the observation that a checkpoint keeps, or the zero value.
func (s *State) GetOldestObservation() ClockObservation {
	return cmp.Or(s.unreportedObservation, s.observation)
}

// RestoreObservation continues a result of GetOldestObservation after a restart. The time in between does not count.
func (s *State) RestoreObservation(observation ClockObservation) { s.observation = observation }

// GetMinCorrectableElapsed returns the lowest ClockObservation.Elapsed that holds for the current timelines. Ages that
// were corrected or imported after an observation may already include the time that it would add.
func (s *State) GetMinCorrectableElapsed() int64 { return s.minCorrectableElapsed }

// invalidateObservations follows a change of ages outside an entry, which an observation of Elapsed can precede.
func (s *State) invalidateObservations() { s.minCorrectableElapsed = s.Elapsed + 1 }

// AgeCorrection adds OmittedTime to the ages of the commits up to EndElapsed on the elapsed clock. It raises no age
// above ClusterTime minus the date of the commit, so one node's fast monotonic clock expires nothing early.
type AgeCorrection struct {
	EndElapsed, OmittedTime, ClusterTime int64
}

func (s *State) correctAges(correction AgeCorrection) {
	s.EndCaptures()
	for _, log := range s.Logs {
		log.Timeline.correctAges(correction, s.Elapsed)
	}
	s.minCorrectableElapsed = s.Elapsed
}

// correctAges applies correction, whose ClusterTime was read at the value elapsed of the group's clock.
func (t *Timeline) correctAges(correction AgeCorrection, elapsed int64) {
	if t.IsEmpty() {
		return
	}
	endTime := t.FindCommitTime(correction.EndElapsed) - 1
	spans, previous := make([]span, 0, len(t.earlier)+2), span{endElapsed: math.MinInt64}
	for _, s := range t.listSpans() {
		prefix := s
		if endTime < s.endTime {
			prefix.endTime, prefix.endElapsed = endTime, endTime+s.maxLag
		}
		elapsedByDate := elapsed - (correction.ClusterTime - t.Cuts.FindDate(prefix.endTime))
		shift := prefix.endElapsed - max(prefix.endElapsed-correction.OmittedTime, elapsedByDate, previous.endElapsed)
		if prefix.endTime > previous.endTime && shift > MinAgeCorrection {
			previous = span{prefix.endTime, prefix.endElapsed - shift, prefix.minLag - shift, prefix.maxLag - shift}
			spans = append(spans, previous)
		}
		if s.endTime > previous.endTime {
			spans, previous = append(spans, s), s
		}
	}
	t.earlier, t.last = append([]span(nil), spans[:len(spans)-1]...), previous
	if len(t.earlier) > maxEarlierSpanCount {
		t.mergeSpans()
	}
}
