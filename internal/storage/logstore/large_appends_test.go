package logstore

import (
	"math"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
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

func TestCompactionsOfSiblingsAllocateLargeAppendsWithinOneBudget(t *testing.T) {
	first := newHarness(t, 1, testSegmentBytes, 1, time.Millisecond)
	harnesses := openSiblings(first, 16)
	for _, h := range harnesses {
		for range 2 {
			h.addAppend(0, 1, largeAppendBytes, 48)
		}
	}
	isFlushed := false
	first.wal.FlushAndNotify(func() { isFlushed = true })
	first.waitUntil(func() bool { return isFlushed })
	var tasks []*compaction
	finishedCount := 0
	for _, h := range harnesses {
		h.store.sealMemtable()
		rules, sources := h.store.makePolicy(), h.store.acquireTables(h.store.tables.current)
		inputs, _ := selectSortInputs(&rules, sources, h.store.snapshotLogs())
		tasks = append(tasks, h.store.newCompaction(sources, inputs))
		h.store.runCompaction(ioscheduler.OverdueMerge, tasks[len(tasks)-1], func(err error) {
			h.requireNoError(err)
			finishedCount++
		})
	}
	peakBytes := 0
	first.waitUntil(func() bool {
		sumBytes := 0
		for _, task := range tasks {
			sumBytes += cap(task.window.buffer) + cap(task.window.scratch)
		}
		peakBytes = max(peakBytes, sumBytes)
		return finishedCount == len(tasks)
	})
	// The windows have an eighth of the cache, and the excess of large appends another.
	if expected := defaultCacheBytes / 4; peakBytes < largeAppendBytes || peakBytes > expected {
		t.Errorf("peak of the compactions' buffers = %d bytes, expected %d to %d", peakBytes, largeAppendBytes, expected)
	}
	for _, h := range harnesses {
		h.verifyLogs()
	}
}
