package vfs

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// directFlag is zero because macOS has no O_DIRECT, so every file is a bufferedFile.
// Sync is os.File.Sync, which uses F_FULLFSYNC.
const directFlag = 0

func (osFile) getDirectAlignment() uint32 { return 1 }

func (f osFile) Allocate(sizeBytes int64) error {
	currentBytes, err := f.GetSize()
	if err != nil || currentBytes >= sizeBytes {
		return err
	}
	err = f.callWithDescriptor("preallocate", func(descriptor int) error {
		request := unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: sizeBytes - currentBytes}
		return unix.FcntlFstore(uintptr(descriptor), unix.F_PREALLOCATE, &request)
	})
	if err != nil {
		return err
	}
	return f.Truncate(sizeBytes)
}

func (osFile) PunchHole(_, _ int64) error { return errors.ErrUnsupported }

func getFragmentBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Bsize) }

func sleepThread(duration time.Duration) { time.Sleep(duration) }

func sleepLikeRead(duration time.Duration) { sleepThread(duration) }

func populateHugePage([]byte) {}

// evictCleanPages does nothing, because macOS has no fadvise.
func (osFile) evictCleanPages() error { return nil }
