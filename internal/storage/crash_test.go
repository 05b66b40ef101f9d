package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func TestCrashesKeepDurableAppendsKeysAndBoots(t *testing.T) {
	for _, segmentBytes := range []uint64{wal.MinSegmentBytes, 64 << 10, 512 << 10} {
		for seed := range uint64(15) {
			t.Run(fmt.Sprintf("segment=%d/seed=%d", segmentBytes, seed), func(t *testing.T) {
				t.Parallel()
				f := newFixture(t, seed)
				f.segmentBytes = segmentBytes
				disktest.Check(f.openStore(-1))
				for range 6 {
					f.runUntilCrash()
					f.recoverAndVerify()
				}
			})
		}
	}
}

func (f *fixture) runUntilCrash() {
	f.loop.SyncTime = time.Duration(f.random.IntN(3)*f.random.IntN(10)) * time.Millisecond
	f.loop.FailAfter(f.random.IntN(1000))
	for step := 0; step < 10 && !f.loop.HasCrashed(); step++ {
		f.writeAppends(f.random.IntN(60))
		f.Logs.Trim(testLogID, f.random.Uint64N(uint64(len(f.appends)+1)))
		f.loop.Advance(time.Duration(f.random.IntN(200)) * time.Millisecond)
	}
	if f.fatalErr != nil && !errors.Is(f.fatalErr, disktest.ErrCrashed) {
		f.t.Fatalf("unexpected fatal error: %v", f.fatalErr)
	}
}

func (f *fixture) recoverAndVerify() {
	boots := f.GetBoots()
	last := boots[len(boots)-1]
	for err := disktest.ErrCrashed; err != nil; {
		if f.random.IntN(3) == 0 {
			f.disk.KillProcess()
		} else {
			f.disk.Crash()
		}
		if err = f.openStore([]int{-1, f.random.IntN(100)}[f.random.IntN(2)]); err != nil && !errors.Is(err, disktest.ErrCrashed) {
			f.t.Fatalf("open after a crash: %v", err)
		}
	}
	f.loop.FailAfter(-1)
	if f.GetDiskID() != testIdentity.DiskID {
		reason, _ := vfs.ReadFile(f.disk, filepath.Join(testDirectory, quarantinedName, "1", markerName))
		f.t.Fatalf("after a crash: disk ID = %d, quarantine reason %q", f.GetDiskID(), reason)
	}
	actual := f.GetBoots()
	if recovered := actual[len(boots)-1]; !slices.Equal(actual[:len(boots)-1], boots[:len(boots)-1]) ||
		recovered.ID != last.ID || recovered.EndPosition < last.EndPosition || actual[len(actual)-1].Number != uint64(len(actual)) {
		f.t.Fatalf("boots = %v, expected an extension of %v", actual, boots)
	}
	f.verifyRecoveredLog(last.EndPosition)
}

func (f *fixture) verifyRecoveredLog(durablePosition uint64) {
	count := f.Logs.GetEndOffset(testLogID)
	if count < uint64(len(f.appends)) && f.endPositions[count] <= durablePosition {
		f.t.Fatalf("durable append at offset %d is lost", count)
	}
	for _, lost := range f.appends[count:] {
		f.nextByte -= uint64(len(lost))
	}
	f.appends, f.endPositions = f.appends[:count], f.endPositions[:count]
	if err := f.verifyContent(); err != nil {
		f.t.Fatalf("read after a crash: %v", err)
	}
}

func TestDamageToAnyFileIsDetectedOrHarmless(t *testing.T) {
	original := startFixture(t)
	original.writeAppends(150)
	original.loop.Advance(3 * testInterval)
	original.writeAppends(20)
	original.loop.Advance(3 * testInterval)
	for _, path := range original.disk.ListFiles(testDirectory) {
		sizeBytes := disktest.Must(vfs.GetFileSize(original.disk, path))
		if sizeBytes == 0 {
			continue
		}
		for name, damage := range map[string]func(*vfs.Memory) error{
			"flipped":   func(disk *vfs.Memory) error { return disk.FlipBit(path, min(sizeBytes/2, 70), 3) },
			"truncated": func(disk *vfs.Memory) error { return disk.Truncate(path, sizeBytes/2) },
			"removed":   func(disk *vfs.Memory) error { return disk.Remove(path) },
		} {
			f := newFixture(t, 2)
			f.disk, f.appends = original.disk.Clone(), original.appends
			disktest.Check(damage(f.disk))
			err := f.openStore(-1)
			if err == nil {
				err = f.verifyContent()
			}
			switch {
			case errors.Is(err, vfs.ErrCorrupt), errors.Is(err, logstore.ErrDamaged) && name == "flipped" && (strings.HasSuffix(path, ".wal") || strings.HasSuffix(path, ".data")):
			case err != nil:
				t.Errorf("%s %s: error = %v, expected ErrCorrupt", path, name, err)
			case f.GetDiskID() != testIdentity.DiskID && !f.HasQuarantined():
				t.Errorf("%s %s: the content was discarded", path, name)
			case f.GetDiskID() == testIdentity.DiskID && f.Logs.GetEndOffset(testLogID) != uint64(len(f.appends)):
				t.Errorf("%s %s: appends are lost without a quarantine", path, name)
			}
		}
	}
}

func TestInterruptedQuarantineNeverResumesOldContent(t *testing.T) {
	for operationCount := range 90 {
		f := newFixture(t, uint64(operationCount))
		disktest.Check(f.openStore(-1))
		f.writeAppends(10)
		disktest.Check(Quarantine(f.disk, testDirectory, "test reason"))
		f.disk.Crash()
		if err := f.openStore(operationCount); err != nil && !errors.Is(err, disktest.ErrCrashed) {
			t.Fatalf("crash after %d operations: %v", operationCount, err)
		}
		f.restartStore()
		if state, metadata := f.GetCheckpoint(); f.GetDiskID() == testIdentity.DiskID || state != nil || metadata != nil || f.Logs.GetEndOffset(testLogID) != 0 {
			t.Fatalf("crash after %d operations: disk %d still has its content", operationCount, f.GetDiskID())
		}
		moved := f.disk.ListFiles(testDirectory + "/quarantined")
		if !slices.Contains(moved, testDirectory+"/quarantined/1/wal/0000000000000001.wal") {
			t.Fatalf("crash after %d operations: quarantined files %v lack the WAL", operationCount, moved)
		}
		f.DeleteQuarantined()
		if f.loop.Advance(time.Second); len(f.disk.ListFiles(testDirectory+"/quarantined")) != 0 {
			t.Fatal("DeleteQuarantined left files")
		}
	}
}

func TestFailedDeletionOfQuarantinedContentIsRepeated(t *testing.T) {
	for _, failing := range []vfs.Operation{vfs.OperationRemove, vfs.OperationSyncDirectory} {
		f := startFixture(t)
		f.writeAppends(10)
		disktest.Check(Quarantine(f.disk, testDirectory, "test reason"))
		f.restartStore()
		for _, isFailing := range []bool{true, false} {
			f.disk.SetHook(func(operation vfs.Operation, path string) error {
				if isFailing && operation == failing && strings.TrimSuffix(path, "/quarantined") == testDirectory {
					return syscall.ENOSPC
				}
				return nil
			})
			f.DeleteQuarantined()
			if f.loop.Advance(time.Second); f.HasQuarantined() != isFailing {
				t.Fatalf("HasQuarantined = %t with isFailing = %t for %s", f.HasQuarantined(), isFailing, failing)
			}
		}
	}
}
