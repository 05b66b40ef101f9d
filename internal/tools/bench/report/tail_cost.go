package report

import (
	"time"

	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// cpuSample is the nodes' CPU time in some seconds, and the work that they did in them.
type cpuSample struct {
	cpuSeconds, writeCount, tailedCount float64
}

// setTailCost divides the nodes' CPU time between writes and tails. The seconds in which no tail is active give the
// cost of a write, and what the other seconds cost beyond their writes is the tails'. It needs seconds of both kinds.
func (r *Report) setTailCost(w *workload.Workload, m *Measurement) {
	cpuSeconds, nodeCounts := map[int]float64{}, map[int]int{}
	for _, node := range m.Nodes {
		for index := 1; index < len(node.Timeline); index++ {
			if previous, sample := node.Timeline[index-1], node.Timeline[index]; previous.Second == sample.Second-1 {
				cpuSeconds[sample.Second] += sample.CPUSeconds - previous.CPUSeconds
				nodeCounts[sample.Second]++
			}
		}
	}
	var untailed, tailed cpuSample
	var tailedAppendCount, tailedRecordCount uint64
	for index, p := range w.Populations {
		if p.Class == workload.ClassTail {
			tailedAppendCount += m.Populations[index].Goodput.Count
			tailedRecordCount += m.Populations[index].ReadRecordCount
		}
	}
	for second := range int(w.Duration / time.Second) {
		interval := workload.Window{From: time.Duration(second) * time.Second, To: time.Duration(second+1) * time.Second}
		if interval.From < w.Warmup || nodeCounts[second] != len(m.Nodes) {
			continue
		}
		total := &untailed
		var writeCount float64
		for index, p := range w.Populations {
			count := float64(m.Populations[index].Seconds[second].Goodput.Count)
			if p.IsWriter() {
				writeCount += count
			} else if p.Class == workload.ClassTail && p.Active.GetOverlap(interval) > 0 {
				total = &tailed
				total.tailedCount += count
			}
		}
		total.cpuSeconds += cpuSeconds[second]
		total.writeCount += writeCount
	}
	if untailed.writeCount > 0 && tailed.tailedCount > 0 {
		secondsPerWrite := untailed.cpuSeconds / untailed.writeCount
		recordCount := tailed.tailedCount * divideOrZero(float64(tailedRecordCount), float64(tailedAppendCount))
		r.NodeCPUMicrosecondsPerUntailedWrite = secondsPerWrite * 1e6
		r.NodeCPUMicrosecondsPerTailedRecord = divideOrZero((tailed.cpuSeconds-tailed.writeCount*secondsPerWrite)*1e6, recordCount)
	}
}
