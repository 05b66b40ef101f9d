package usage

import (
	"math"
	"slices"
	"time"
)

const (
	// bucketStep divides every bucket's upper bound.
	bucketStep = 100 * time.Microsecond
	// bucketCount is 5 buckets up to 1 ms, 24 for each power of ten up to 10 s, and one without a bound.
	bucketCount = 5 + 4*24 + 1
)

// upperBounds has the inclusive bound of each bucket. History files depend on it.
var upperBounds = func() []time.Duration {
	bounds := []time.Duration{2 * bucketStep, 4 * bucketStep, 6 * bucketStep, 8 * bucketStep, 10 * bucketStep}
	factors := []float64{11, 12, 13, 14, 15, 16, 18, 20, 22, 25, 28, 30, 35, 40, 45, 50, 55, 60, 65, 70, 75, 80, 90, 100}
	for decade := range 4 {
		for _, factor := range factors {
			bounds = append(bounds, time.Duration(factor*math.Pow10(decade))*bucketStep)
		}
	}
	return append(bounds, math.MaxInt64)
}()

// bucketsByStep replaces the search for latencies up to 100 ms.
var bucketsByStep = func() (buckets [1001]uint8) {
	for stepCount := range buckets {
		bucket, _ := slices.BinarySearch(upperBounds, time.Duration(stepCount)*bucketStep)
		buckets[stepCount] = uint8(bucket)
	}
	return buckets
}()

func findBucket(latency time.Duration) int {
	if stepCount := uint64(latency+bucketStep-1) / uint64(bucketStep); stepCount < uint64(len(bucketsByStep)) {
		return int(bucketsByStep[stepCount])
	}
	bucket, _ := slices.BinarySearch(upperBounds, latency)
	return bucket
}

// histogram counts latencies by bucket.
type histogram [bucketCount]uint64

// compactHistogram is a histogram in an eighth of the memory, unless a bucket exceeds 255. The zero value is empty.
type compactHistogram struct {
	overflow *histogram // Nil, or what lowCounts lack.
	// lowCounts is last, so that the garbage collector does not scan it.
	lowCounts [bucketCount]uint8
}

func (h *compactHistogram) addCount(bucket int, count uint64) {
	if count += uint64(h.lowCounts[bucket]); count > math.MaxUint8 {
		if h.overflow == nil {
			h.overflow = new(histogram)
		}
		h.overflow[bucket], count = h.overflow[bucket]+count, 0
	}
	h.lowCounts[bucket] = uint8(count)
}

// addTo adds the counts of h to sum, and returns sum.
func (h *compactHistogram) addTo(sum *histogram) *histogram {
	for bucket, count := range h.lowCounts {
		if sum[bucket] += uint64(count); h.overflow != nil {
			sum[bucket] += h.overflow[bucket]
		}
	}
	return sum
}

// findQuantile returns the upper bound of the bucket that holds quantile, at most maxLatency, or 0 without samples.
func (h *histogram) findQuantile(quantile float64, maxLatency time.Duration) time.Duration {
	var totalCount, cumulativeCount uint64
	for _, count := range h {
		totalCount += count
	}
	for bucket, count := range h {
		if cumulativeCount += count; count > 0 && float64(cumulativeCount) >= quantile*float64(totalCount) {
			return min(upperBounds[bucket], maxLatency)
		}
	}
	return 0
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
