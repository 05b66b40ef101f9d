package report

import (
	"math"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

func TestTailCostIsWhatItsSecondsCostBeyondTheirWrites(t *testing.T) {
	w, err := workload.Parse(`
duration: 10s
warmup: 2s
populations:
  - {name: payments, tenants: 1, rate: 1, record_bytes: 1, records_per_append: 2}
  - {name: projector, same_tenants_as: payments, class: tail, active: [{from: 0s, to: 6s}]}`, 1)
	if err != nil {
		t.Fatal(err)
	}
	m := NewMeasurement(w)
	payments, projector := m.Populations[0], m.Populations[1]
	projector.Goodput.Count, projector.ReadRecordCount = 1, 2
	var timeline []NodeSecond
	cpuSeconds := 0.0
	for second := range 10 {
		count := uint64(1000 * (second + 1))
		payments.Seconds[second].Goodput.Count = count
		cpuSeconds += float64(count) * 10e-6
		if second < 6 {
			projector.Seconds[second].Goodput.Count = count
			cpuSeconds += float64(2*count) * 3e-6
		}
		if second < 2 {
			cpuSeconds++
		}
		timeline = append(timeline, NodeSecond{Second: second, CPUSeconds: cpuSeconds})
	}
	m.Nodes = []Node{{Timeline: timeline}, {Timeline: slices.Delete(slices.Clone(timeline), 4, 5)}} // One sample is missing.
	r := Build(w, m)
	if write, record := r.NodeCPUMicrosecondsPerUntailedWrite, r.NodeCPUMicrosecondsPerTailedRecord; math.Abs(write-20)+math.Abs(record-6) > 1e-6 {
		t.Errorf("CPU per write and per tailed record = %v and %v µs, expected 20 and 6", write, record)
	}
}
