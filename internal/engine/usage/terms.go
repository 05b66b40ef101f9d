package usage

import (
	"maps"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/clock"
)

// termTimes has Unix milliseconds by group ID and Raft term.
type termTimes map[uint32]map[uint64]int64

// termEvents reveals the crash of a leader whose gap the coverage of others hides: that of a predecessor,
// which outlasts a transfer, or that of a successor whose clock is behind.
type termEvents struct{ ended, replaced termTimes }

func (t *termTimes) addTime(groupID uint32, term uint64, timeMs int64) {
	if *t == nil {
		*t = termTimes{}
	}
	if (*t)[groupID] == nil {
		(*t)[groupID] = map[uint64]int64{}
	}
	if earlierMs, exists := (*t)[groupID][term]; !exists || timeMs < earlierMs { // A leadership can start again within its term.
		(*t)[groupID][term] = timeMs
	}
}

func (t *termTimes) buildRecords() (records []*fairlogv1.UsageCoverage_TermEvent) {
	for _, groupID := range slices.Sorted(maps.Keys(*t)) {
		for _, term := range slices.Sorted(maps.Keys((*t)[groupID])) {
			records = append(records, &fairlogv1.UsageCoverage_TermEvent{GroupId: groupID, Term: term, TimeMs: (*t)[groupID][term]})
		}
	}
	return records
}

func (e *termEvents) addRecord(record *fairlogv1.UsageCoverage) {
	for _, event := range record.GetEndedTerms() {
		e.ended.addTime(event.GroupId, event.Term, event.TimeMs)
	}
	for _, event := range record.GetReplacedTerms() {
		e.replaced.addTime(event.GroupId, event.Term, event.TimeMs)
	}
}

// listUnrecordedEnds returns the parts of bounds in which other leaders' coverage can hide the lost counts of a group's term.
func (e *termEvents) listUnrecordedEnds(groupID uint32, bounds interval) (ends []interval) {
	for term, replacedMs := range e.replaced[groupID] {
		end := interval{max(replacedMs-MaxInterruption.Milliseconds(), bounds.start), min(replacedMs+clock.Tolerance.Milliseconds(), bounds.end)}
		if _, hasEnded := e.ended[groupID][term]; !hasEnded && end.start < end.end {
			ends = append(ends, end)
		}
	}
	return ends
}

// EndTerm records that the counts of this node's leadership in term are complete.
func (r *Recorder) EndTerm(groupID uint32, term uint64, unixNano int64) {
	r.coverage.terms.ended.addTime(groupID, term, convertToUnixMs(unixNano))
}

// ReplaceTerm records that this node's leadership has started after the entries of term.
func (r *Recorder) ReplaceTerm(groupID uint32, term uint64, unixNano int64) {
	r.coverage.terms.replaced.addTime(groupID, term, convertToUnixMs(unixNano))
}
