package leader

import (
	"math"
	"math/bits"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// statisticsPeriod is the span of each half of a latencyWindow.
const statisticsPeriod = 10 * time.Second

// throttledLatency is the latency above which an over-share append marks its tenant as throttled.
const throttledLatency = 100 * time.Millisecond

// latencyWindow counts the latencies of the last one to two periods, in 4 buckets for each power of
// two from 64 µs to 4 s. It takes 520 bytes, so each tenant can have one.
type latencyWindow struct {
	counts [2][64]uint32
	period time.Duration // Number of the period that counts[0] is for.
}

func (w *latencyWindow) rotate(now time.Duration) {
	period := now / statisticsPeriod
	if period == w.period+1 {
		w.counts = [2][64]uint32{1: w.counts[0]}
	} else if period != w.period {
		w.counts = [2][64]uint32{}
	}
	w.period = period
}

func (w *latencyWindow) record(now, latency time.Duration) {
	w.rotate(now)
	microseconds := uint64(max(latency.Microseconds(), 64))
	exponent := bits.Len64(microseconds) - 1
	w.counts[0][min(4*(exponent-6)+int(microseconds>>(exponent-2)&3), 63)]++
}

// getQuantileMilliseconds returns the upper bound of the bucket that holds quantile, or 0 without samples.
func (w *latencyWindow) getQuantileMilliseconds(now time.Duration, quantile float64) float64 {
	w.rotate(now)
	var total, seen float64
	for bucket := range w.counts[0] {
		total += float64(w.counts[0][bucket]) + float64(w.counts[1][bucket])
	}
	for bucket := range w.counts[0] {
		if seen += float64(w.counts[0][bucket]) + float64(w.counts[1][bucket]); seen > 0 && seen >= quantile*total {
			return math.Ldexp(float64(5+bucket%4), bucket/4+4) / 1000
		}
	}
	return 0
}

// refusalCounts counts failed appends by reason. The zero value is ready to use.
type refusalCounts map[fairlogv1.Reason]uint64

func (c *refusalCounts) add(reason fairlogv1.Reason) {
	if *c == nil {
		*c = refusalCounts{}
	}
	(*c)[reason]++
}

func (c *refusalCounts) describe() map[string]uint64 {
	byName := map[string]uint64{}
	for reason, count := range *c {
		byName[reason.String()] = count
	}
	return byName
}

// statistics holds a node's measurements.
type statistics struct {
	storedCount, pointBytes, bulkBytes, electionCount uint64
	inShareLatency                                    latencyWindow
	refusals                                          refusalCounts
}

// usage holds a leader's measurements of one tenant. Unlike groupstate.Log.GetPointRate, its rates do not depend on any wall clock.
type usage struct {
	pointRate, bulkRate admission.Rate
	latency             latencyWindow
	refusals            refusalCounts
	throttledAt         time.Duration // 0 if never.
}

// countRefusal counts a failed append of t, which may be nil.
func (s *Set) countRefusal(t *tenant, reason fairlogv1.Reason) {
	s.statistics.refusals.add(reason)
	if t != nil {
		t.usage.refusals.add(reason)
	}
}

func (t *tenant) recordStored(op *operation, now time.Duration) {
	statistics, cost, latency := &t.set.statistics, op.item.Cost, now-op.arrivedAt
	statistics.storedCount++
	if op.upload != nil {
		statistics.bulkBytes += uint64(cost)
		t.usage.bulkRate.Add(now, cost)
		return
	}
	statistics.pointBytes += uint64(cost)
	t.usage.pointRate.Add(now, cost)
	t.usage.latency.record(now, latency)
	if op.item.GetBand() == admission.InShare {
		statistics.inShareLatency.record(now, latency)
		t.term.pointRate.Add(now, cost)
	} else if latency > throttledLatency {
		t.usage.throttledAt = now
	}
}
