package logstore

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func TestCongestedDiskSortsEveryArchivedRun(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		h := newHarness(t, 1, 1<<20, scatteredLogCount, 0)
		h.store.SetArchived(isArchived)
		h.congestDisk()
		h.loop.Advance(5 * time.Second)
		readCount := h.countReads(".wal", func() {
			h.writeSteadily(150, 5000)
			h.runIdle(10 * time.Second)
		})
		if unsortedBytes := h.store.GetUnsortedBytes(); (unsortedBytes == 0 && readCount == 0) != isArchived {
			t.Errorf("isArchived=%t: %d unsorted bytes and %d disk reads, expected none only with an archive", isArchived, unsortedBytes, readCount)
		}
	}
}

// The loop does not run while two runs are written, as on busy processors.
func TestFloodsAndUploadsGiveWayToALateSortOfArchivedRuns(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		h := newHarness(t, 1, testSegmentBytes, 10, 50*time.Millisecond)
		h.store.SetArchived(isArchived)
		for h.store.sorting.runningCount < maxSortCount {
			h.addAppend(0, 1, 1000, 1)
		}
		h.wal.Flush()
		hadBacklog, hadDelay := false, false
		h.waitUntil(func() bool {
			hadBacklog, hadDelay = hadBacklog || h.store.HasBacklog(), hadDelay || h.store.GetUploadDelay(stepBytes) > 0
			return h.store.sorting.runningCount == 0
		})
		if hadBacklog != isArchived || hadDelay != isArchived || h.store.HasBacklog() || h.store.GetUploadDelay(stepBytes) > 0 {
			t.Errorf("isArchived=%t: hadBacklog=%t and hadDelay=%t, expected both only with an archive, until the sorts end", isArchived, hadBacklog, hadDelay)
		}
	}
}

// A catch-up applies appends that have left the cache after newer ones of other groups.
func TestRunWithManyUncachedAppendsIsNotSortedOneReadAtATime(t *testing.T) {
	const appendCount = 2 * roundOperationCount
	h := newHarness(t, 1, 4<<20, 2, 0)
	var delayed []func()
	add := func(logID int, isDelayed bool) {
		log := &h.logs[logID]
		records := [][]byte{make([]byte, 100)}
		digest, bodyBytes := record.DigestRecords(records)
		added := record.Append{CommitTime: 1, Digest: digest, FirstOffset: log.end.Offset, FirstByte: log.end.Byte, RecordCount: 1, BodyBytes: uint32(bodyBytes)}
		stored := record.EncodeBody(added.EncodeEnvelope(nil), records)
		piece := h.wal.Append(stored)
		log.end.Offset, log.end.Byte = log.end.Offset+1, log.end.Byte+uint64(len(stored))
		if apply := func() { h.store.Add(uint64(logID), &added, []wal.Location{piece}) }; isDelayed {
			delayed = append(delayed, apply)
		} else {
			apply()
		}
	}
	for range appendCount {
		add(0, true)
		h.wal.Append(make([]byte, maxGapBytes+1))
	}
	for end := h.wal.GetEndPosition(); h.wal.GetCacheStart() < end; h.loop.Advance(time.Millisecond) {
		h.wal.Append(make([]byte, 64<<10))
		h.wal.Flush()
	}
	for range appendCount {
		add(1, false)
	}
	for _, apply := range delayed {
		apply()
	}
	actual := h.countReads(".wal", func() {
		h.store.closeRun()
		h.waitUntil(func() bool { return h.store.sorting.runningCount == 0 })
	})
	if actual > 0 {
		t.Errorf("disk reads of the sort = %d, expected 0", actual)
	}
}
