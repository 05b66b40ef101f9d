package logstore

import (
	"bytes"
	"errors"
	"math"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func TestDroppedEntriesDoNotReappear(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 2, 0)
	h.addRounds(20)
	h.dropLog(0)
	h.trimLog(0, 5)
	h.addAppend(0, 3, 10, 1)
	h.runCheckpoint()
	h.crashAndRestart()
	h.verifyLogs()
}

func TestAddPanicsOnGap(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 1, 0)
	defer func() {
		if message, _ := recover().(string); !strings.Contains(message, "firstOffset=7") {
			t.Errorf("panic = %q, expected one that names firstOffset=7", message)
		}
	}()
	h.store.Add(0, &record.Append{FirstOffset: 7, RecordCount: 1}, []wal.Location{{Position: 100, Length: 10}})
}

func TestLookupsSpanManyBlockHandlePages(t *testing.T) {
	h := newHarness(t, 1, 1<<20, 1, 0)
	const appendCount = 80_000
	var boundaries []Boundary
	for range appendCount {
		h.addAppend(0, 2, 1, 1)
		boundaries, h.logs[0].appends = append(boundaries, h.logs[0].end), nil
	}
	h.runCheckpoint()
	h.crashAndRestart()
	if actual := h.store.tables.current[0].sections[0].blockHandleCount; actual < 2*blockHandlesPerPage {
		t.Fatalf("blockHandleCount = %d, expected at least %d", actual, 2*blockHandlesPerPage)
	}
	for index := 0; index < appendCount-1; index += 997 {
		expected := boundaries[index]
		var actual Boundary
		h.store.FindBoundary(0, BoundaryLimit{Byte: expected.Byte}, func(found Boundary, _ error) { actual = found })
		data, err := h.readLog(0, expected.Offset+1, 1)
		h.requireNoError(err)
		decoded, _, err := record.Decode(data)
		if err != nil || actual != expected || decoded.FirstOffset != expected.Offset {
			t.Fatalf("boundary = %+v, firstOffset = %d, error = %v, expected %+v", actual, decoded.FirstOffset, err, expected)
		}
	}
}

func TestUncommittedManifestKeepsItsFiles(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 1, 0)
	h.addAppend(0, 1, 100, 1)
	h.wal.Flush()
	// The first manifest becomes durable although its checkpoint reports a failure.
	h.store.Flush(func(manifest []byte, _ error) {
		h.durable = testCheckpoint{manifest, h.wal.GetEndPosition(), []modelLog{h.logs[0]}}
	})
	h.loop.Advance(time.Second)
	h.dropLog(0)
	h.store.Flush(func([]byte, error) {})
	h.loop.Advance(time.Second)
	h.crashAndRestart()
	h.verifyLogs()
}

func TestDamageIsNeverServed(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 3, 0)
	h.addRounds(20)
	h.runIdle(11 * time.Minute)
	h.addRounds(10)
	original, epochs := h.fs, h.epochs
	// isDetected reports whether Open or a read finds the damage. All other reads must be right.
	isDetected := func(damageFile func() error) bool {
		h.fs, h.epochs = original.Clone(), epochs
		h.requireNoError(damageFile())
		err := h.openStore()
		for logID := 0; err == nil && logID < len(h.logs); logID++ {
			var data []byte
			data, err = h.readLog(logID, 0, maxReadBytes)
			expected := h.logs[logID].readAppends(0, math.MaxUint64, maxReadBytes)
			if damage, found := h.store.TakeDamage(); found && h.fatalError == nil && bytes.Equal(data, expected[:damage.Start.Byte]) {
				if isRefused := errors.Is(err, ErrDamaged); isRefused != (len(data) == 0) || !isRefused && err != nil {
					t.Fatalf("log %d returned %d bytes and error %v, expected the valid prefix or ErrDamaged", logID, len(data), err)
				}
				return true
			} else if err == nil && !bytes.Equal(data, expected) {
				t.Fatalf("log %d returned wrong data", logID)
			} else if err != nil && h.fatalError == nil {
				t.Fatalf("OnFatal was not called for %v", err)
			}
		}
		if err != nil && !errors.Is(err, vfs.ErrCorrupt) {
			t.Fatalf("error = %v, expected ErrCorrupt", err)
		}
		return err != nil
	}
	for _, name := range h.listFiles() {
		path := filepath.Join(indexDirectory, name)
		content, err := vfs.ReadFile(original, path)
		h.requireNoError(err)
		if !isDetected(func() error { return h.fs.Remove(path) }) || !isDetected(func() error { return h.fs.Truncate(path, int64(len(content)-1)) }) {
			t.Errorf("removal or truncation of %q was not detected", path)
		}
		usedBytes := len(bytes.TrimRight(content, "\x00"))
		for offset := 0; offset < usedBytes; offset += 1 + usedBytes/150 {
			if !isDetected(func() error { return h.fs.FlipBit(path, int64(offset), offset%8) }) {
				t.Errorf("a flipped bit at offset %d of %q was not detected", offset, path)
			}
		}
	}
}

