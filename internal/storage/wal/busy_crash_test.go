package wal

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// startWriteAheadJobs starts maxWriteAheadCount jobs, of which the one with stalledIndex writes only after stallTime.
// It leaves frames for the next flush.
func (f *fixture) startWriteAheadJobs(stalledIndex int, stallTime time.Duration) {
	f.loop.SyncTime = 20 * time.Millisecond
	f.options.IOScheduler.RecordFlush(ioscheduler.Flush{SizeBytes: 1e9})
	for range maxFlushCount {
		f.appendRecord(maxBufferBytes / 2)
		f.Flush()
	}
	f.loop.Advance(writeAheadDelay)
	for range 4 * (maxWriteAheadCount + 1) {
		f.appendRecord(maxWriteAheadBytes / 4)
	}
	for index := range maxWriteAheadCount {
		if index == stalledIndex {
			f.loop.JobDelay = stallTime
		}
		f.Flush()
		f.loop.JobDelay = 0
	}
	if f.writeAheadCount != maxWriteAheadCount {
		f.t.Fatalf("writeAheadCount = %d, expected %d", f.writeAheadCount, maxWriteAheadCount)
	}
}

func TestStalledWriteAheadIsNotReportedAsDurable(t *testing.T) {
	const stallTime = 3 * noSpaceRetryDelay
	for seed := range uint64(2 * maxWriteAheadCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed, 8<<20)
			f.startWriteAheadJobs(int(seed/2), stallTime)
			f.loop.IsOutOfSpace = seed%2 == 1 // For the other jobs.
			f.loop.Advance(time.Millisecond)
			f.loop.IsOutOfSpace = false
			for deadline := f.loop.Now() + 2*stallTime; f.GetUnsyncedBytes() > 0; f.loop.Advance(time.Millisecond) {
				if f.loop.Now() > deadline || f.fatalErr != nil {
					t.Fatalf("%d bytes are unsynced, expected 0 (fatal error: %v)", f.GetUnsyncedBytes(), f.fatalErr)
				}
			}
			f.recoverAndVerify()
		})
	}
}
