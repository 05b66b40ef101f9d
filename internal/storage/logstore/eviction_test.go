package logstore

import (
	"testing"
	"time"
)

// measureEvictionWrites archives each log every 15 s, evicts it 10 s later, and returns the bytes that compaction wrote.
func measureEvictionWrites(t *testing.T, setsEviction bool) uint64 {
	const intervalSeconds, localAge = 15, 10 * time.Second
	h := newHarness(t, 1, testSegmentBytes, 60, 0)
	archivedOffsets := make([]uint64, len(h.logs))
	for second := range 180 {
		for logID := range h.logs {
			if h.addAppend(logID, 1, 1000, 1); (second+logID)%intervalSeconds == 0 {
				archivedOffsets[logID] = h.logs[logID].end.Offset
			}
			if setsEviction {
				h.store.SetEviction(uint64(logID), localAge)
			}
			old := h.logs[logID].findBoundary(BoundaryLimit{CommitTime: h.loop.UnixNano() - int64(localAge)})
			h.trimLog(logID, min(old.Offset, archivedOffsets[logID]))
		}
		if h.loop.Advance(time.Second); second%3 == 0 {
			h.runCheckpoint()
		}
	}
	h.verifyLogs()
	return h.store.GetStats().CompactionWrittenBytes
}

func TestCompactionWaitsForEviction(t *testing.T) {
	actual, limit := measureEvictionWrites(t, true), measureEvictionWrites(t, false)
	if t.Logf("compactionWrittenBytes = %d, and %d without SetEviction", actual, limit); actual >= limit {
		t.Error("expected fewer with SetEviction")
	}
}
