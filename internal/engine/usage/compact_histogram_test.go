package usage

import (
	"math/rand/v2"
	"testing"
)

func TestCompactHistogramKeepsCountsBeyondOneByte(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var compact compactHistogram
	var expected histogram
	for step := range 20_000 {
		bucket, count := random.IntN(bucketCount), uint64(1)<<random.IntN(1+step/1000)
		compact.addCount(bucket, count)
		if expected[bucket] += count; *compact.addTo(new(histogram)) != expected {
			t.Fatalf("counts at step %d = %v, expected %v", step, compact.addTo(new(histogram)), expected)
		}
	}
}
