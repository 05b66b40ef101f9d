package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestErasureEndsOnAFullDiskWithoutRoomForSegments(t *testing.T) {
	const totalBytes, freeBytes = 16 << 20, 2 * testSegmentBytes
	f := startFixture(t)
	f.writeBothLogs(100)
	f.loop.Advance(5 * time.Second)
	f.disk.SetCapacity(totalBytes)
	for index := range 2 { // The WAL removes its spare segments after the first.
		disktest.Check(vfs.AllocateFile(f.disk, fmt.Sprint("/other-program-", index), totalBytes-f.disk.GetUsedBytes()-freeBytes))
		f.loop.Advance(time.Second)
	}
	f.Logs.Drop(erasedLogID)
	f.Keys.Drop(erasedLogID)
	f.loop.Advance(10 * time.Minute)
	disktest.Check(f.fatalErr)
	paths := f.findErasedContent()
	knownissue.ExpectFailure(t, "erasure-pauses-on-full-disk", len(paths) > 0, "files with the log after 10 minutes = %v, expected none", paths)
}

func TestTrimIsSavedBesideAProgramThatIsFasterThanACheckpoint(t *testing.T) {
	f := startFixture(t)
	f.writeAppends(100)
	f.loop.Advance(10 * time.Second)
	f.Logs.Trim(testLogID, 50)
	f.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationWrite {
			f.takeFreeSpace()
		}
		return nil
	})
	f.takeFreeSpace()
	f.loop.Advance(time.Minute)
	disktest.Check(f.fatalErr)
	f.disk.SetHook(nil)
	f.disk.SetCapacity(1 << 30) // Nothing runs before the crash, which can restore removed files.
	f.restartStore()
	actual := f.Logs.GetStartOffset(testLogID)
	knownissue.ExpectFailure(t, "other-program-takes-released-reserve", actual < 50, "start offset after a restart = %d, expected 50", actual)
}
