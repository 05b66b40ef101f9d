package storage

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// runOnBothFilesystems runs body for each seed, on a filesystem that overwrites in place and on a copy-on-write one.
func runOnBothFilesystems(t *testing.T, seedCount uint64, body func(t *testing.T, f *fixture)) {
	for _, isCopyOnWrite := range []bool{false, true} {
		for seed := range seedCount {
			t.Run(fmt.Sprintf("isCopyOnWrite=%t/seed=%d", isCopyOnWrite, seed), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, seed)
				f.disk.SetCopyOnWrite(isCopyOnWrite)
				disktest.Check(f.openStore(-1))
				body(t, f)
			})
		}
	}
}

func (f *fixture) takeFreeSpace() { f.disk.SetCapacity(f.disk.GetUsedBytes()) }

func TestFullDiskAllowsReadsRestartAndTrim(t *testing.T) {
	runOnBothFilesystems(t, 20, func(t *testing.T, f *fixture) {
		f.disk.SetCapacity(4 << 20)
		f.pinnedPosition = 0
		var levels []SpaceLevel
		for f.GetSpace().Level != SpaceFull { // The store frees some space after the level first becomes full.
			for f.GetSpace().Level != SpaceFull {
				f.writeAppends(1)
				f.loop.Advance(5 * time.Millisecond)
				levels = slices.Compact(append(levels, f.GetSpace().Level))
			}
			f.loop.Advance(2 * time.Second)
		}
		if !slices.Equal(levels[:2], []SpaceLevel{SpaceAvailable, SpaceLow}) {
			t.Fatalf("levels = %v, expected available, low, full", levels)
		}
		f.disk.Crash() // It can undo removals, and a real disk cannot hold more than its capacity.
		f.takeFreeSpace()
		for range 5 {
			f.restartStore()
			f.writeAppends(1)
			f.loop.Advance(time.Second)
			if err := f.verifyContent(); err != nil || f.GetSpace().Level == SpaceAvailable || f.WAL.GetHealth().UnsyncedBytes != 0 {
				t.Fatalf("on a full disk: error = %v, space = %+v, health = %+v", err, f.space, f.WAL.GetHealth())
			}
		}
		f.takeFreeSpace()
		f.Logs.Trim(testLogID, uint64(len(f.appends)))
		f.loop.Advance(10 * time.Second)
		if f.GetSpace().Level != SpaceAvailable || f.space.reserves.sizes != f.getReserveTargets() || f.fatalErr != nil {
			t.Fatalf("after the trim: space = %+v, fatal error = %v", f.space, f.fatalErr)
		}
	})
}

func TestWritesOutlastAFullDiskAndAreDurableAfterIt(t *testing.T) {
	runOnBothFilesystems(t, 20, func(t *testing.T, f *fixture) {
		for range 200 {
			if f.disk.SetCapacity(1 << 30); f.random.IntN(4) == 0 {
				// The space ends between two operations, such as a write and its sync.
				remainingCount := f.random.IntN(4)
				f.disk.SetHook(func(vfs.Operation, string) error {
					if remainingCount--; remainingCount == -1 {
						f.takeFreeSpace()
					}
					return nil
				})
			}
			f.writeAppends(2)
			f.loop.Advance(50 * time.Millisecond)
		}
		f.disk.SetCapacity(1 << 30)
		f.requireAllAppendsDurable()
	})
}

