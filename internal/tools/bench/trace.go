package bench

import (
	"encoding/csv"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
)

// traceInterval is the number of an in-share sender's appends for each one that is traced.
const traceInterval = 128

// appendTrace is the trace of an append that was passed to the SDK at callTime.
type appendTrace struct {
	client.AppendTrace
	callTime time.Duration
}

// getPhases divides the time from scheduled to end. t.Leader may be nil.
func (t *appendTrace) getPhases(scheduled, end time.Duration) report.Phases {
	l := t.Leader
	phases := report.Phases{t.callTime - scheduled, end - t.callTime - t.RoundTrip, t.RoundTrip - l.SumPhases()}
	for index, microseconds := range l.ListPhases() {
		phases[3+index] = time.Duration(microseconds) * time.Microsecond
	}
	return phases
}

// traceRecorder serializes the updates of Measurement.Phases, and the rows of Options.Traces.
type traceRecorder struct {
	mutex sync.Mutex
	rows  *csv.Writer // Nil without Options.Traces. It keeps its first error.
}

func newTraceRecorder(output io.Writer) *traceRecorder {
	r := new(traceRecorder)
	if output != nil {
		r.rows = csv.NewWriter(output)
		_ = r.rows.Write(slices.Concat([]string{"scheduled", "latency"}, report.PhaseNames[:],
			[]string{"group", "leader", "follower", "over_share", "tenant", "failure"}))
	}
	return r
}

func (r *traceRecorder) flush() error {
	if r.rows == nil {
		return nil
	}
	r.rows.Flush()
	return r.rows.Error()
}

// recordTrace records an operation that has a trace or a failure.
func (o *operation) recordTrace(end time.Duration, failure *fairlogv1.Failure) {
	g := o.sender.generator
	g.traces.mutex.Lock()
	defer g.traces.mutex.Unlock()
	var phases report.Phases
	var leader *fairlogv1.AppendTrace
	var description string
	if failure != nil {
		description = failure.Reason.String() + ": " + failure.Message
	} else if phases, leader = o.trace.getPhases(o.scheduled, end), o.trace.Leader; leader != nil && g.workload.IsLatencyScored(o.scheduled) {
		g.measurement.Phases.Record(end-o.scheduled, phases)
	}
	if g.traces.rows == nil {
		return
	}
	var row []string
	for _, duration := range append([]time.Duration{o.scheduled, end - o.scheduled}, phases[:]...) {
		row = append(row, strconv.FormatInt(duration.Microseconds(), 10))
	}
	for _, id := range []uint32{o.member.groupID, leader.GetLeaderNodeId(), leader.GetFollowerNodeId()} {
		row = append(row, strconv.FormatUint(uint64(id), 10))
	}
	_ = g.traces.rows.Write(append(row, strconv.FormatBool(leader.GetOverShare()), o.member.name, description))
}
