package logstore

import (
	"math"
	"testing"
	"time"
)

func TestReadersOfUnevenLogsStayWithinTheScan(t *testing.T) {
	const logCount, appendCount, recordBytes = 120, 40_000, 1000
	h := newHarness(t, 1, 2<<20, logCount, 0)
	h.setRetention(time.Minute)
	for index := range appendCount {
		h.addAppend(int(logCount*math.Pow(h.random.Float64(), 2.5)), 1, recordBytes, 1) // Zipf 0.6.
		if index%100 == 99 {
			h.wal.Flush()
			h.loop.Advance(time.Millisecond)
		}
	}
	h.runCheckpoint()
	h.crashAndRestart()
	h.setRetention(time.Minute)
	h.store.options.CacheBytes = 32 << 20 // The scan holds a fifth of the WAL.
	var offsets [logCount]uint64
	readCount := h.countReads(".wal", func() {
		// Like a tail on one of three leaders, it visits a third of the logs in turn, with growing pages.
		for maxBytes := 4 << 10; int(offsets[0]) < len(h.logs[0].appends)*9/10; maxBytes = min(2*maxBytes, 1<<20) {
			for logID := 0; logID < logCount; logID += 3 {
				data, err := h.readLog(logID, offsets[logID], maxBytes)
				nextOffset, isCorrect := h.logs[logID].matchRead(data, offsets[logID], math.MaxUint64, maxBytes)
				if offsets[logID] = nextOffset; err != nil || !isCorrect {
					t.Fatalf("log %d returned %d bytes and error %v, expected the model's appends", logID, len(data), err)
				}
			}
		}
	})
	if limit := appendCount / 50; readCount > limit {
		t.Errorf("disk read count = %d, expected at most %d", readCount, limit)
	}
}
