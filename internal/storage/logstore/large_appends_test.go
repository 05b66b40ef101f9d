package logstore

import (
	"math"
	"testing"
)

// largeAppendBytes exceeds the part of the reads that one of 8 stores has.
const largeAppendBytes = 3 << 20

func TestOversizedReadsOfSiblingsShareOneBudget(t *testing.T) {
	first := newHarness(t, 1, testSegmentBytes, 1, 0)
	harnesses, pendingCount := openSiblings(first, 8), 0
	for _, h := range harnesses {
		h.addAppend(0, 1, largeAppendBytes, 48)
	}
	first.wal.FlushAndNotify(func() {})
	first.loop.RunUntilIdle()
	for _, h := range harnesses {
		pendingCount++
		h.store.Read(0, 0, math.MaxUint64, 1, 1, func(data []byte, err error) {
			if pendingCount--; err != nil || len(data) < largeAppendBytes {
				t.Errorf("read of %d bytes with error %v, expected the append", len(data), err)
			}
			reservedBytes := 0
			for _, other := range harnesses {
				reservedBytes += other.store.reads.reservedBytes
			}
			if reservedBytes > defaultCacheBytes/16 {
				t.Errorf("the other reads hold %d bytes, expected at most %d", reservedBytes, defaultCacheBytes/16)
			}
		})
	}
	first.waitUntil(func() bool { return pendingCount == 0 })
	if actual := harnesses[0].store.reads.budget.GetUsedBytes(); actual != 0 {
		t.Errorf("reserved bytes at rest = %d, expected 0", actual)
	}
}
