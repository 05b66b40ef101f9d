package storage

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// restoreInPlace overwrites the fixture's files with those of backup, and keeps the inode of each file that exists.
func (f *fixture) restoreInPlace(backup *vfs.Memory, removesOtherFiles bool) {
	paths := backup.ListFiles(testDirectory)
	for _, path := range f.disk.ListFiles(testDirectory) {
		if removesOtherFiles && !slices.Contains(paths, path) {
			disktest.Check(f.disk.Remove(path))
		}
	}
	for _, path := range paths {
		disktest.Check(f.disk.MakeDirectory(filepath.Dir(path)))
		file := disktest.Must(f.disk.Open(path, vfs.Create))
		if f.disk.GetFileBytes(path) > 0 {
			disktest.Check(f.disk.Truncate(path, 0))
		}
		disktest.Must(file.WriteAt(disktest.Must(vfs.ReadFile(backup, path)), 0))
		disktest.Check(file.Sync())
		disktest.Check(f.disk.SyncDirectory(filepath.Dir(path)))
	}
}

func TestRestoreOverExistingFilesIsDetected(t *testing.T) {
	for _, test := range []struct{ removesOtherFiles, lacksSentinel bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := startFixture(t)
			f.writeAppends(1)
			f.loop.Advance(2 * sentinelSyncInterval)
			backup := f.disk.Clone()
			if test.lacksSentinel {
				disktest.Check(backup.Remove(f.directory.getPath(sentinelDirectoryName)))
			}
			f.writeAppends(1)
			f.loop.Advance(testInterval / 2)
			f.disk.Crash()
			f.restoreInPlace(backup, test.removesOtherFiles)
			for range 2 {
				if f.restartStore(); !f.IsCopy() || f.Logs.GetEndOffset(testLogID) != 1 {
					t.Fatalf("IsCopy = %t with end offset %d, expected true and 1", f.IsCopy(), f.Logs.GetEndOffset(testLogID))
				}
			}
			f.ConfirmCopy()
			f.loop.Advance(time.Second)
			if f.restartStore(); f.IsCopy() {
				t.Fatal("IsCopy after ConfirmCopy = true")
			}
		})
	}
}

func TestDirectoryThatNeverHadASentinelIsNotACopy(t *testing.T) {
	f := newFixture(t, 1)
	directory := dataDirectory{f.disk, testDirectory}
	history := bootHistory{fingerprint: disktest.Must(f.disk.GetInode(directory.getPath(identityName)))}
	disktest.Check(f.disk.Remove(directory.getPath(sentinelDirectoryName)))
	disktest.Check(directory.writeFile(bootsName, bootsMagic, history.encodeBody()))
	for range 2 {
		f.restartStore()
		if sentinels := f.disk.ListFiles(directory.getPath(sentinelDirectoryName)); f.IsCopy() || len(sentinels) != 1 {
			t.Fatalf("IsCopy = %t with sentinels %v, expected false and one sentinel", f.IsCopy(), sentinels)
		}
	}
}
