package wal

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

func TestOnlyABusyWALOverlapsLargeFlushesAndWritesAhead(t *testing.T) {
	for seed, isBusy := range []bool{false, true, true, true} {
		f := newFixture(t, uint64(seed), DefaultSegmentBytes)
		expectedFlushCount, expectedWriteAheadCount := 1, 1
		if isBusy {
			f.options.IOScheduler.RecordFlush(ioscheduler.Flush{SizeBytes: 1e9})
			expectedFlushCount, expectedWriteAheadCount = 2, maxWriteAheadCount
		}
		f.loop.SyncTime = 150 * time.Millisecond
		appendAndFlush := func(recordCount int) {
			for range recordCount {
				f.appendRecord(256 << 10)
			}
			f.Flush()
		}
		appendAndFlush(12)
		if appendAndFlush(1); len(f.flushes) != expectedFlushCount {
			t.Fatalf("isBusy = %t: %d flushes run, expected %d", isBusy, len(f.flushes), expectedFlushCount)
		}
		for len(f.flushes) < maxFlushCount {
			f.loop.Advance(10 * time.Millisecond)
			appendAndFlush(1)
		}
		f.loop.Advance(writeAheadDelay)
		appendAndFlush(24)
		for range maxWriteAheadCount {
			f.Flush()
		}
		if f.writeAheadCount != expectedWriteAheadCount {
			t.Fatalf("isBusy = %t: %d jobs write ahead, expected %d", isBusy, f.writeAheadCount, expectedWriteAheadCount)
		}
		for f.GetUnsyncedBytes() > 0 {
			f.loop.Advance(time.Millisecond)
		}
		if count, err := f.restartAndReplay(); err != nil || count != len(f.records) {
			t.Fatalf("isBusy = %t: replayed %d records with error %v, expected %d", isBusy, count, err, len(f.records))
		}
	}
}
