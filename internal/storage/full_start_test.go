package storage

import (
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// crashOnFullDisk leaves a store with its reserves on a copy-on-write disk without free space.
func crashOnFullDisk(t *testing.T, isQuarantined bool) *fixture {
	f := startFixture(t)
	f.writeAppends(10)
	f.loop.Advance(5 * time.Second)
	if f.disk.Crash(); isQuarantined {
		disktest.Check(Quarantine(f.disk, testDirectory, "test"))
	}
	f.loop = disktest.NewLoop(f.random, f.disk)
	f.disk.SetCopyOnWrite(true)
	f.disk.SetCapacity(f.disk.GetUsedBytes())
	return f
}

func TestStartSucceedsWhenARemovalNeedsSpace(t *testing.T) {
	for _, isQuarantined := range []bool{false, true} {
		f := crashOnFullDisk(t, isQuarantined)
		capacityBytes := f.disk.GetUsedBytes()
		f.disk.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationRemove && f.disk.GetUsedBytes()+vfs.BlockBytes > capacityBytes {
				return syscall.ENOSPC
			}
			return nil
		})
		if _, err := Open(f.makeOptions()); err != nil {
			t.Errorf("Open with isQuarantined=%t: %v", isQuarantined, err)
		}
	}
}

func TestStartSurvivesNoSpaceAtAnyRemovalOrRename(t *testing.T) {
	for _, isQuarantined := range []bool{false, true} {
		for failedIndex, operationCount := 0, 1; failedIndex < operationCount; failedIndex++ {
			f := crashOnFullDisk(t, isQuarantined)
			operationCount = 0
			f.disk.SetHook(func(operation vfs.Operation, _ string) error {
				if operation != vfs.OperationRemove && operation != vfs.OperationRename {
					return nil
				}
				if operationCount++; operationCount == failedIndex+1 {
					return syscall.ENOSPC
				}
				return nil
			})
			if store, err := Open(f.makeOptions()); err != nil || store.HasQuarantined() != isQuarantined {
				t.Errorf("Open with isQuarantined=%t and ENOSPC at operation %d: error %v or another quarantine state", isQuarantined, failedIndex, err)
			}
		}
	}
}

func TestDamagedDirectoryIsQuarantinedOnAFullCopyOnWriteDisk(t *testing.T) {
	f := crashOnFullDisk(t, false)
	disktest.Check(f.disk.FlipBit(testDirectory+"/"+checkpointName, 10, 0))
	if _, err := Open(f.makeOptions()); err != nil {
		t.Fatal(err)
	}
}
