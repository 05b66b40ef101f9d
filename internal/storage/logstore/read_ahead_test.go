package logstore

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// newCompactedHarness returns logs of about 9 MB each, in data files. One append of each exceeds prefetchBytes.
func newCompactedHarness(t *testing.T, logCount int) *harness {
	h := newHarness(t, 1, 1<<20, logCount, 0)
	for round := range 200 {
		for logID := range h.logs {
			recordCount := 1 + h.random.IntN(8)
			if round == 150 {
				recordCount = 200
			}
			h.addAppend(logID, recordCount, 8000, 1)
		}
	}
	h.runCheckpoint()
	h.runIdle(15 * time.Minute)
	h.maxJobTime, h.loop.maxJobTime = time.Millisecond, time.Millisecond
	return h
}

func (h *harness) readAppends(logID int, offset, endOffset uint64, maxBytes int) (appends []record.Append, err error) {
	h.t.Helper()
	isDone := false
	h.store.ReadAppends(uint64(logID), offset, endOffset, maxBytes, 1, func(result []record.Append, resultError error) {
		appends, err, isDone = result, resultError, true
	})
	if isDone {
		h.t.Fatal("done ran inside ReadAppends")
	}
	h.waitUntil(func() bool { return isDone })
	return appends, err
}

// verifyAppendsRead checks that ReadAppends returns a non-empty prefix of the model's result.
func (h *harness) verifyAppendsRead(logID int, offset, endOffset uint64, maxBytes int) []record.Append {
	h.t.Helper()
	appends, err := h.readAppends(logID, offset, endOffset, maxBytes)
	sizeBytes := 0
	for index := range appends {
		sizeBytes += appends[index].GetStoredSize()
	}
	actual := make([]byte, 0, sizeBytes)
	for index := range appends {
		actual = append(appends[index].EncodeEnvelope(actual), appends[index].Body...)
	}
	if expected := h.logs[logID].readAppends(offset, endOffset, min(maxBytes, sizeBytes)); err != nil || len(actual) == 0 || !bytes.Equal(expected, actual) {
		h.t.Fatalf("ReadAppends(log %d, %d, %d, %d) = %d bytes, %v; expected the model's %d bytes", logID, offset, endOffset, maxBytes, len(actual), err, len(expected))
	}
	return appends
}

func getEndOffset(appends []record.Append) uint64 { return appends[len(appends)-1].GetEndOffset() }

func TestSequentialReadersMatchModelInBoundedMemory(t *testing.T) {
	t.Parallel()
	h := newCompactedHarness(t, 2)
	for range 20 {
		h.addAppend(0, 1, 8000, 1) // The readers of log 0 continue from the data files into the WAL.
	}
	offsets, peakStreamCount := make([]uint64, maxStreamCount+2), 0
	for range 150 {
		reader := h.random.IntN(len(offsets))
		logID, offset := reader%len(h.logs), offsets[reader]
		endOffset := offset + 1 + h.random.Uint64N(2000)
		appends := h.verifyAppendsRead(logID, offset, endOffset, 1<<(16+h.random.IntN(8)))
		nextOffset := getEndOffset(appends)
		if h.random.IntN(4) == 0 { // The reader used only a prefix, which can end inside an append.
			nextOffset -= h.random.Uint64N(nextOffset - offset)
		}
		offsets[reader], peakStreamCount = nextOffset%h.logs[logID].end.Offset, max(peakStreamCount, len(h.store.streams))
		for _, stream := range h.store.streams {
			sizeBytes, largestAppendBytes := 0, len(h.logs[0].appends[150].stored)
			for _, p := range stream.prefetches {
				if p.endOffset > stream.answeredOffset {
					sizeBytes += p.sizeBytes
				}
			}
			if limit := maxStreamWindowBytes + 2*largestAppendBytes; sizeBytes > limit {
				t.Fatalf("bytes ahead of a reader = %d, expected at most %d", sizeBytes, limit)
			}
		}
	}
	if h.loop.Advance(3 * streamIdleTimeout); peakStreamCount != maxStreamCount || len(h.store.streams) != 0 {
		t.Fatalf("streamCount = %d at the peak and %d when idle, expected %d and 0", peakStreamCount, len(h.store.streams), maxStreamCount)
	}
}

func TestNextPageIsReadBeforeItIsRequested(t *testing.T) {
	h := newCompactedHarness(t, 1)
	offset := getEndOffset(h.verifyAppendsRead(0, 0, math.MaxUint64, prefetchBytes))
	h.loop.Advance(streamIdleTimeout / 2)
	h.fs.SetHook(func(vfs.Operation, string) error { return errors.New("injected I/O error") })
	offset = getEndOffset(h.verifyAppendsRead(0, offset, math.MaxUint64, maxReadBytes))
	if _, err := h.readAppends(0, offset, math.MaxUint64, maxReadBytes); err == nil {
		t.Fatal("error of a read beyond the window = nil, expected the injected one")
	}
}

func TestPrefetchedAppendsAreNotReturnedAfterTrim(t *testing.T) {
	h := newCompactedHarness(t, 1)
	offset := getEndOffset(h.verifyAppendsRead(0, 0, math.MaxUint64, prefetchBytes))
	h.loop.Advance(streamIdleTimeout / 2)
	h.trimLog(0, h.logs[0].findBoundary(BoundaryLimit{Offset: offset + 20}).Offset)
	if _, err := h.readAppends(0, offset, math.MaxUint64, prefetchBytes); !errors.Is(err, ErrTrimmed) {
		t.Fatalf("error of a read below the start offset = %v, expected ErrTrimmed", err)
	}
	h.dropLog(0)
	for range 100 {
		h.addAppend(0, 4, 100, 1)
	}
	h.verifyAppendsRead(0, offset, math.MaxUint64, prefetchBytes)
}

func TestReadAheadStopsBeforeDamagedAppend(t *testing.T) {
	h := newCompactedHarness(t, 1)
	damaged := h.damageAppend(indexDirectory, 0, 80)
	for offset := uint64(0); offset != damaged.start.Offset; {
		if offset = getEndOffset(h.verifyAppendsRead(0, offset, math.MaxUint64, maxReadBytes)); offset > damaged.start.Offset {
			t.Fatalf("a read ended at offset %d, above the damaged append at %d", offset, damaged.start.Offset)
		}
	}
	if _, err := h.readAppends(0, damaged.start.Offset, math.MaxUint64, maxReadBytes); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error of a read at the damaged append = %v, expected ErrDamaged", err)
	}
	h.repairDamages(1)
	h.verifyAppendsRead(0, damaged.start.Offset, math.MaxUint64, maxReadBytes)
}
