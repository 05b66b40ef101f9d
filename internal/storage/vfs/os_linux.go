package vfs

import (
	"cmp"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

const directFlag = unix.O_DIRECT

// getDirectAlignment returns the alignment in bytes that direct I/O needs, or 1 if the kernel does not report it.
func (f osFile) getDirectAlignment() uint32 {
	var stat unix.Statx_t // Stays zero after an error.
	_ = f.callWithDescriptor("statx", func(descriptor int) error {
		return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat)
	})
	return max(stat.Dio_offset_align, stat.Dio_mem_align, 1)
}

func (f osFile) Sync() error { return f.callWithDescriptor("fdatasync", unix.Fdatasync) }

func (f osFile) evictCleanPages() error {
	return f.callWithDescriptor("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) })
}

func (f osFile) Allocate(sizeBytes int64) error {
	if sizeBytes == 0 {
		return nil
	}
	err := f.callWithDescriptor("fallocate", func(descriptor int) error {
		disableCopyOnWrite(descriptor)
		return unix.Fallocate(descriptor, 0, 0, sizeBytes)
	})
	if errors.Is(err, unix.EOPNOTSUPP) { // Copy-on-write filesystems such as ZFS cannot reserve space.
		return f.Truncate(sizeBytes)
	}
	return err
}

func (f osFile) PunchHole(offset, sizeBytes int64) error {
	return f.callWithDescriptor("punch hole", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, sizeBytes)
	})
}

// getFragmentBytes returns the unit of the block counts in stat.
func getFragmentBytes(stat *unix.Statfs_t) uint64 { return uint64(cmp.Or(stat.Frsize, stat.Bsize)) }

// disableCopyOnWrite makes btrfs overwrite an empty file's future blocks in place, so that its allocation
// holds for every pass of a recycled WAL segment. Other filesystems reject the attribute, which is ignored.
func disableCopyOnWrite(descriptor int) {
	const noCopyOnWriteFlag = 0x00800000 // FS_NOCOW_FL.
	if flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWriteFlag))
	}
}

// sleepThread blocks the calling thread. Unlike time.Sleep, it is accurate below one millisecond.
func sleepThread(duration time.Duration) {
	interval := unix.NsecToTimespec(duration.Nanoseconds())
	_ = unix.Nanosleep(&interval, nil) // The caller repeats an interrupted sleep.
}

// populateHugePage faults data in from a system call. A goroutine in a page fault, which can take 20 ms for a huge page
// in a virtual machine, would extend the runtime's stop-the-world pauses. Both calls are hints, so their errors are ignored.
func populateHugePage(data []byte) {
	_ = unix.Madvise(data, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(data, unix.MADV_POPULATE_WRITE)
}
