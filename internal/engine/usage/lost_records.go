package usage

import (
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

// nodeEvents reveals a leader whose files are lost. Its groups then have gaps that are no evidence of an outage.
type nodeEvents struct{ leading, recording nodeIntervals }

func (e *nodeEvents) addRecord(record *fairlogv1.UsageCoverage) {
	for _, i := range record.GetLeadingNodes() {
		e.leading.addInterval(i.NodeId, interval{i.StartTimeMs, i.EndTimeMs})
	}
	for _, i := range record.GetRecordingNodes() {
		e.recording.addInterval(i.NodeId, interval{i.StartTimeMs, i.EndTimeMs})
	}
}

func buildNodeRecords(intervals nodeIntervals) (records []*fairlogv1.UsageCoverage_NodeInterval) {
	for _, nodeID := range slices.Sorted(maps.Keys(intervals)) {
		for _, i := range intervals[nodeID] {
			records = append(records, &fairlogv1.UsageCoverage_NodeInterval{NodeId: nodeID, StartTimeMs: i.start, EndTimeMs: i.end})
		}
	}
	return records
}

// listLostIntervals returns the sorted times in which a node has led, and of which it has no record. On the clock of
// another node, its leadership can begin in an earlier period.
func (e *nodeEvents) listLostIntervals() []interval {
	var lost groupIntervals
	toleranceMs := clock.Tolerance.Milliseconds()
	for nodeID, leading := range e.leading {
		var accounted nodeIntervals
		for _, i := range e.recording[nodeID] {
			accounted.addInterval(nodeID, interval{i.start - periodMs, i.end + maxCrashLossMs})
		}
		for _, i := range leading {
			for _, gap := range subtractIntervals(i, accounted[nodeID]) {
				lost.addInterval(0, interval{gap.start - toleranceMs, gap.end + toleranceMs})
			}
		}
	}
	return lost[0]
}

func getPeriodInterval(startUnixNano int64) interval {
	return interval{convertToUnixMs(startUnixNano), convertToUnixMs(startUnixNano) + periodMs}
}

// RecordLeader records that a replica of this node sees nodeID lead its group in the current period.
func (r *Recorder) RecordLeader(nodeID uint32) {
	if r.period.StartUnixNano == 0 {
		return
	}
	if len(r.coverage.nodes.leading[nodeID]) == 0 {
		r.coverage.nodes.leading.addInterval(nodeID, getPeriodInterval(r.period.StartUnixNano))
	}
	if !r.hasRecordedLeader && r.OnPeriod != nil { // Without a stored period, a crash in the first would equal a loss of files.
		r.hasRecordedLeader = true
		first := Period{StartUnixNano: r.period.StartUnixNano}
		first.Coverage.nodes.leading.addInterval(nodeID, getPeriodInterval(first.StartUnixNano))
		r.OnPeriod(first)
	}
}

// AddPeriod adds the coverage of period, which nodeID has measured.
func (c *Coverage) AddPeriod(nodeID uint32, period Period) {
	c.AddRecord(period.Coverage.BuildRecord())
	if len(period.Coverage.nodes.leading) > 0 { // A leader sees itself.
		c.nodes.recording.addInterval(nodeID, getPeriodInterval(period.StartUnixNano))
	}
}
