package groupstate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

const (
	// maxLagSpread is the imprecision of an age at which a Timeline starts a new span.
	maxLagSpread = int64(time.Second)
	// maxEarlierSpanCount bounds a Timeline. At the bound, two spans are merged.
	maxEarlierSpanCount = 15
	// hasCutsFlag in an encoded span count means that TimeCuts follow the spans.
	hasCutsFlag = 1 << 6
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

// encode appends the timeline to buffer, relative to the value elapsed of its group's clock.
func (t *Timeline) encode(buffer []byte, elapsed int64) []byte {
	if t.IsEmpty() {
		return codec.AppendUvarints(buffer, 0)
	}
	buffer = codec.AppendUvarints(buffer, uint64(len(t.earlier)+1)|hasCutsFlag*codec.EncodeBool(len(t.Cuts) > 0))
	for _, s := range t.listSpans() {
		endLag := s.endElapsed - s.endTime
		buffer = codec.AppendUvarints(buffer,
			uint64(s.endTime), uint64(elapsed-s.endElapsed), uint64(endLag-s.minLag), uint64(s.maxLag-endLag))
	}
	if len(t.Cuts) > 0 {
		buffer = codec.AppendUvarints(buffer, uint64(len(t.Cuts)))
	}
	for _, cut := range t.Cuts {
		buffer = codec.AppendUvarints(buffer, uint64(cut.startTime), uint64(cut.endTime))
	}
	return buffer
}

// decodeTimeline is the inverse of Timeline.encode. With another group's elapsed, the ages are those at the encoding.
func decodeTimeline(reader *codec.Reader, elapsed int64) (t Timeline) {
	header := reader.ReadUvarint()
	for index := range header % hasCutsFlag {
		if index > 0 {
			t.earlier = append(t.earlier, t.last)
		}
		t.last = span{endTime: int64(reader.ReadUvarint()), endElapsed: elapsed - int64(reader.ReadUvarint())}
		endLag := t.last.endElapsed - t.last.endTime
		t.last.minLag, t.last.maxLag = endLag-int64(reader.ReadUvarint()), endLag+int64(reader.ReadUvarint())
	}
	if header >= hasCutsFlag {
		for range reader.ReadCount() {
			t.Cuts = append(t.Cuts, timeCut{int64(reader.ReadUvarint()), int64(reader.ReadUvarint())})
		}
	}
	return t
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

// WithAges returns a copy of the log for AdoptAges. ages is a result of EncodeAges, and is ignored if it is empty or malformed.
func (l *Log) WithAges(ages []byte) Log {
	log := *l
	if len(ages) > 0 && AreAgesValid(ages) {
		log.decodeAges(new(codec.NewReader(ages)), 0)
	}
	return log
}

// AdoptAges gives log the timeline of source, a result of WithAges. Later appends and fences of log age from now.
func (s *State) AdoptAges(log, source *Log) {
	s.invalidateObservations()
	log.Timeline = decodeTimeline(new(codec.NewReader(source.Timeline.encode(nil, 0))), s.Elapsed)
	log.LastTime, s.LastTime = max(log.LastTime, source.LastTime), max(s.LastTime, source.LastTime)
	if endTime := log.Timeline.last.endTime; endTime < log.LastTime {
		log.Timeline.addCommit(endTime+1, s.Elapsed)
		log.Timeline.addCommit(log.LastTime, s.Elapsed)
	}
}

// GetKeyHorizonDate returns the time before which the forgotten keys were written, or 0 if there are none.
func (l *Log) GetKeyHorizonDate() int64 { return cmp.Or(l.KeyHorizonDate, l.KeyHorizon) }
