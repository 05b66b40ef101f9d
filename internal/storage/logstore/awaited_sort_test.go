package logstore

import (
	"math"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

const scatteredLogCount, scatteredRoundCount = 50, 100

// newScatteredHarness returns a store whose appends are only in the WAL on disk.
func newScatteredHarness(t *testing.T, retentionAge time.Duration) *harness {
	h := newHarness(t, 1, 1<<20, scatteredLogCount, 0)
	h.setRetention(time.Second)
	h.writeSteadily(scatteredRoundCount, 1000)
	h.crashAndRestart()
	h.setRetention(retentionAge)
	h.store.sorting.behindUntil = math.MaxInt64 // No optional compaction starts.
	return h
}

// readForUpload reads each log to its end, one after another, and returns the number of disk reads of the WAL.
func (h *harness) readForUpload() (readCount int) {
	return h.countReads(".wal", func() {
		for logID, log := range h.logs {
			for offset := uint64(0); offset < log.end.Offset; {
				var data []byte
				h.store.ReadForUpload(uint64(logID), offset, math.MaxUint64, make([]byte, 1<<20), func(result []byte, err error) {
					h.requireNoError(err)
					data = result
				})
				h.waitUntil(func() bool { return data != nil })
				var isCorrect bool
				if offset, isCorrect = log.matchRead(data, offset, math.MaxUint64, 1<<20); !isCorrect {
					h.t.Fatalf("log %d: the read returned other appends than were stored", logID)
				}
			}
		}
	})
}

func TestUploadWaitsForTheCompactionOfScatteredAppends(t *testing.T) {
	if actual, limit := newScatteredHarness(t, 0).readForUpload(), scatteredLogCount*scatteredRoundCount/20; actual > limit {
		t.Errorf("disk reads of the WAL = %d, expected at most %d", actual, limit)
	}
}

func TestUploadOfExpiringAppendsCausesNoCompaction(t *testing.T) {
	h := newScatteredHarness(t, time.Second)
	startTime := h.loop.Now()
	h.readForUpload()
	if writtenBytes, elapsed := h.store.GetStats().CompactedBytes, h.loop.Now()-startTime; writtenBytes > 0 || elapsed > 2*time.Second {
		t.Errorf("compacted bytes = %d after %v, expected 0 within 2 s", writtenBytes, elapsed)
	}
}

func TestUrgentCopiesOfExpiringAppendsShareTheirDiskReads(t *testing.T) {
	h := newScatteredHarness(t, time.Second)
	h.store.SetCopiesUrgent(true)
	readCount := h.countReads(".wal", func() {
		for _, whole := range listWholeRanges(scatteredLogCount) {
			h.verifyInterleaved([]Range{whole}, 1<<20)
		}
	})
	if limit := scatteredLogCount * scatteredRoundCount / 20; readCount > limit {
		t.Errorf("disk reads of the WAL = %d, expected at most %d", readCount, limit)
	}
}

// congestDisk makes the I/O scheduler see delayed flushes from now on.
func (h *harness) congestDisk() {
	h.store.ioScheduler.RecordFlush(ioscheduler.Flush{DeviceTime: 100 * time.Millisecond, Baseline: time.Millisecond})
	h.loop.After(5*time.Millisecond, h.congestDisk)
}

func TestCongestedDiskSortsNewRunsAfterAnUploadHasWaitedUnlessItFeedsACatchUp(t *testing.T) {
	for _, feedsCatchUp := range []bool{false, true} {
		h := newScatteredHarness(t, 0)
		h.readForUpload()
		h.store.SetFeedsCatchUp(feedsCatchUp)
		h.congestDisk()
		h.loop.Advance(time.Second)
		h.writeSteadily(60, 10_000)
		h.runIdle(10 * time.Second)
		if actual := h.store.GetUnsortedBytes(); (actual > 0) != feedsCatchUp {
			t.Errorf("feedsCatchUp=%t: unsorted bytes = %d, expected some only beside a catch-up", feedsCatchUp, actual)
		}
	}
}
