package logstore

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func (h *harness) readInterleaved(ranges []Range, maxBytes int) (data []byte, sizes []int, err error) {
	isDone := false
	h.store.ReadInterleaved(ranges, maxBytes, func(result []byte, resultSizes []int, resultError error) {
		data, sizes, err, isDone = result, resultSizes, resultError, true
	})
	h.waitUntil(func() bool { return isDone })
	return data, sizes, err
}

// verifyInterleaved reads ranges until the result is empty, and compares each range with the model.
func (h *harness) verifyInterleaved(ranges []Range, maxBytes int) {
	h.t.Helper()
	actual, expected := make([][]byte, len(ranges)), make([][]byte, len(ranges))
	for index, r := range ranges {
		if r.LogID < uint64(len(h.logs)) && r.Offset >= h.logs[r.LogID].getStartOffset() {
			expected[index] = h.logs[r.LogID].readAppends(r.Offset, r.EndOffset, math.MaxInt)
		}
	}
	for isEmpty := false; !isEmpty; {
		data, sizes, err := h.readInterleaved(ranges, maxBytes)
		h.requireNoError(err)
		totalBytes, appendCount := len(data), 0
		for index, sizeBytes := range sizes {
			appends, err := record.SplitVerified(data[:sizeBytes])
			if h.requireNoError(err); len(appends) > 0 {
				ranges[index].Offset = getEndOffset(appends)
			}
			actual[index], data, appendCount = append(actual[index], data[:sizeBytes]...), data[sizeBytes:], appendCount+len(appends)
		}
		if isEmpty = totalBytes == 0; totalBytes > maxBytes && appendCount > 1 {
			h.t.Fatalf("result has %d bytes in %d appends, expected at most %d bytes", totalBytes, appendCount, maxBytes)
		}
	}
	for index, r := range ranges {
		if !bytes.Equal(actual[index], expected[index]) {
			h.t.Fatalf("log %d returned %d bytes that differ from the model's %d", r.LogID, len(actual[index]), len(expected[index]))
		}
	}
}

func listWholeRanges(logCount int) (ranges []Range) {
	for logID := range uint64(logCount) {
		ranges = append(ranges, Range{LogID: logID, EndOffset: math.MaxUint64})
	}
	return ranges
}

func TestInterleavedReadsMatchModel(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 6, time.Millisecond)
	addAppends := func() {
		for range 200 {
			h.addAppend(h.random.IntN(len(h.logs)), 1+h.random.IntN(3), 1<<h.random.IntN(14), 1+h.random.IntN(3))
		}
	}
	addAppends() // In data files.
	h.runCheckpoint()
	h.runIdle(11 * time.Minute)
	addAppends() // In the WAL, with a table.
	h.runCheckpoint()
	addAppends() // Indexed in memory only.
	h.trimLog(0, h.logs[0].appends[10].end.Offset)
	h.trimLog(1, h.logs[1].appends[10].end.Offset)
	for _, maxBytes := range []int{1, 20000, maxReadBytes} {
		ranges := listWholeRanges(len(h.logs) + 1) // Log 0 is trimmed at offset 0, and the last log is unknown.
		ranges[1].Offset = h.logs[1].getStartOffset()
		ranges[2].Offset, ranges[2].EndOffset = h.logs[2].appends[5].start.Offset, h.logs[2].appends[50].start.Offset
		ranges[3].EndOffset = 0
		h.verifyInterleaved(ranges, maxBytes)
	}
	h.requireNoError(h.fatalError)
}

func TestInterleavedLogsShareDiskReads(t *testing.T) {
	const logCount, roundCount = 40, 50
	h := newHarness(t, 1, testSegmentBytes, logCount, 0)
	h.addRounds(roundCount)
	readCount := 0
	h.fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && !strings.Contains(path, indexDirectory) {
			readCount++
		}
		return nil
	})
	h.verifyInterleaved(listWholeRanges(logCount), 256<<10)
	if limit := logCount * roundCount / 20; readCount == 0 || readCount > limit {
		t.Fatalf("WAL readCount = %d for %d appends, expected 1 to %d", readCount, logCount*roundCount, limit)
	}
}

func TestInterleavedReadOfDamagedAppendFailsAndIsNotFatal(t *testing.T) {
	h := newColdHarness(t, 1)
	h.damageAppend("wal", 1, 3)
	if data, _, err := h.readInterleaved(listWholeRanges(len(h.logs)), maxReadBytes); data != nil || !errors.Is(err, ErrUnverified) {
		t.Fatalf("ReadInterleaved = %d bytes, %v; expected ErrUnverified", len(data), err)
	}
	h.requireNoError(h.fatalError)
}
