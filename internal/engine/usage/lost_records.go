package usage

import (
	"cmp"
	"maps"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/clock"
)

// maxCrashLossMs is how long after its last stored period others can see a node lead that then crashes: in the period of the
// crash, and until their election timeout in the next one.
const maxCrashLossMs = 2 * periodMs

const periodMs = int64(PeriodDuration / 1e6)

// nodeIntervals has intervals by node ID.
type nodeIntervals = groupIntervals

// observedTerm spans observations of one term's leader that are at most a period apart.
type observedTerm struct {
	interval
	term   uint64
	nodeID uint32
}

// nodeEvents reveals a leader whose files are lost. Its groups then have gaps that are no evidence of an outage.
type nodeEvents struct {
	observed  map[uint32][]observedTerm // By group ID.
	recording nodeIntervals
}

func (e *nodeEvents) addTerm(groupID uint32, added observedTerm) {
	if e.observed == nil {
		e.observed = map[uint32][]observedTerm{}
	}
	terms := e.observed[groupID]
	for index, t := range slices.Backward(terms) {
		if t.term == added.term && t.nodeID == added.nodeID && added.start <= t.end+periodMs && t.start <= added.end+periodMs {
			terms[index].interval = interval{min(t.start, added.start), max(t.end, added.end)}
			return
		}
	}
	e.observed[groupID] = append(terms, added)
}

func (e *nodeEvents) addRecord(record *fairlogv1.UsageCoverage) {
	for _, t := range record.GetObservedTerms() {
		e.addTerm(t.GroupId, observedTerm{interval{t.Leader.GetStartTimeMs(), t.Leader.GetEndTimeMs()}, t.Term, t.Leader.GetNodeId()})
	}
	for _, i := range record.GetRecordingNodes() {
		e.recording.addInterval(i.NodeId, interval{i.StartTimeMs, i.EndTimeMs})
	}
}

func encodeNodeInterval(nodeID uint32, i interval) *fairlogv1.UsageCoverage_NodeInterval {
	return &fairlogv1.UsageCoverage_NodeInterval{NodeId: nodeID, StartTimeMs: i.start, EndTimeMs: i.end}
}

func (e *nodeEvents) fillRecord(record *fairlogv1.UsageCoverage) {
	for _, groupID := range slices.Sorted(maps.Keys(e.observed)) {
		for _, t := range e.observed[groupID] {
			record.ObservedTerms = append(record.ObservedTerms,
				&fairlogv1.UsageCoverage_ObservedTerm{GroupId: groupID, Term: t.term, Leader: encodeNodeInterval(t.nodeID, t.interval)})
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(e.recording)) {
		for _, i := range e.recording[nodeID] {
			record.RecordingNodes = append(record.RecordingNodes, encodeNodeInterval(nodeID, i))
		}
	}
}

// listLostIntervals returns the sorted times in which a node has led a group, and of which it has no record. On the clock of
// another node, its leadership can begin in an earlier period.
func (e *nodeEvents) listLostIntervals(groupID uint32) []interval {
	var lost groupIntervals
	terms := slices.SortedFunc(slices.Values(e.observed[groupID]), func(a, b observedTerm) int {
		return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.start, b.start))
	})
	for index, t := range terms {
		var accounted nodeIntervals
		for _, i := range e.recording[t.nodeID] {
			accounted.addInterval(t.nodeID, interval{i.start - periodMs, i.end + maxCrashLossMs})
		}
		isLostAt := func(timeMs int64) bool {
			return len(subtractIntervals(interval{timeMs, timeMs + 1}, accounted[t.nodeID])) > 0
		}
		// It has also led while its observers were down. If it has records at both ends of that time, it was paused too.
		if previous := terms[max(index-1, 0)]; previous.term == t.term && (isLostAt(previous.end-1) || isLostAt(t.start)) {
			t.start = min(t.start, previous.end)
		}
		for _, gap := range subtractIntervals(t.interval, accounted[t.nodeID]) {
			lost.addInterval(groupID, gap)
		}
	}
	return lost[groupID]
}

// listOutages returns the parts of a group's gap in which no leader has lost its records. A short remainder beside such a
// leader is no evidence either, because its bounds are from the clocks of different nodes.
func listOutages(gap interval, lost []interval) []interval {
	return slices.DeleteFunc(subtractIntervals(gap, lost), func(remainder interval) bool {
		return remainder != gap && remainder.end-remainder.start <= clock.Tolerance.Milliseconds()
	})
}

// hasUnrecordedLeaderBefore reports whether a node has led a group before timeMs, and has no record of that.
func (e *nodeEvents) hasUnrecordedLeaderBefore(groupID uint32, timeMs int64) bool {
	return slices.ContainsFunc(e.observed[groupID], func(t observedTerm) bool {
		return len(subtractIntervals(interval{t.start, min(t.end, timeMs)}, e.recording[t.nodeID])) > 0
	})
}

// RecordLeader records that this node's replica of a group sees nodeID lead it in term.
func (r *Recorder) RecordLeader(groupID, nodeID uint32, term uint64, unixNano int64) {
	if r.period.StartUnixNano == 0 {
		return
	}
	nowMs := convertToUnixMs(unixNano)
	observed := observedTerm{interval{nowMs, nowMs + 1}, term, nodeID}
	r.coverage.nodes.addTerm(groupID, observed)
	if !r.hasRecordedLeader && r.OnPeriod != nil { // Without a stored period, a crash in the first would equal a loss of files.
		r.hasRecordedLeader = true
		first := Period{StartUnixNano: r.period.StartUnixNano}
		first.Coverage.nodes.addTerm(groupID, observed)
		r.OnPeriod(first)
	}
}

// takeObservedTerms returns the terms that were observed from startMs on. The next period continues each group's last
// one, so that any of its files shows how long that leader has led.
func (e *nodeEvents) takeObservedTerms(startMs int64) (taken, continued nodeEvents) {
	for groupID, terms := range e.observed {
		for index, t := range terms {
			if t.end <= startMs {
				continue
			}
			if taken.addTerm(groupID, t); index == len(terms)-1 {
				continued.addTerm(groupID, t)
			}
		}
	}
	return taken, continued
}

// AddPeriod adds the coverage of period, which nodeID has measured.
func (c *Coverage) AddPeriod(nodeID uint32, period Period) {
	c.AddRecord(period.Coverage.BuildRecord())
	if startMs := convertToUnixMs(period.StartUnixNano); len(period.Coverage.nodes.observed) > 0 { // A leader sees itself.
		c.nodes.recording.addInterval(nodeID, interval{startMs, startMs + periodMs})
	}
}
