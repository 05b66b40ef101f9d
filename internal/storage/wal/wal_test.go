package wal

import (
	"bytes"
	"errors"
	"runtime"
	"syscall"
	"testing"
	"time"
	"weak"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func TestFlushAcrossRolloverTakesOneSyncTime(t *testing.T) {
	f := newFixture(t, 1, 64<<10)
	f.loop.SyncTime = 150 * time.Millisecond
	first, last := f.appendRecord(40<<10).location, f.appendRecord(40<<10).location
	if f.getSegmentPath(first.Position) == f.getSegmentPath(last.Position) {
		t.Fatal("the records share a segment")
	}
	f.Flush()
	f.loop.Advance(152 * time.Millisecond)
	if actual := f.GetDurablePosition(); actual != last.End() {
		t.Fatalf("durable position after one sync time = %d, expected %d", actual, last.End())
	}
}

func TestSlowDiskKeepsUpAndReleasesBuffers(t *testing.T) {
	// One sixteenth of 200 MB/s with segments of 32 MiB.
	const segmentBytes, bytesPerMillisecond = 2 << 20, 12500
	f := newFixture(t, 1, segmentBytes)
	f.loop.SyncTime = 150 * time.Millisecond
	payload := make([]byte, bytesPerMillisecond)
	for millisecond := range 4000 {
		f.Append(payload)
		f.Flush()
		f.loop.Advance(time.Millisecond)
		if actual, limit := f.GetHealth().UnsyncedBytes, uint64(330*bytesPerMillisecond); millisecond > 2000 && actual > limit {
			t.Fatalf("unsynced bytes after %d ms = %d, expected at most %d", millisecond, actual, limit)
		}
	}
	f.loop.Advance(3 * poolTrimInterval)
	if len(f.cache.pool) > 1 || f.cache.sizeBytes > f.cache.targetBytes {
		t.Fatalf("idle WAL has %d pooled buffers and %d cached bytes", len(f.cache.pool), f.cache.sizeBytes)
	}
}

func TestWritesContinueDuringSlowSync(t *testing.T) {
	f := newFixture(t, 1, 8<<20)
	f.loop.SyncTime = time.Second
	for range 40 {
		f.appendRecord(100 << 10)
		f.Flush()
		f.loop.Advance(time.Millisecond)
	}
	if actual := f.GetEndPosition() - f.submittedPosition; actual >= minWriteAheadBytes {
		t.Fatalf("unwritten bytes = %d, expected fewer than %d", actual, minWriteAheadBytes)
	}
	if actual, expected := f.GetDurablePosition(), f.savedEpochs[0].StartPosition; actual != expected {
		t.Fatalf("durable position during the first sync = %d, expected %d", actual, expected)
	}
	f.loop.Advance(2100 * time.Millisecond)
	if count, err := f.restartAndReplay(); count != 40 || err != nil {
		t.Fatalf("replayed %d records with error %v, expected 40", count, err)
	}
}

func TestOverlappingFlushWaitsForTheEarlierOne(t *testing.T) {
	for name, firstSyncErr := range map[string]error{"slow": nil, "slow and failed": syscall.EIO} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 8<<20)
			f.commitRecords(1, 100)
			expected := f.GetDurablePosition()
			f.loop.SyncTime = time.Second
			f.appendRecord(100)
			f.Flush()
			f.loop.Advance(10 * time.Millisecond)
			f.loop.SyncTime = 0
			end := f.appendRecord(200 << 10).location.End()
			f.Flush()
			f.loop.Advance(10 * time.Millisecond)
			if len(f.flushes) != 2 || f.flushes[1].jobCount != 0 || f.GetDurablePosition() != expected {
				t.Fatalf("durable position = %d with %d flushes, expected %d and a finished second flush", f.GetDurablePosition(), len(f.flushes), expected)
			}
			if firstSyncErr == nil {
				expected = end
			} else {
				f.runOnFlushLoop(func() { f.stopWithError(firstSyncErr) })
			}
			if f.loop.Advance(2 * time.Second); f.GetDurablePosition() != expected {
				t.Fatalf("durable position after the first sync = %d, expected %d", f.GetDurablePosition(), expected)
			}
		})
	}
}

