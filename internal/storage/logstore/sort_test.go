package logstore

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// countReads returns the number of disk reads during action, of files whose names end with suffix.
func (h *harness) countReads(suffix string, action func()) (readCount int) {
	h.fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && strings.HasSuffix(path, suffix) {
			readCount++
		}
		return nil
	})
	action()
	h.fs.SetHook(nil)
	return readCount
}

// writeSteadily appends to every log in turn, with a checkpoint after each 25 rounds.
func (h *harness) writeSteadily(roundCount, recordBytes int) (peakSegmentCount int) {
	for round := range roundCount {
		for logID := range h.logs {
			h.addAppend(logID, 1, recordBytes, 1)
		}
		h.wal.Flush()
		if h.loop.Advance(10 * time.Millisecond); round%25 == 24 {
			h.runCheckpoint()
			peakSegmentCount = max(peakSegmentCount, h.getLiveSegmentCount())
		}
	}
	return peakSegmentCount
}

func TestRetainedAppendsAreSortedWithoutReadingTheWAL(t *testing.T) {
	const logCount, roundCount = 50, 500
	h := newHarness(t, 1, 1<<20, logCount, 0)
	readCount := h.countReads(".wal", func() {
		if actual, limit := h.writeSteadily(roundCount, 1000), 2*maxRunSegmentCount+1; actual > limit {
			t.Errorf("peak live segment count = %d, expected at most %d", actual, limit)
		}
		h.runIdle(time.Minute)
	})
	storedBytes := logCount * h.logs[0].end.Byte
	if actual := h.store.GetStats().CompactionWrittenBytes; readCount > 0 || actual < storedBytes || actual > storedBytes*21/20 {
		t.Errorf("sorts wrote %d bytes after %d reads of the WAL, expected about %d after none", actual, readCount, storedBytes)
	}
	h.crashAndRestart()
	if actual, limit := h.countReads("", h.verifyLogs), logCount*roundCount/50; actual > limit {
		t.Errorf("cold read count of %d appends = %d, expected at most %d", logCount*roundCount, actual, limit)
	}
}

func TestLogsOfOneGroupShareDiskReads(t *testing.T) {
	const logCount, groupCount = 64, 8
	h := newHarness(t, 1, 1<<20, logCount, 0)
	h.writeSteadily(1, 1000)
	var ranges []Range
	for logID := range uint64(logCount) {
		if h.store.SetGroup(logID, uint32(logID%groupCount)); logID%groupCount == 1 {
			ranges = append(ranges, Range{LogID: logID, EndOffset: math.MaxUint64})
		}
	}
	h.writeSteadily(10, 1000)
	h.runIdle(time.Minute)
	h.crashAndRestart()
	var data []byte
	readCount := h.countReads(".data", func() {
		h.store.ReadInterleaved(ranges, 1<<20, func(result []byte, _ []int, err error) { data = result; h.requireNoError(err) })
		h.waitUntil(func() bool { return data != nil })
	})
	if expected := len(ranges) * int(h.logs[1].end.Byte); readCount != 1 || len(data) != expected {
		t.Errorf("%d disk reads returned %d bytes, expected 1 and %d", readCount, len(data), expected)
	}
}

func TestCongestedDiskPostponesSortingAndLaterCatchesUp(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 10, 0)
	isCongested := true
	var delayFlush func()
	delayFlush = func() {
		if isCongested {
			h.store.ioScheduler.RecordFlush(ioscheduler.Flush{DeviceTime: 100 * time.Millisecond, Baseline: time.Millisecond})
			h.loop.After(5*time.Millisecond, delayFlush)
		}
	}
	delayFlush()
	h.loop.Advance(time.Second)
	h.writeSteadily(100, 20_000)
	if h.runIdle(10 * time.Second); h.store.GetStats().UnsortedBytes < 5<<20 {
		t.Fatalf("stats on a congested disk = %+v, expected at least 5 MiB of unsorted bytes", h.store.GetStats())
	}
	isCongested = false
	if h.runIdle(time.Minute); h.getLiveSegmentCount() > 0 || h.store.GetStats().UnsortedBytes > 0 {
		t.Fatalf("%d segments are live with %+v, expected none", h.getLiveSegmentCount(), h.store.GetStats())
	}
	h.verifyLogs()
}

func TestLightReadWaitsForBoundedWorkOfScatteredReads(t *testing.T) {
	const logCount = 400
	h := newHarness(t, 1, 1<<20, logCount, time.Millisecond)
	h.setRetention(time.Second)
	h.writeSteadily(100, 20)
	h.crashAndRestart()
	h.setRetention(time.Second)
	for logID := uint64(1); logID < logCount; logID++ {
		var readAgain func([]byte, error)
		readAgain = func(_ []byte, err error) {
			h.requireNoError(err)
			h.store.Read(logID, 0, math.MaxUint64, 1<<20, 1, readAgain)
		}
		readAgain(nil, nil)
	}
	for range 5 {
		readCount := h.countReads("", func() {
			_, err := h.readLog(0, 0, 1)
			h.requireNoError(err)
		})
		if limit := 4 * roundOperationCount; readCount > limit {
			t.Fatalf("a read of one append waited for %d disk reads, expected at most %d", readCount, limit)
		}
	}
}

