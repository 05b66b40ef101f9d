package wal

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// cachedFS reads from cache, which has clean pages that FS lacks.
type cachedFS struct {
	vfs.FS
	cache vfs.FS
}

type cachedFile struct {
	vfs.File
	cache vfs.File
}

func (c cachedFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := c.FS.Open(path, flags)
	cache, cacheErr := c.cache.Open(path, flags)
	return cachedFile{file, cache}, errors.Join(err, cacheErr)
}

func (c cachedFile) ReadAt(data []byte, offset int64) (int, error) {
	return c.cache.ReadAt(data, offset)
}

func TestRestartMakesTheFramesOfAFailedSyncDurable(t *testing.T) {
	f := newFixture(t, 1, MinSegmentBytes)
	f.commitRecords(2, 100)
	f.loop.Advance(time.Second)
	disk := f.disk.Clone()
	f.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			return syscall.EIO
		}
		return nil
	})
	expectedEnd := f.appendRecord(5000).location.End()
	f.Flush()
	f.loop.Advance(10 * time.Millisecond)

	options := f.options
	options.FS, options.Epochs, options.Salt = cachedFS{disk, f.disk}, f.savedEpochs, 1
	disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	if _, err := Open(options); !vfs.IsNoSpace(err) {
		t.Fatalf("error = %v without space for the frames, expected ENOSPC", err)
	}
	disk.SetHook(nil)
	restarted, err := Open(options)
	disktest.Check(err)
	if f.disk, f.savedEpochs = disk, restarted.GetEpochs(); f.savedEpochs[0].EndPosition != expectedEnd {
		t.Fatalf("the recovered epoch ends at %d, expected %d", f.savedEpochs[0].EndPosition, expectedEnd)
	}
	disk.Crash()
	disktest.Check(f.openLog(-1))
	if count, err := f.replayRecords(); count != 3 || err != nil {
		t.Fatalf("replayed %d records with error %v, expected 3", count, err)
	}
}