func TestSlowFlagRisesDuringFlushAndClearsWhenIdle(t *testing.T) {
	f := newFixture(t, 1, 1<<20)
	f.commitRecords(20, 100)
	f.loop.SyncTime = 150 * time.Millisecond
	f.appendRecord(100)
	f.Flush()
	for _, step := range []struct {
		syncMilliseconds, elapsedMilliseconds int
		isSlow                                bool
	}{
		{150, 19, false}, {150, 2, true}, {150, 5000, true}, {0, 150, true}, {0, 300, false},
	} {
		f.loop.SyncTime = time.Duration(step.syncMilliseconds) * time.Millisecond
		f.loop.Advance(time.Duration(step.elapsedMilliseconds) * time.Millisecond)
		if f.IsSlow() != step.isSlow {
			t.Fatalf("at %v: IsSlow = %t, expected %+v", f.loop.Now(), f.IsSlow(), step)
		}
	}
	f.loop.FailAfter(0)
	if f.loop.Advance(time.Minute); f.fatalErr != nil {
		t.Fatalf("a healthy idle WAL accessed the disk: %v", f.fatalErr)
	}
}

func TestFailedSyncIsFatalAndNotRetried(t *testing.T) {
	f := newFixture(t, 1, 1<<20)
	f.commitRecords(1, 100)
	expected, syncCount := f.GetDurablePosition(), 0
	f.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation != vfs.OperationSync {
			return nil
		}
		if syncCount++; syncCount == 1 {
			return syscall.EIO
		}
		return nil
	})
	for range 3 {
		f.appendRecord(100)
		f.Flush()
		f.loop.Advance(time.Second)
	}
	if !errors.Is(f.fatalErr, syscall.EIO) || syncCount != 1 || f.GetDurablePosition() != expected {
		t.Fatalf("error = %v, syncs = %d, durable position = %d; expected EIO, 1, %d", f.fatalErr, syncCount, f.GetDurablePosition(), expected)
	}
}

func TestFullDiskDelaysFlushUntilSegmentsAreReclaimed(t *testing.T) {
	f := newFixture(t, 1, MinSegmentBytes)
	f.disk.SetCapacity(f.disk.GetUsedBytes())
	f.commitRecords(8, 100)
	end := f.appendRecord(100).location.End()
	f.Flush()
	if f.loop.Advance(time.Second); f.GetDurablePosition() >= end || !f.IsSlow() || f.fatalErr != nil {
		t.Fatalf("on a full disk: health = %+v, fatal error = %v", f.GetHealth(), f.fatalErr)
	}
	f.retainFrom(7)
	if f.loop.Advance(time.Second); f.GetDurablePosition() != end {
		t.Fatalf("durable position after Reclaim = %d, expected %d", f.GetDurablePosition(), end)
	}
}

func TestSegmentsAreReusedAndUnusedSparesExpire(t *testing.T) {
	f := newFixture(t, 1, MinSegmentBytes)
	f.commitRecords(400, 100)
	minBusyBytes := f.disk.GetUsedBytes() - MinSegmentBytes
	f.retainFrom(399)
	if f.loop.Advance(time.Second); f.disk.GetUsedBytes() < minBusyBytes {
		t.Fatalf("used bytes of a busy WAL = %d, expected at least %d", f.disk.GetUsedBytes(), minBusyBytes)
	}
	expectedBusyBytes := f.disk.GetUsedBytes() - 3*MinSegmentBytes
	if f.loop.Advance(3 * busyRemovalInterval); f.disk.GetUsedBytes() != expectedBusyBytes {
		t.Fatalf("used bytes after three removal intervals = %d, expected %d", f.disk.GetUsedBytes(), expectedBusyBytes)
	}
	f.loop.Advance(busyWindow)
	expected := f.disk.GetUsedBytes()
	if limit := int64(maxSpareCount+maxPreparedCount+1) * MinSegmentBytes; expected > limit {
		t.Fatalf("used bytes after Reclaim = %d, expected at most %d", expected, limit)
	}
	f.commitRecords(80, 100)
	if actual := f.disk.GetUsedBytes(); actual != expected || f.GetDiskBytes() != uint64(actual) {
		t.Fatalf("used bytes = %d and GetDiskBytes = %d, expected %d", actual, f.GetDiskBytes(), expected)
	}
	f.retainFrom(80)
	f.loop.Advance(3 * spareLifetime)
	if actual, limit := f.disk.GetUsedBytes(), int64(maxPreparedCount+1)*MinSegmentBytes; actual > limit {
		t.Fatalf("used bytes when idle = %d, expected at most %d", actual, limit)
	}
}

