package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func TestSweepErasureSpace(t *testing.T) {
	for mode := range 8 {
		hasWriter, isCopyOnWrite, staysInWAL := mode&1 != 0, mode&2 != 0, mode&4 != 0
		t.Run(fmt.Sprint(mode), func(t *testing.T) {
			t.Parallel()
			for _, segmentCount := range []int64{0, 1, 2, 7} {
				erasedCount, stalledCount, trimmedCount := 0, 0, 0
				for seed := range uint64(20) {
					const totalBytes = 16 << 20
					f := newFixture(t, seed)
					f.disk.SetCopyOnWrite(isCopyOnWrite)
					disktest.Check(f.openStore(-1))
					if staysInWAL {
						f.Logs.SetRetention(testLogID, time.Nanosecond, 0)
					}
					writerStartTime := time.Hour
					f.writeBothLogs(100)
					f.loop.Advance(5 * time.Second)
					f.disk.SetCapacity(totalBytes)
					fileCount := 0
					fillDisk := func(freeBytes int64) {
						if fileCount++; totalBytes-f.disk.GetUsedBytes() > freeBytes {
							disktest.Check(vfs.AllocateFile(f.disk, fmt.Sprint("/other-", fileCount), totalBytes-f.disk.GetUsedBytes()-freeBytes))
						}
					}
					advanceTime := func(stepCount int) {
						for range stepCount {
							if f.loop.Advance(100 * time.Millisecond); hasWriter && f.loop.Now() >= writerStartTime {
								fillDisk(0)
							}
						}
					}
					for range 2 {
						fillDisk(segmentCount * testSegmentBytes)
						f.loop.Advance(time.Second)
					}
					f.Logs.Drop(erasedLogID)
					f.Keys.Drop(erasedLogID)
					writerStartTime = f.loop.Now() + time.Duration(seed)*100*time.Millisecond
					advanceTime(600)
					if len(f.findErasedContent()) == 0 {
						erasedCount++
					}
					for range 60 {
						f.writeAppends(1)
						advanceTime(1)
					}
					advanceTime(20)
					if f.WAL.GetHealth().UnsyncedBytes != 0 {
						stalledCount++
					}
					f.Logs.Trim(testLogID, 50)
					if advanceTime(40); !f.Logs.CanFreeSpace() {
						trimmedCount++
					}
				}
				t.Logf("staysInWAL=%t isCopyOnWrite=%t hasWriter=%t segmentCount=%d: erased=%d stalled=%d trimmed=%d", staysInWAL, isCopyOnWrite, hasWriter, segmentCount, erasedCount, stalledCount, trimmedCount)
			}
		})
	}
}
