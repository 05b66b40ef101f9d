package report

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

const (
	histogramUnit  = 8 * time.Microsecond
	subBucketBits  = 7  // Above 128 units, a bucket is at most 0.8% wide.
	maxUnitBits    = 29 // About 71 minutes.
	infiniteBucket = (maxUnitBits - subBucketBits + 1) << subBucketBits
)

// Infinite is the latency of an operation that ended refused, unknown or unsent.
const Infinite = time.Duration(math.MaxInt64)

// Histogram counts latencies in log-linear buckets. Unlike HdrHistogram it has no pointers, has an
// infinite bucket, and permits concurrent calls of Record and the getters.
type Histogram struct {
	counts [infiniteBucket + 1]uint32
}

// NewResidentHistogram returns an empty Histogram that records the usual latencies without a page fault. Those of
// thousands of tenants would otherwise coincide at the end of the warmup, and be measured as the cluster's latency.
func NewResidentHistogram() *Histogram {
	h := new(Histogram)
	atomic.StoreUint32(&h.counts[0], 0)
	atomic.StoreUint32(&h.counts[getBucket(50*time.Millisecond)], 0) // Less than a page later.
	return h
}

func getBucket(latency time.Duration) int {
	units := uint64(max(0, latency) / histogramUnit)
	if units >= 1<<maxUnitBits {
		return infiniteBucket
	}
	shift := max(0, bits.Len64(units)-subBucketBits-1)
	return shift<<subBucketBits + int(units>>shift)
}

func getUpperBound(bucket int) Milliseconds {
	if bucket == infiniteBucket {
		return InfiniteMilliseconds
	}
	shift := max(0, bucket>>subBucketBits-1)
	return ToMilliseconds(time.Duration(bucket-shift<<subBucketBits+1) << shift * histogramUnit)
}

// Record counts one latency.
func (h *Histogram) Record(latency time.Duration) {
	atomic.AddUint32(&h.counts[getBucket(latency)], 1)
}

// PrefetchBucket starts loading the counter that Record(latency) changes.
func (h *Histogram) PrefetchBucket(latency time.Duration) {
	cpucache.PrefetchValue(&h.counts[getBucket(latency)])
}

// Merge adds the counts of other. Neither histogram may be in concurrent use.
func (h *Histogram) Merge(other *Histogram) {
	for bucket, count := range &other.counts {
		h.counts[bucket] += count
	}
}

// GetCount returns the number of latencies, infinite ones included.
func (h *Histogram) GetCount() uint64 {
	var total uint64
	for bucket := range h.counts {
		total += uint64(atomic.LoadUint32(&h.counts[bucket]))
	}
	return total
}

// GetInfiniteCount returns the number of infinite latencies.
func (h *Histogram) GetInfiniteCount() uint64 {
	return uint64(atomic.LoadUint32(&h.counts[infiniteBucket]))
}

// GetPercentAbove returns the percentage of the latencies that may exceed limit, or 0 for an empty histogram.
func (h *Histogram) GetPercentAbove(limit time.Duration) float64 {
	var count uint64
	for bucket := getBucket(limit); bucket < len(h.counts); bucket++ {
		count += uint64(atomic.LoadUint32(&h.counts[bucket]))
	}
	return divideOrZero(100*float64(count), float64(h.GetCount()))
}

// GetPercentile returns the upper bound of the bucket that holds the nearest-rank percentile, so it
// never understates a latency. It returns 0 for an empty histogram.
func (h *Histogram) GetPercentile(percentile float64) Milliseconds {
	rank := (h.GetCount()*uint64(math.Round(percentile*1000)) + 99_999) / 100_000
	var total uint64
	for bucket := 0; rank > 0 && bucket < len(h.counts); bucket++ {
		if total += uint64(atomic.LoadUint32(&h.counts[bucket])); total >= rank {
			return getUpperBound(bucket)
		}
	}
	return 0
}

// MarshalJSON encodes the nonzero counts by bucket index.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	counts := map[int]uint32{}
	for bucket, count := range &h.counts {
		if count > 0 {
			counts[bucket] = count
		}
	}
	return json.Marshal(counts)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var counts map[uint]uint32
	if err := json.Unmarshal(data, &counts); err != nil {
		return err
	}
	for bucket, count := range counts {
		if bucket > infiniteBucket {
			return fmt.Errorf("histogram bucket is %d, expected at most %d", bucket, infiniteBucket)
		}
		h.counts[bucket] = count
	}
	return nil
}

// Milliseconds is a latency. Its JSON form is null if it is infinite.
type Milliseconds float64

// InfiniteMilliseconds is the duration of something that failed or did not end.
var InfiniteMilliseconds = Milliseconds(math.Inf(1))

// ToMilliseconds converts a duration.
func ToMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

// IsInfinite reports whether m is the latency of a failed operation.
func (m Milliseconds) IsInfinite() bool { return math.IsInf(float64(m), 1) }

func (m Milliseconds) String() string {
	if m.IsInfinite() {
		return "inf"
	}
	return fmt.Sprintf("%.1f", float64(m))
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m.IsInfinite() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Milliseconds) UnmarshalJSON(data []byte) error {
	*m = InfiniteMilliseconds // Decoding null leaves it unchanged.
	return json.Unmarshal(data, (*float64)(m))
}