func TestReaderOutlivesReclaimAndEviction(t *testing.T) {
	f := newFixture(t, 1, 1<<20)
	f.commitRecords(4, 600<<10)
	for range 1000 {
		f.appendRecord(1 + f.random.IntN(2000))
		if len(f.records) == 800 {
			f.commitRecords(1, 1)
		}
	}
	records, reader := f.records, f.NewReader()
	f.commitRecords(10, 100<<10)
	f.retainFrom(len(f.records) - 1)
	f.commitRecords(150, 100<<10)

	var locations []Location
	var expected []byte
	for _, index := range append(f.random.Perm(len(records)), 10, 11, 12, 14, 14, 13) {
		offset := f.random.IntN(len(records[index].payload))
		locations = append(locations, records[index].location.Slice(offset, len(records[index].payload)-offset))
		expected = append(expected, records[index].payload[offset:]...)
	}
	actual := make([]byte, len(expected))
	if _, err := reader.ReadLocations(locations, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("ReadLocations returned wrong bytes or error %v", err)
	}
	reader.Release()
	if err := f.readRecords(records[:1]); !errors.Is(err, ErrReclaimed) {
		t.Fatalf("error for a reclaimed record = %v, expected ErrReclaimed", err)
	}
}

func TestReclaimKeepsLiveSegments(t *testing.T) {
	f := newFixture(t, 1, MinSegmentBytes)
	f.commitRecords(20, 100)
	live := f.records[5].location.Position
	f.Reclaim(f.records[17].location.Position, func(start, end uint64) bool { return start <= live && live < end })
	disktest.Check(f.readRecords(f.records[4:8]))
	if actual, expected := f.GetFirstPosition(), vfs.AlignDown(f.records[16].location.Position); actual != expected {
		t.Fatalf("first position = %d, expected %d", actual, expected)
	}
	var missing [][2]uint64
	for start, end := range f.IterateMissingRanges() {
		missing = append(missing, [2]uint64{start / MinSegmentBytes, end / MinSegmentBytes})
	}
	if len(missing) != 2 || missing[0] != [2]uint64{1, 2} || missing[1] != [2]uint64{3, 5} {
		t.Fatalf("missing segment ranges = %v, expected [[1 2] [3 5]]", missing)
	}
}

func TestReadRecordsReportsDamage(t *testing.T) {
	f := newFixture(t, 1, MinSegmentBytes)
	f.commitRecords(10, 100)
	f.flipBit(f.records[1].location.Position + 50)
	if err := f.readRecords(f.records); !errors.Is(err, ErrDamagedRecord) || f.fatalErr != nil {
		t.Fatalf("error = %v and fatal error = %v, expected ErrDamagedRecord and nil", err, f.fatalErr)
	}
}

func TestBusyWALKeepsItsSpares(t *testing.T) {
	f := newFixture(t, 1, MinSegmentBytes)
	f.commitRecords(100, 100)
	f.retainFrom(99)
	expected := f.disk.GetUsedBytes()
	for range 3 * spareLifetime / (busyWindow / 2) {
		f.commitRecords(4, 100)
		f.retainFrom(len(f.records) - 1)
		f.loop.Advance(busyWindow / 2)
	}
	if actual := f.disk.GetUsedBytes(); actual != expected {
		t.Fatalf("used bytes after %v of writes = %d, expected %d", 3*spareLifetime, actual, expected)
	}
}

