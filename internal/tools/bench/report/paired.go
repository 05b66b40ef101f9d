package report

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

// The constants of the paired limit. docs/benchmarking.md states it.
const (
	pairedRatio                            = 1.25
	pairedMargin              Milliseconds = 5
	maxLatePointsAdded                     = 0.5
	maxBusiestLatePointsAdded              = 1.0
	// maxAloneRatio bounds the periods alone by the reference period. Beyond it, the neighbors' backlog has raised the limits.
	maxAloneRatio = 1.5
	// goodputLatencyFraction is the part of the limit that the periods alone must stay under for the goodput to be checked.
	goodputLatencyFraction = 0.6
)

// PairedResult compares an in-share population's periods alone with those beside its neighbors.
type PairedResult struct {
	ReferenceP99 Milliseconds `json:"reference_p99_ms"`
	Pairs        []Pair       `json:"pairs"`
}

// Pair is one period alone and one beside the neighbors. A p99 is 0 if its period has no scored operation.
type Pair struct {
	AloneFromSeconds  float64      `json:"alone_from_seconds"`
	BesideFromSeconds float64      `json:"beside_from_seconds"`
	AloneP99          Milliseconds `json:"alone_p99_ms"`
	BesideP99         Milliseconds `json:"beside_p99_ms"`
}

// getLimit returns the highest BesideP99 that passes.
func (p Pair) getLimit(floor time.Duration) Milliseconds {
	return max(ToMilliseconds(floor), pairedRatio*p.AloneP99, p.AloneP99+pairedMargin)
}

// getLimitFraction is at most 1 for a pair that passes.
func (p Pair) getLimitFraction(floor time.Duration) float64 {
	if p.BesideP99.IsInfinite() {
		return math.Inf(1)
	}
	return float64(p.BesideP99 / p.getLimit(floor))
}

// mergeSeconds merges the latencies of the seconds in periods that no skip window touches.
func mergeSeconds(w *workload.Workload, getSecond func(time.Duration) *Histogram, periods ...workload.Window) *Histogram {
	merged := new(Histogram)
	for _, period := range periods {
		for from := period.From; from < period.To; from += time.Second {
			if w.Expect.Skip.GetOverlap(workload.Window{From: from, To: from + time.Second}) == 0 {
				merged.Merge(getSecond(from / time.Second))
			}
		}
	}
	return merged
}

func (p *PopulationMeasurement) getSecond(index time.Duration) *Histogram {
	return &p.Seconds[index].Latency
}

func (p *PopulationMeasurement) getBusiestTenantSecond(index time.Duration) *Histogram {
	return &p.BusiestTenantSeconds[index]
}

// scorePairs adds the results of each pair, and checks the paired limit.
func (r *Report) scorePairs(w *workload.Workload, m *Measurement) {
	if w.Pairs == nil {
		return
	}
	r.Neighbors = map[string][]float64{}
	var slowestAloneP99 Milliseconds
	for index, p := range w.Populations {
		measurement := m.Populations[index]
		if slices.Contains(w.Pairs.Neighbors, p.Name) {
			r.Neighbors[p.Name] = getPeriodGoodputs(w.Pairs, measurement)
		}
		if !p.InShare {
			continue
		}
		result := buildPairedResult(w, measurement)
		r.Populations[p.Name].Paired = result
		slowestAloneP99 = max(slowestAloneP99, result.getMedianAloneP99())
		if w.Expect.Paired != nil {
			r.checkPairedLatency(w, p.Name, measurement)
		}
	}
	if w.Expect.Paired != nil {
		r.addCheck(w.Pairs.Count >= workload.MinPairCount, "paired: the run has %d pairs, expected at least %d", w.Pairs.Count, workload.MinPairCount)
		r.checkNeighbors(w, slowestAloneP99)
	}
}

func getPeriodGoodputs(pairs *workload.Pairs, m *PopulationMeasurement) []float64 {
	var goodputs []float64
	for _, period := range pairs.Beside {
		var total Throughput
		for index := period.From / time.Second; index < period.To/time.Second; index++ {
			total.Add(m.Seconds[index].Goodput)
		}
		goodputs = append(goodputs, float64(total.Bytes)/1e6/pairs.Period.Seconds())
	}
	return goodputs
}

func buildPairedResult(w *workload.Workload, m *PopulationMeasurement) *PairedResult {
	getP99 := func(period workload.Window) Milliseconds {
		return mergeSeconds(w, m.getSecond, period).GetPercentile(99)
	}
	result := &PairedResult{ReferenceP99: getP99(w.Pairs.Reference)}
	for index, alone := range w.Pairs.Alone {
		beside := w.Pairs.Beside[index]
		result.Pairs = append(result.Pairs, Pair{
			AloneFromSeconds: alone.From.Seconds(), BesideFromSeconds: beside.From.Seconds(),
			AloneP99: getP99(alone), BesideP99: getP99(beside),
		})
	}
	return result
}