func TestNoOperationFailsTheStoreWithENOSPC(t *testing.T) {
	runOnBothFilesystems(t, 10, func(t *testing.T, f *fixture) {
		f.disk.SetHook(func(operation vfs.Operation, _ string) error {
			if operation != vfs.OperationRead && operation != vfs.OperationOpen && f.random.IntN(40) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		for round := range uint64(300) {
			f.writeAppends(2)
			f.Logs.Trim(testLogID, round)
			f.loop.Advance(50 * time.Millisecond)
		}
		f.requireAllAppendsDurable()
	})
}

func (f *fixture) requireAllAppendsDurable() {
	f.t.Helper()
	f.disk.SetHook(nil)
	if f.loop.Advance(time.Second); f.fatalErr != nil || f.WAL.GetHealth().UnsyncedBytes != 0 {
		f.t.Fatalf("fatal error = %v, health = %+v, expected no error and no unsynced bytes", f.fatalErr, f.WAL.GetHealth())
	}
	f.restartStore()
	if err, actual := f.verifyContent(), f.Logs.GetEndOffset(testLogID); err != nil || actual != uint64(len(f.appends)) {
		f.t.Fatalf("after a crash: error = %v, end offset = %d, expected %d", err, actual, len(f.appends))
	}
}

func TestRestartUsesNoNewSegment(t *testing.T) {
	f := startFixture(t)
	for range 3 {
		f.writeAppends(1)
		f.loop.Advance(10 * time.Millisecond)
		f.restartStore()
	}
	if actual, limit := f.WAL.GetEndPosition(), uint64(2*testSegmentBytes); actual >= limit {
		t.Fatalf("end position after 3 restarts = %d, expected under %d", actual, limit)
	}
	f.requireAllAppendsDurable()
}

func TestRestartReserveOutlastsBootsOnAFullDisk(t *testing.T) {
	f, path := startFixture(t), testDirectory+"/"+reserveNames[restartReserve]
	f.loop.Advance(time.Second)
	for range 3 {
		f.disk.Crash()
		f.takeFreeSpace()
		if f.restartStore(); f.disk.GetFileBytes(path) == 0 {
			t.Fatal("the restart reserve has 0 bytes after a boot on a full disk, expected the unused part")
		}
	}
	f.disk.SetCapacity(1 << 30)
	if f.loop.Advance(5 * time.Second); f.disk.GetFileBytes(path) != testSegmentBytes || f.fatalErr != nil {
		t.Fatalf("restart reserve = %d bytes with fatal error %v, expected %d", f.disk.GetFileBytes(path), f.fatalErr, testSegmentBytes)
	}
}

func TestRestoredRestartReserveOutlastsAPowerLoss(t *testing.T) {
	runOnBothFilesystems(t, 10, func(t *testing.T, f *fixture) {
		f.loop.Advance(time.Second)
		f.disk.Crash()
		f.takeFreeSpace()
		f.restartStore()
		if f.disk.Crash(); f.disk.GetFileBytes(testDirectory+"/"+reserveNames[restartReserve]) == 0 {
			t.Fatal("the restart reserve has 0 bytes after the power loss, so another program can take its space")
		}
	})
}

func TestStartSucceedsWhenTheRestartReserveWouldTakeTheLastBlock(t *testing.T) {
	for freeBytes := int64(0); freeBytes <= 2*vfs.BlockBytes; freeBytes += 512 {
		f := startFixture(t)
		f.disk.SetCopyOnWrite(true)
		f.loop.Advance(time.Second)
		f.disk.Crash()
		disktest.Check(f.directory.removeReserve(generalReserve))
		disktest.Check(f.directory.removeReserve(trimReserve))
		f.disk.SetCapacity(f.disk.GetUsedBytes() + freeBytes)
		if err := f.openStore(-1); err != nil {
			t.Errorf("start with %d free bytes: %v", freeBytes, err)
		}
	}
}

func TestEmptyRestartReserveIsAllocatedAtTheNextBoot(t *testing.T) {
	f, path := startFixture(t), testDirectory+"/"+reserveNames[restartReserve]
	f.loop.Advance(time.Second)
	// A crash between the file's creation and its allocation leaves it empty.
	disktest.Check(vfs.WriteFileAtomically(f.disk, path, nil))
	if f.restartStore(); f.disk.GetFileBytes(path) == 0 {
		t.Fatal("the restart reserve has 0 bytes after a boot, expected it to hold space")
	}
}
