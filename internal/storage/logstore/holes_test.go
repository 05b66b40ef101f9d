package logstore

import (
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestLowSpaceFreesDeadRangesWithoutCopying(t *testing.T) {
	h := newHarness(t, 1, 1<<20, 10, time.Millisecond)
	h.writeSteadily(100, 10_000)
	h.runIdle(3 * time.Minute) // The WAL removes its spare segments.
	usedBytes, writtenBytes, trimmedBytes := h.fs.GetUsedBytes(), h.store.GetStats().CompactionWrittenBytes, int64(h.logs[3].end.Byte)
	h.store.SetSpaceLow(true)
	h.trimLog(3, h.logs[3].end.Offset)
	if h.loop.Advance(time.Minute); h.fs.GetUsedBytes() != usedBytes {
		t.Fatalf("used bytes before the trim is durable = %d, expected %d", h.fs.GetUsedBytes(), usedBytes)
	}
	h.runCheckpoint()
	h.loop.Advance(time.Second)
	if actual := usedBytes - h.fs.GetUsedBytes(); actual < trimmedBytes*9/10 || h.store.GetStats().CompactionWrittenBytes != writtenBytes {
		t.Fatalf("freed bytes = %d with %+v, expected about %d and no compaction", actual, h.store.GetStats(), trimmedBytes)
	}
	usedBytes = h.fs.GetUsedBytes()
	h.store.StartErasure(0)
	if h.runIdle(time.Minute); !h.store.IsErased() || h.fs.GetUsedBytes() > usedBytes {
		t.Errorf("IsErased = %t with %d used bytes, expected an erasure that keeps to %d", h.store.IsErased(), h.fs.GetUsedBytes(), usedBytes)
	}
	h.crashAndRestart()
	h.verifyLogs()
}

func TestTrimOfLargeRecordsBeforeManySmallOnesFreesTheirFiles(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 1, 0)
	h.writeSteadily(100, 20_000)
	start := h.logs[0].end
	h.addAppend(0, 10_000, 1, 1)
	h.runIdle(5 * time.Minute)
	h.trimLog(0, start.Offset)
	h.store.SetStartBoundary(0, start)
	if h.runIdle(2 * time.Minute); h.store.GetStats().CompactedBytes > testSegmentBytes {
		t.Errorf("CompactedBytes = %d, expected at most %d", h.store.GetStats().CompactedBytes, testSegmentBytes)
	}
	h.verifyLogs()
}

func TestHolePunchingWaitsForReadsThatPrecedeTheTrim(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		h := newHarness(t, 1, 1<<20, 10, time.Millisecond)
		h.writeSteadily(100, 10_000)
		h.runIdle(3 * time.Minute)
		scheduler := &h.store.reads
		if isCopy {
			scheduler = &h.store.copies
		}
		// This request has no disk operations, so it stays active like a read on a stalled disk.
		scheduler.active = append(scheduler.active, &readRequest{changeCount: h.store.changeCount, pinnedPosition: noPosition})
		compactedBytes := h.store.GetStats().CompactedBytes
		h.store.SetSpaceLow(true)
		h.trimLog(3, h.logs[3].end.Offset)
		h.runCheckpoint()
		h.loop.Advance(time.Minute)
		if actual := h.store.GetStats().CompactedBytes; actual != compactedBytes {
			t.Fatalf("isCopy = %t: CompactedBytes during the read = %d, expected %d", isCopy, actual, compactedBytes)
		}
		scheduler.active = nil
		h.loop.Advance(time.Second)
		if actual := h.store.GetStats().CompactedBytes; actual >= compactedBytes {
			t.Errorf("isCopy = %t: CompactedBytes after the read = %d, expected less than %d", isCopy, actual, compactedBytes)
		}
		h.verifyLogs()
	}
}

func TestCompactedBytesExcludeHolesAfterTheirTableIsRewritten(t *testing.T) {
	h := newHarness(t, 1, 1<<20, 10, time.Millisecond)
	h.writeSteadily(100, 10_000)
	h.runIdle(3 * time.Minute)
	h.store.SetSpaceLow(true)
	h.trimLog(3, h.logs[3].end.Offset)
	h.runCheckpoint()
	h.loop.Advance(time.Second)
	h.store.SetSpaceLow(false)
	punched := slices.Clone(h.store.tables.current)
	for range 8 {
		h.writeSteadily(100, 10_000)
		h.runIdle(3 * time.Minute)
	}
	if slices.ContainsFunc(punched, func(old *table) bool { return old.holeBytes > 0 && slices.Contains(h.store.tables.current, old) }) {
		t.Fatal("no merge has replaced a table with holes")
	}
	stats := h.store.GetStats()
	if actual, expected := h.store.options.WAL.GetDiskBytes()+stats.IndexBytes+stats.CompactedBytes, uint64(h.fs.GetUsedBytes()); actual != expected {
		t.Errorf("bytes by the stats = %d, expected the disk's %d", actual, expected)
	}
}

func TestCompactedBytesExcludeHolesAfterARestart(t *testing.T) {
	h := newHarness(t, 1, 1<<20, 10, time.Millisecond)
	h.writeSteadily(100, 10_000)
	h.runIdle(3 * time.Minute)
	h.store.SetSpaceLow(true)
	h.trimLog(3, h.logs[3].end.Offset)
	h.runCheckpoint()
	h.loop.Advance(time.Second)
	expected := h.store.GetStats().CompactedBytes
	h.crashAndRestart()
	actual := h.store.GetStats().CompactedBytes
	knownissue.ExpectFailure(t, "used-bytes-count-holes", actual > expected, "CompactedBytes after a restart = %d, expected %d", actual, expected)
}
