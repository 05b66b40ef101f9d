package gctuner

import (
	"testing"
	"time"
)

func TestBudgetFollowsAllocationRate(t *testing.T) {
	for bytesPerSecond, expectedBytes := range map[float64]uint64{1e3: 100e6, 200e6 / targetInterval.Seconds(): 200e6, 5e9: 400e6} {
		now := time.Now()
		current := budget{minBytes: 100e6, maxBytes: 400e6}.computeNext(now)
		for range 40 {
			now = now.Add(time.Duration(float64(current.sizeBytes) / bytesPerSecond * float64(time.Second)))
			current = current.computeNext(now)
		}
		if current.sizeBytes < expectedBytes*99/100 || current.sizeBytes > expectedBytes {
			t.Errorf("bytesPerSecond=%g: the budget is %d bytes, expected %d", bytesPerSecond, current.sizeBytes, expectedBytes)
		}
	}
}