func TestGrowingCacheTakesBuffersFromTheReserve(t *testing.T) {
	f := newFixture(t, 1, 2<<20)
	f.loop.SyncTime = time.Hour
	for count := range 20 {
		if count > 0 && len(f.cache.pool) != poolReserveCount {
			t.Fatalf("the pool has %d buffers after %d records, expected %d", len(f.cache.pool), count, poolReserveCount)
		}
		f.Append(make([]byte, f.cache.bufferBytes*3/4))
		f.loop.Advance(10 * time.Millisecond)
	}
}

func TestSteadyWritesAllocateNoBuffers(t *testing.T) {
	f := newFixture(t, 1, 2<<20)
	addresses := map[*byte]bool{}
	countBuffersAfterWrites := func() int {
		for range 40 {
			f.commitRecords(1, int(f.cache.bufferBytes*3/4))
			f.loop.Advance(poolTrimInterval / 10)
			for _, memory := range f.cache.pool {
				addresses[&memory.data[0]] = true
			}
		}
		return len(addresses)
	}
	expected := countBuffersAfterWrites()
	if actual := countBuffersAfterWrites(); actual != expected {
		t.Fatalf("allocated buffer count = %d, expected it to stay at %d", actual, expected)
	}
}

func TestReaderKeepsTheHugePagesOfEvictedBuffersMapped(t *testing.T) {
	f := newFixture(t, 1, 8*maxBufferBytes)
	f.commitRecords(16, maxBufferBytes/2)
	expected := bytes.Repeat([]byte{7}, maxBufferBytes/2)
	location := f.Append(expected)
	reader := f.NewReader()
	if reader.buffers[0].page == nil {
		t.Fatal("the buffer of a busy WAL is not part of a huge page")
	}
	page := weak.Make(reader.buffers[0].page)
	f.commitRecords(16, maxBufferBytes/2)
	f.cache.pool, f.cache.buffers = nil, nil
	runtime.GC()
	actual := make([]byte, len(expected))
	if err := reader.Read(location, actual); err != nil || page.Value() == nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read of an evicted buffer: error = %v, page reachable = %t, expected the record", err, page.Value() != nil)
	}
	reader.Release()
	if runtime.GC(); page.Value() != nil {
		t.Fatal("the huge page is reachable after the reader's release")
	}
}

func TestBuffersOfAViewCountTowardTheCacheLimit(t *testing.T) {
	const limitBytes = 8 << 20
	f := newFixture(t, 1, 2<<20)
	f.SetCacheLimit(limitBytes)
	f.KeepCache(true)
	checkSizeAfterWrites := func(expected int) {
		t.Helper()
		for range 80 {
			f.commitRecords(1, int(f.cache.bufferBytes*3/4))
		}
		if f.cache.sizeBytes != expected {
			t.Fatalf("sizeBytes = %d with heldBytes = %d, expected %d", f.cache.sizeBytes, f.cache.heldBytes, expected)
		}
	}
	checkSizeAfterWrites(limitBytes)
	view := f.AcquireView(0)
	if f.commitRecords(2, int(f.cache.bufferBytes*3/4)); f.cache.sizeBytes != limitBytes {
		t.Fatalf("sizeBytes during a brief view = %d, expected %d", f.cache.sizeBytes, limitBytes)
	}
	f.SetCacheLimit(limitBytes / 2)
	if f.commitRecords(1, 1); f.cache.sizeBytes != limitBytes/2 {
		t.Fatalf("sizeBytes after the limit fell during a view = %d, expected %d", f.cache.sizeBytes, limitBytes/2)
	}
	f.SetCacheLimit(limitBytes)
	checkSizeAfterWrites(f.cache.targetBytes)
	f.ReleaseView(&view)
	checkSizeAfterWrites(limitBytes)
}