// ingestFrom writes the appends of source from firstIndex on to an Ingestion, in pages of 7 appends of each log.
func (h *harness) ingestFrom(source *harness, firstIndex int) (ingestion *Ingestion, err error) {
	ingestion = h.store.NewIngestion()
	for first := firstIndex; first < len(source.logs[0].appends) && err == nil; first += 7 {
		var data []byte
		var parts []IngestedPart
		for logID, log := range source.logs {
			part := log.readAppends(uint64(first), uint64(first+7), math.MaxInt)
			data, parts = append(data, part...), append(parts, IngestedPart{uint64(logID), len(part)})
		}
		err = h.waitForError(func(done func(error)) { ingestion.Write(data, parts, done) })
	}
	return ingestion, err
}

func (h *harness) waitForError(start func(done func(error))) (err error) {
	isDone := false
	start(func(result error) { err, isDone = result, true })
	h.waitUntil(func() bool { return isDone })
	return err
}

func (h *harness) commitIngestion(ingestion *Ingestion) error {
	return h.waitForError(func(done func(error)) { ingestion.Commit(func() bool { return true }, done) })
}

func TestIngestedAppendsContinueOrReplaceTheirLogs(t *testing.T) {
	for _, firstIndex := range []int{5, 20} {
		source, h := newHarness(t, 1, testSegmentBytes, 3, 0), newHarness(t, 1, testSegmentBytes, 3, 0)
		source.addRounds(200)
		h.addRounds(5) // The same seed gives the same appends.
		endPosition := h.wal.GetEndPosition()
		ingestion, err := h.ingestFrom(source, firstIndex)
		h.requireNoError(errors.Join(err, h.commitIngestion(ingestion)))
		for logID := range source.logs {
			if firstIndex > 5 {
				source.trimLog(logID, uint64(firstIndex))
			}
		}
		h.logs = source.logs
		if h.verifyLogs(); h.wal.GetEndPosition() != endPosition {
			t.Errorf("WAL end = %d, expected %d as before the ingestion", h.wal.GetEndPosition(), endPosition)
		}
		h.loop.Advance(source.loop.Now())
		h.addRounds(10)
		h.crashAndRestart()
		h.verifyLogs()
	}
}

func TestIngestionIsDiscardedAfterDamageOrAChangeOfItsLog(t *testing.T) {
	for _, cause := range []string{"damage", "append", "drop"} {
		source, h := newHarness(t, 1, testSegmentBytes, 2, 0), newHarness(t, 1, testSegmentBytes, 2, 0)
		if source.addRounds(300); cause == "damage" {
			source.logs[1].appends[290].stored[500] ^= 1
		}
		ingestion, _ := h.ingestFrom(source, 0)
		switch cause {
		case "append":
			h.addAppend(0, 1, 10, 1)
		case "drop":
			h.dropLog(0)
		}
		err := h.commitIngestion(ingestion)
		if h.loop.Advance(time.Second); err == nil || errors.Is(err, vfs.ErrCorrupt) || len(h.listFiles()) > 0 {
			t.Errorf("%s: error = %v and files = %v, expected a refusal and none", cause, err, h.listFiles())
		}
		h.verifyLogs()
	}
}

func TestReadersOfExpiringAppendsShareASequentialScan(t *testing.T) {
	const logCount, roundCount = 100, 300
	h := newHarness(t, 1, 4<<20, logCount, 0)
	h.setRetention(time.Minute)
	h.writeSteadily(roundCount, 1000)
	h.crashAndRestart()
	h.setRetention(time.Minute)
	var offsets [logCount]uint64
	const readCount = roundCount * 9 / 10 // The last window is incomplete.
	actual := h.countReads(".wal", func() {
		for logID := 0; slices.Min(offsets[:]) < readCount; logID = (logID + 1) % logCount {
			data, err := h.readLog(logID, offsets[logID], 16<<10)
			nextOffset, isCorrect := h.logs[logID].matchRead(data, offsets[logID], math.MaxUint64, 16<<10)
			if offsets[logID] = nextOffset; err != nil || !isCorrect {
				t.Fatalf("log %d returned %d bytes and error %v, expected the model's appends", logID, len(data), err)
			}
		}
	})
	if limit := logCount * readCount / 50; actual > limit || h.store.GetStats().CompactedBytes > 0 {
		t.Errorf("disk read count = %d with %+v, expected at most %d and no compaction", actual, h.store.GetStats(), limit)
	}
	if h.loop.Advance(3 * streamIdleTimeout); len(h.store.scan.windows) > 0 {
		t.Errorf("an idle store has %d scan windows, expected 0", len(h.store.scan.windows))
	}
}

