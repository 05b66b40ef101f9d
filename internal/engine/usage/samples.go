package usage

import (
	"time"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// sample is a stored point append that is not counted yet. A tenant's Counts are rarely in the processor's cache,
// so samples are applied in batches, whose cache misses overlap.
type sample struct {
	counts    *Counts
	latency   time.Duration
	cost      uint32
	isInShare bool
}

// applySamples must precede any read of point counts.
func (r *Recorder) applySamples() {
	samples := r.samples[:r.sampleCount]
	r.sampleCount = 0
	for _, s := range samples {
		cpucache.PrefetchValue(&s.counts.pointBytes)
		cpucache.PrefetchValue(&s.counts.latency.lowCounts[findBucket(s.latency)])
	}
	for _, s := range samples {
		r.applySample(s)
	}
}

func (r *Recorder) applySample(s sample) {
	counts, bucket := s.counts, findBucket(s.latency)
	counts.pointCount++
	counts.pointBytes += uint64(s.cost)
	counts.peakPointRate = computePeriodRate(counts.pointBytes)
	counts.maxLatency = max(counts.maxLatency, s.latency)
	counts.latency.addCount(bucket, 1)
	band := &r.inShare
	if !s.isInShare {
		band = &r.overShare
		counts.overShareCount++
	}
	if s.latency > r.latencyTarget {
		band.lateCount++
		counts.lateCount++
		if s.isInShare {
			counts.lateInShareCount++
		}
	}
	band.buckets[bucket]++
	band.sumSeconds += float64(s.latency) * (1 / float64(time.Second))
	r.storedCount++
	r.pointBytes += uint64(s.cost)
}