func TestColdReadsShareDiskByWeight(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 40, time.Millisecond)
	h.addRounds(50)
	h.crashAndRestart()
	var readCounts [2]int
	var startRead func(logID uint64)
	startRead = func(logID uint64) {
		h.store.Read(logID, 0, math.MaxUint64, 1<<20, 1+2*uint32(logID%2), func(_ []byte, err error) {
			h.requireNoError(err)
			readCounts[logID%2]++
			startRead(logID)
		})
	}
	for logID := range uint64(len(h.logs)) {
		for range 20 - 16*(logID%2) { // The logs of weight 1 have more outstanding reads.
			startRead(logID)
		}
	}
	h.waitUntil(func() bool { return readCounts[0]+readCounts[1] >= 1500 })
	if ratio := float64(readCounts[1]) / float64(readCounts[0]); ratio < 2.5 || ratio > 3.5 {
		t.Errorf("readCounts of weights 1 and 3 = %v, expected a ratio of 2.5 to 3.5", readCounts)
	}
}

func TestSecondColdReadOfALogIsNotPassedByNewLogsWithoutEnd(t *testing.T) {
	const logCount, concurrency = 1000, 2 * maxActiveReadCount
	h := newHarness(t, 1, 1<<20, logCount, time.Millisecond)
	h.addRounds(2)
	h.runIdle(time.Minute)
	h.crashAndRestart()
	nextLogID, passedCount := uint64(1), 0
	var readNextLog func([]byte, error)
	readNextLog = func([]byte, error) {
		if nextLogID++; nextLogID < logCount {
			h.store.Read(nextLogID, 0, math.MaxUint64, 64<<10, 1, readNextLog)
		}
	}
	h.store.Read(0, 0, math.MaxUint64, 64<<10, 1, func([]byte, error) {
		h.store.Read(0, 0, math.MaxUint64, 64<<10, 1, func([]byte, error) { passedCount = int(nextLogID) })
	})
	for range concurrency {
		readNextLog(nil, nil)
	}
	if h.waitUntil(func() bool { return passedCount > 0 }); passedCount > 5*concurrency {
		t.Errorf("%d reads began before the second read ended, expected at most %d", passedCount, 5*concurrency)
	}
}

func TestFullReadQueueRefusesOnlyFloodingLog(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 2, 0)
	h.addRounds(10)
	h.crashAndRestart()
	const readCount = 1000
	busyCount := 0
	for range readCount {
		h.store.Read(0, 0, math.MaxUint64, 1, 1, func(_ []byte, err error) {
			if errors.Is(err, ErrBusy) {
				busyCount++
			}
		})
	}
	_, err := h.readLog(1, 0, 1)
	h.requireNoError(err)
	if expected := readCount - maxLogQueuedReadCount - maxLogActiveReadCount; busyCount != expected {
		t.Errorf("busyCount = %d, expected %d", busyCount, expected)
	}
	h.waitUntil(func() bool { return len(h.store.reads.queued)+len(h.store.reads.active) == 0 })
	if actual := h.store.reads.reservedBytes; actual != 0 {
		t.Errorf("reservedBytes = %d, expected 0", actual)
	}
}