// findMedianPair returns the median pair by getKey. Of an even count, it is the higher of the middle two.
func (p *PairedResult) findMedianPair(getKey func(Pair) float64) Pair {
	sorted := slices.SortedStableFunc(slices.Values(p.Pairs), func(a, b Pair) int { return cmp.Compare(getKey(a), getKey(b)) })
	return sorted[len(sorted)/2]
}

func (p *PairedResult) getMedianAloneP99() Milliseconds {
	return p.findMedianPair(func(pair Pair) float64 { return float64(pair.AloneP99) }).AloneP99
}

func (r *Report) checkPairedLatency(w *workload.Workload, name string, m *PopulationMeasurement) {
	result, floor := r.Populations[name].Paired, w.Expect.Paired.P99
	if slices.ContainsFunc(result.Pairs, func(pair Pair) bool { return pair.AloneP99 == 0 || pair.BesideP99 == 0 }) {
		r.addCheck(false, "paired: %s has a period without an operation outside skip", name)
	}
	median := result.findMedianPair(func(pair Pair) float64 { return pair.getLimitFraction(floor) })
	r.addCheck(median.getLimitFraction(floor) <= 1, "paired: p99 of %s in the median pair is %v ms, and %v ms alone, expected at most %v ms",
		name, median.BesideP99, median.AloneP99, median.getLimit(floor))
	checkTail := func(subject string, getSecond func(time.Duration) *Histogram, maxPointsAdded float64) {
		alone := mergeSeconds(w, getSecond, w.Pairs.Alone...).GetPercentAbove(floor)
		beside := mergeSeconds(w, getSecond, w.Pairs.Beside...).GetPercentAbove(floor)
		r.addCheck(beside <= alone+maxPointsAdded, "paired: tail of %s over %v is %.2f%%, and %.2f%% alone, expected at most %.2f%%",
			subject, floor, beside, alone, alone+maxPointsAdded)
	}
	checkTail(name, m.getSecond, maxLatePointsAdded)
	checkTail("the busiest tenant of "+name, m.getBusiestTenantSecond, maxBusiestLatePointsAdded)
	r.addCheck(m.Outcomes.Refused == 0, "paired: refusals of %s are %d, expected 0", name, m.Outcomes.Refused)
	alone := result.getMedianAloneP99()
	r.addCheck(!alone.IsInfinite() && alone <= maxAloneRatio*result.ReferenceP99,
		"paired: validity: p99 of %s in the median period alone is %v ms, expected at most %v times the %v ms before the first neighbors",
		name, alone, maxAloneRatio, result.ReferenceP99)
}

func (r *Report) checkNeighbors(w *workload.Workload, aloneP99 Milliseconds) {
	total := workload.Goodput{IsBytes: true}
	for _, name := range w.Pairs.Neighbors {
		total.PerSecond += r.Populations[name].GoodputMBPerSecond * 1e6
		if w.GetPopulation(name).Class == workload.ClassBulk {
			lowest := slices.Min(r.Neighbors[name])
			r.addCheck(lowest > 0, "paired: progress of %s in its worst period is %.2f MB/s, expected above 0", name, lowest)
		}
	}
	limit := w.Expect.Paired
	if limit.MinGoodput == 0 && limit.GoodputRatio == nil {
		return
	}
	if threshold := goodputLatencyFraction * ToMilliseconds(limit.P99); aloneP99 >= threshold {
		r.addCheck(true, "paired: goodput is not checked, because the p99 alone is %v ms, not under %v ms", aloneP99, threshold)
		return
	}
	floor := workload.Goodput{PerSecond: float64(limit.MinGoodput), IsBytes: true}
	r.addCheck(total.PerSecond >= floor.PerSecond, "paired: goodput of the neighbors is %v, expected at least %v", total, floor)
	r.checkGoodputRatio(w, limit.GoodputRatio)
}

// writePairs writes one column for each pair.
func (r *Report) writePairs(text *bytes.Buffer) {
	var header string
	var rows []string
	for _, name := range r.PopulationNames {
		if result := r.Populations[name].Paired; result != nil {
			alone, beside := fmt.Sprintf("%s alone, p99 ms\t%v", name, result.ReferenceP99), name+" beside, p99 ms\t"
			header = "neighbors from\treference"
			for _, pair := range result.Pairs {
				header += fmt.Sprintf("\t%gs", pair.BesideFromSeconds)
				alone += fmt.Sprintf("\t%v", pair.AloneP99)
				beside += fmt.Sprintf("\t%v", pair.BesideP99)
			}
			rows = append(rows, alone, beside)
		}
		if goodputs := r.Neighbors[name]; goodputs != nil {
			row := name + ", MB/s\t"
			for _, goodput := range goodputs {
				row += fmt.Sprintf("\t%.1f", goodput)
			}
			rows = append(rows, row)
		}
	}
	if header != "" {
		writeColumns(text, append([]string{header}, rows...))
	}
}
