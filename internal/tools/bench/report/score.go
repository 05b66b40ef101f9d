package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// Build scores m. The report of one shard of several embeds m and leaves the expect keys to Merge.
func Build(w *workload.Workload, m *Measurement) *Report {
	scoredSeconds := (w.Duration - w.Warmup).Seconds()
	r := &Report{
		Failures:        append([]string{}, m.Failures...),
		Name:            w.Name,
		Scale:           w.Scale,
		StartTime:       m.StartTime,
		DurationSeconds: w.Duration.Seconds(),
		WarmupSeconds:   w.Warmup.Seconds(),
		Setup:           m.Setup,
		GeneratorLagP50: m.GeneratorLag.GetPercentile(50),
		GeneratorLagP99: m.GeneratorLag.GetPercentile(99),
		GeneratorCores:  m.GeneratorCPUSeconds / scoredSeconds,
		Phases:          m.Phases.computeRows(),
		MaxOutage:       m.MaxOutage,
		Checks:          []Check{},
		Verification:    m.Verification,
		Populations:     map[string]*Population{},
		Nodes:           append([]Node{}, m.Nodes...),
		Faults:          append([]Fault{}, m.Faults...),
		StealPercents:   m.StealPercents,
		IssuedDiskUsage: m.IssuedDiskUsage,
		DeviceUsage:     m.DeviceUsage,
	}
	var written Throughput
	var readCount, readRecordCount uint64
	for index, p := range w.Populations {
		r.PopulationNames = append(r.PopulationNames, p.Name)
		r.Populations[p.Name] = buildPopulation(w, p, m.Populations[index])
		readRecordCount += m.Populations[index].ReadRecordCount
		if p.IsWriter() {
			written.Add(m.Populations[index].Goodput)
		} else if p.Class == workload.ClassRead {
			readCount += m.Populations[index].Goodput.Count
		}
	}
	var cpuSeconds float64
	for _, node := range m.Nodes {
		cpuSeconds += node.ScoredCPUSeconds
	}
	r.NodeCores = cpuSeconds / scoredSeconds
	if m.ShardCount > 1 {
		r.Measurement = m
	} else {
		r.NodeCPUMicrosecondsPerWrite = divideOrZero(cpuSeconds*1e6, float64(written.Count))
		if written.Count == 0 {
			r.NodeCPUMicrosecondsPerRead = divideOrZero(cpuSeconds*1e6, float64(readCount))
		}
		r.setTailCost(w, m)
		r.setDiskRatios(written.Bytes, readRecordCount)
		r.checkCoverage()
		r.checkLatencies(w)
		r.checkGoodput(w, m)
		r.scorePairs(w, m)
		r.checkCatchUps(w)
		r.checkRefills(w)
		r.checkMemory(w)
		r.checkMemoryGrowth(w.Expect.MemoryGrowth)
		r.checkLeaderChanges(w.Expect.MinLeaderChanges)
	}
	r.Passed = len(r.Failures) == 0
	return r
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func buildPopulation(w *workload.Workload, p *workload.Population, m *PopulationMeasurement) *Population {
	activeSeconds := p.Active.GetOverlap(w.GetScoredWindow()).Seconds()
	result := &Population{
		InShare:            p.InShare,
		WorstTenantP99:     max(m.WorstTenantP99, m.SmallTenants.GetPercentile(99)),
		Outcomes:           m.Outcomes,
		ReadRecordCount:    m.ReadRecordCount,
		CatchUps:           m.CatchUps,
		GoodputPerSecond:   divideOrZero(float64(m.Goodput.Count), activeSeconds),
		GoodputMBPerSecond: divideOrZero(float64(m.Goodput.Bytes)/1e6, activeSeconds),
	}
	result.QuietHalfP99, result.QuietHalfFailedCount = m.QuietHalf.GetPercentile(99), m.QuietHalf.GetInfiniteCount()
	total := new(Histogram)
	for index := range m.Windows {
		total.Merge(&m.Windows[index])
		result.WindowP99 = append(result.WindowP99, m.Windows[index].GetPercentile(99))
	}
	result.P50, result.P99, result.P999 = total.GetPercentile(50), total.GetPercentile(99), total.GetPercentile(99.9)
	result.WorstWindowP99 = slices.Max(result.WindowP99)
	for index := range m.Seconds {
		second := &m.Seconds[index]
		interval := workload.Window{From: time.Duration(index) * time.Second, To: time.Duration(index+1) * time.Second}
		if w.IsLatencyScored(interval.From) && w.Expect.Skip.GetOverlap(interval) == 0 {
			result.WorstSecondP99 = max(result.WorstSecondP99, second.Latency.GetPercentile(99))
		}
		lengthSeconds := min(1, w.Duration.Seconds()-float64(index))
		result.Timeline = append(result.Timeline, Second{
			Second:             index,
			Scheduled:          second.Latency.GetCount(),
			Failed:             second.Latency.GetInfiniteCount(),
			P50:                second.Latency.GetPercentile(50),
			P99:                second.Latency.GetPercentile(99),
			GoodputPerSecond:   float64(second.Goodput.Count) / lengthSeconds,
			GoodputMBPerSecond: float64(second.Goodput.Bytes) / 1e6 / lengthSeconds,
		})
	}
	return result
}

func (r *Report) addCheck(passed bool, format string, arguments ...any) {
	description := fmt.Sprintf(format, arguments...)
	r.Checks = append(r.Checks, Check{Passed: passed, Description: description})
	if !passed {
		r.Failures = append(r.Failures, description)
	}
}

// checkCoverage fails a run whose checks had nothing to examine. Only an empty histogram has a percentile of 0.
func (r *Report) checkCoverage() {
	hasScoredOperation := false
	for _, name := range r.PopulationNames {
		p := r.Populations[name]
		hasScoredOperation = hasScoredOperation || p.P50 > 0
		if p.InShare && p.P50 == 0 {
			r.addCheck(false, "population %s is in_share, but has no operation outside the warmup and skip", name)
		}
	}
	if !hasScoredOperation {
		r.addCheck(false, "the run scored no operation outside the warmup and skip")
	}
	if r.Verification.ReadBackCount+r.Verification.ObservedCount == 0 {
		r.addCheck(false, "the run compared no payload with what was sent")
	}
}

func (r *Report) checkCatchUps(w *workload.Workload) {
	limit := w.Expect.MaxCatchUp
	if limit == nil {
		return
	}
	for _, p := range w.Populations {
		for index, catchUp := range r.Populations[p.Name].CatchUps {
			r.addCheck(catchUp <= ToMilliseconds(*limit), "max_catch_up of %s (from %v) is %v ms, expected at most %v",
				p.Name, p.Active[index].From, catchUp, *limit)
		}
	}
}

func (r *Report) checkRefills(w *workload.Workload) {
	limit := w.Expect.MaxRefill
	if limit == nil {
		return
	}
	restarts := slices.DeleteFunc(slices.Clone(r.Faults), func(fault Fault) bool { return fault.Refill == 0 })
	if len(restarts) == 0 {
		r.addCheck(false, "max_refill is not known: the bench restarted no node during the load")
	}
	for _, fault := range restarts {
		r.addCheck(fault.Refill <= ToMilliseconds(*limit), "max_refill after %s is %v ms, expected at most %v",
			fault.Description, fault.Refill, *limit)
	}
}

func (r *Report) checkLatencies(w *workload.Workload) {
	checkLimit := func(subject string, actual Milliseconds, limit *time.Duration) {
		if limit != nil {
			r.addCheck(actual < ToMilliseconds(*limit), "%s is %v ms, expected under %v", subject, actual, *limit)
		}
	}
	for _, name := range r.PopulationNames {
		if p := r.Populations[name]; p.InShare {
			checkLimit("p50 of "+name, p.P50, w.Expect.P50)
			checkLimit("p99 of "+name, p.P99, w.Expect.P99)
			checkLimit("p999 of "+name, p.P999, w.Expect.P999)
			checkLimit("worst_tenant_p99 of "+name, p.WorstTenantP99, w.Expect.WorstTenantP99)
			checkLimit("worst_second_p99 of "+name, p.WorstSecondP99, w.Expect.WorstSecondP99)
			windowStart := w.Warmup + time.Duration(slices.Index(p.WindowP99, p.WorstWindowP99))*WindowDuration
			checkLimit(fmt.Sprintf("worst_window_p99 of %s (from %v)", name, windowStart), p.WorstWindowP99, w.Expect.WorstWindowP99)
		}
	}
	if limit := w.Expect.MaxOutage; limit != nil {
		r.addCheck(r.MaxOutage.Duration <= ToMilliseconds(*limit), "max_outage is %v, expected at most %v", r.MaxOutage, *limit)
	}
}

func (o Outage) String() string {
	if o.Duration == 0 {
		return "0 ms"
	}
	return fmt.Sprintf("%.0f ms (group %d, from %.1fs)", float64(o.Duration), o.GroupID, o.FromSeconds)
}

func (r *Report) checkGoodput(w *workload.Workload, m *Measurement) {
	for _, name := range r.PopulationNames {
		floor, ok := w.Expect.MinGoodput[name]
		if !ok {
			continue
		}
		actual := workload.Goodput{PerSecond: r.Populations[name].GoodputPerSecond, IsBytes: floor.IsBytes}
		if floor.IsBytes {
			actual.PerSecond = r.Populations[name].GoodputMBPerSecond * 1e6
		}
		r.addCheck(actual.PerSecond >= floor.PerSecond, "min_goodput of %s is %v, expected at least %v", name, actual, floor)
	}
	r.checkGoodputRatio(w, w.Expect.GoodputRatio)
	if expected := w.Expect.Recovery; expected != nil {
		p := m.Populations[slices.Index(r.PopulationNames, expected.Population)]
		before := float64(p.RecoveryBefore.Count) / (expected.Before.To - expected.Before.From).Seconds()
		after := float64(p.RecoveryAfter.Count) / (expected.After.To - expected.After.From).Seconds()
		r.addCheck(before > 0 && after/before >= expected.MinRatio,
			"recovery of %s is %.3f (%.0f/s before, %.0f/s after), expected at least %v",
			expected.Population, after/before, before, after, expected.MinRatio)
	}
}

// checkGoodputRatio does nothing if expected is nil. A division by zero gives NaN or infinity, which fails.
func (r *Report) checkGoodputRatio(w *workload.Workload, expected *workload.GoodputRatio) {
	if expected == nil {
		return
	}
	getTenantGoodput := func(name string) float64 {
		return r.Populations[name].GoodputMBPerSecond / float64(w.GetPopulation(name).Tenants)
	}
	ratio, maximum := getTenantGoodput(expected.Of)/getTenantGoodput(expected.To), cmp.Or(expected.Max, math.Inf(1))
	r.addCheck(ratio >= expected.Min && ratio <= maximum && !math.IsInf(ratio, 1),
		"goodput_ratio of %s to %s is %.3f, expected %v to %v", expected.Of, expected.To, ratio, expected.Min, maximum)
}

func (r *Report) checkMemory(w *workload.Workload) {
	if w.Expect.MaxNodeRSS == nil {
		return
	}
	limit := uint64(*w.Expect.MaxNodeRSS)
	var largest Node
	for _, node := range r.Nodes {
		if node.PeakRSSBytes == 0 {
			r.addCheck(false, "max_node_rss is not known: node %d never reported its memory", node.ID)
		} else if node.PeakRSSBytes > largest.PeakRSSBytes {
			largest = node
		}
	}
	r.addCheck(largest.PeakRSSBytes < limit, "max_node_rss is %s (node %d), expected under %s",
		humanize.IBytes(largest.PeakRSSBytes), largest.ID, humanize.IBytes(limit))
}