func TestLoneReadIsNotShortened(t *testing.T) {
	for _, retentionAge := range []time.Duration{0, time.Second} {
		h := newHarness(t, 1, 1<<20, 100, 0)
		h.setRetention(retentionAge)
		h.writeSteadily(200, 1000)
		h.runIdle(time.Minute)
		if data, err := h.readLog(0, 0, 1<<20); err != nil || uint64(len(data)) != h.logs[0].end.Byte {
			t.Errorf("retentionAge=%v: read %d bytes with error %v, expected %d", retentionAge, len(data), err, h.logs[0].end.Byte)
		}
	}
}

func TestRunIsReadFromMemoryUntilItsSortEnds(t *testing.T) {
	h := newHarness(t, 1, 1<<20, 50, 0)
	h.loop.maxJobTime = 200 * time.Millisecond
	for h.store.sorting.runningCount < maxSortCount {
		h.writeSteadily(5, 1000)
	}
	if actual := h.countReads(".wal", func() { _, _ = h.readLog(0, 0, 1<<20) }); actual > 0 {
		t.Fatalf("disk read count in the WAL = %d, expected 0", actual)
	}
	h.verifyLogs()
}

func TestNewLogsKeepTheCacheOnlyIfTheirAppendsLast(t *testing.T) {
	for age, expected := range map[time.Duration]bool{0: true, time.Hour: true, 10 * time.Second: false} {
		h := newHarness(t, 1, 1<<20, 50, 0)
		h.store.SetRetentionSource(func(uint64) (time.Duration, uint64) { return age, 0 })
		h.writeSteadily(20, 1000)
		if actual := h.countReads(".wal", func() { _, _ = h.readLog(0, 0, 1) }) == 0; actual != expected {
			t.Errorf("with a retention of %v, first append is cached = %v, expected %v", age, actual, expected)
		}
	}
}

func TestExpiringAppendsStayCachedWhileAReaderLags(t *testing.T) {
	const roundCount = 20
	h := newHarness(t, 1, 1<<20, 50, 0)
	h.store.SetRetentionSource(func(uint64) (time.Duration, uint64) { return 10 * time.Second, 0 })
	for index, step := range []struct {
		delay    time.Duration
		expected bool
	}{{0, false}, {0, true}, {readerCacheTime, false}} {
		h.loop.Advance(step.delay)
		offset := h.logs[0].end.Offset
		h.writeSteadily(roundCount, 1000)
		if actual := h.countReads(".wal", func() { _, _ = h.readLog(0, offset, 1) }) == 0; actual != step.expected {
			t.Errorf("step %d: the append of %d rounds ago is cached = %v, expected %v", index, roundCount, actual, step.expected)
		}
	}
}

func TestSmallReadPassesALargeOneThatWaitsForItsReservation(t *testing.T) {
	h := newHarness(t, 1, 1<<20, 50, 0)
	h.writeSteadily(50, 1000)
	h.crashAndRestart()
	reads := &h.store.reads
	reads.maxReservedBytes = 128 << 10
	for logID, maxBytes := range []int{reads.maxReservedBytes, reads.maxReservedBytes, 1} {
		h.store.Read(uint64(logID), 0, math.MaxUint64, maxBytes, 1, func([]byte, error) {})
	}
	if len(reads.active) != 2 || !reads.active[1].isSmall() {
		t.Errorf("active read count = %d, expected the first and the small read", len(reads.active))
	}
}

func TestSmallReadsDoNotStarveOneAboveTheReservationLimit(t *testing.T) {
	h := newHarness(t, 1, 1<<20, 50, 0)
	h.writeSteadily(50, 1000)
	h.crashAndRestart()
	h.store.reads.maxReservedBytes = 128 << 10
	for logID, maxBytes := range []int{1, 1 << 20} {
		h.store.Read(uint64(logID), 0, math.MaxUint64, maxBytes, 1, func([]byte, error) {})
	}
	if actual := len(h.store.reads.active); actual != 2 {
		t.Errorf("active read count = %d, expected 2", actual)
	}
}

func TestSmallReadDoesNotWaitForTheReservationOfALargeOne(t *testing.T) {
	h := newHarness(t, 1, 1<<20, 50, 0)
	h.writeSteadily(50, 1000)
	h.crashAndRestart()
	h.store.reads.maxReservedBytes = 128 << 10
	for logID, maxBytes := range []int{h.store.reads.maxReservedBytes, 1} {
		h.store.Read(uint64(logID), 0, math.MaxUint64, maxBytes, 1, func([]byte, error) {})
	}
	if actual := len(h.store.reads.active); actual != 2 {
		t.Errorf("active read count = %d, expected 2", actual)
	}
}
