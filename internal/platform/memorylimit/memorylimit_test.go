package memorylimit

import (
	"slices"
	"testing"
)

func TestPartsFitTheLimitAndNeverShrinkWithMoreMemory(t *testing.T) {
	previous := make([]int, 6)
	for totalBytes := MinBytes; totalBytes < 1<<40; totalBytes += totalBytes / 3 {
		p := NewPlan(totalBytes)
		parts := []int{p.ConnectionBytes, p.CallBytes, p.RequestBytes, p.ReplicationBytes, p.CacheBytes, p.KeyIndexBytes}
		sum := 0
		for index, part := range parts {
			if sum += part; part < previous[index] {
				t.Errorf("part %d of %+v is below %d, its size at a lower limit", index, p, previous[index])
			}
		}
		if sum >= totalBytes/8*7 || slices.Min(parts) < 16<<20 {
			t.Errorf("plan = %+v, expected parts of at least 16 MiB whose sum is below the runtime's limit", p)
		}
		previous = parts
	}
}

func TestAvailableMemoryIsFound(t *testing.T) {
	if actual, err := FindAvailableBytes(); err != nil || actual < MinBytes {
		t.Errorf("FindAvailableBytes() = %d, %v, expected at least %d", actual, err, MinBytes)
	}
}

func TestAvailableMemoryBelowTheMinimumIsRefused(t *testing.T) {
	for availableBytes, isValid := range map[uint64]bool{128 << 20: false, MinBytes: true} {
		if err := checkAvailableBytes(availableBytes); (err == nil) != isValid {
			t.Errorf("checkAvailableBytes(%d) = %v, expected isValid=%t", availableBytes, err, isValid)
		}
	}
}