func TestTailReadAndUnchangedBoundaryNeedNoIO(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 1, 0)
	h.addRounds(30)
	findStart := func() {
		h.store.FindBoundary(0, BoundaryLimit{CommitTime: 1}, func(_ Boundary, err error) { h.requireNoError(err) })
		h.loop.RunUntilIdle()
	}
	findStart()
	h.fs.SetHook(func(_ vfs.Operation, path string) error {
		t.Errorf("unexpected I/O on %q", path)
		return nil
	})
	findStart()
	if data, err := h.readLog(0, 29, 1<<20); err != nil || !bytes.Equal(data, h.logs[0].appends[29].stored) {
		t.Errorf("tail read = %d bytes, %v, expected the last append", len(data), err)
	}
}

func TestFlushSignalsFollowMemtableSize(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 1, 0)
	h.store.options.MemtableBytes = 200
	requireSignals := func(stage string, expected [3]bool) {
		t.Helper()
		if actual := [3]bool{h.store.HasChanges(), h.store.NeedsFlush(), h.store.IsFlushBehind()}; actual != expected {
			t.Errorf("hasChanges, needsFlush, isFlushBehind %s = %v, expected %v", stage, actual, expected)
		}
	}
	requireSignals("when new", [3]bool{})
	for range 150 {
		h.addAppend(0, 1, 100, 1)
	}
	requireSignals("before the flush", [3]bool{true, true, true})
	h.startCheckpoint()
	requireSignals("during the flush", [3]bool{true, false, true})
	h.waitUntil(func() bool { return !h.isCheckpointing })
	requireSignals("after the checkpoint", [3]bool{})
}

func TestActiveReadKeepsTrimmedSegmentsLive(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		h := newHarness(t, 1, testSegmentBytes, 1, 0)
		h.addAppend(0, 1, 2*maxCachedReadBytes, 1)
		if isFlushed {
			h.runCheckpoint()
		}
		expected := h.logs[0].appends[0].stored
		var actual []byte
		h.loop.maxJobTime = time.Hour // Only the read's first job is slow.
		h.store.Read(0, 0, 1, maxReadBytes, 1, func(data []byte, _ error) { actual = data })
		h.loop.maxJobTime = 0
		h.trimLog(0, 1)
		h.runCheckpoint()
		if h.getLiveSegmentCount() == 0 || h.store.HasChanges() {
			t.Fatalf("isFlushed=%t: liveSegmentCount = %d, hasChanges = %t, expected live segments and no changes", isFlushed, h.getLiveSegmentCount(), h.store.HasChanges())
		}
		h.loop.Advance(time.Hour)
		if !bytes.Equal(actual, expected) || h.getLiveSegmentCount() > 0 || !h.store.HasChanges() {
			t.Errorf("isFlushed=%t: read %d of %d bytes, liveSegmentCount = %d, hasChanges = %t, expected 0 and true",
				isFlushed, len(actual), len(expected), h.getLiveSegmentCount(), h.store.HasChanges())
		}
	}
}

func TestFailedFlushKeepsEntriesAndSegments(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 1, 0)
	h.addAppend(0, 1, 3*testSegmentBytes, 1)
	segmentCount := h.getLiveSegmentCount()
	h.fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && strings.HasSuffix(path, ".index") {
			return syscall.ENOSPC
		}
		return nil
	})
	h.startCheckpoint()
	h.loop.Advance(time.Second)
	if actual := h.getLiveSegmentCount(); !errors.Is(h.checkpointError, syscall.ENOSPC) || actual != segmentCount || len(h.listFiles()) > 0 {
		t.Fatalf("error = %v, liveSegmentCount = %d, files = %v, expected ENOSPC, %d and no files", h.checkpointError, actual, h.listFiles(), segmentCount)
	}
	h.fs.SetHook(nil)
	h.runCheckpoint()
	h.crashAndRestart()
	h.verifyLogs()
}
