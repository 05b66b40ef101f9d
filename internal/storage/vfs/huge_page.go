package vfs

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
)

const hugePageBytes = 2 << 20

// HugePage is memory outside the Go heap that is physically contiguous if the kernel has a transparent huge page
// for it. A direct write from it is then one segment for the device, instead of one for each 4 KiB. See journal/wal.md.
type HugePage struct {
	// Data is unmapped once the HugePage is unreachable, so whoever holds a part of it must hold the HugePage too.
	Data []byte
}

// AllocateHugePage returns a zeroed HugePage. Like the Go heap, it panics if the process is out of memory.
func AllocateHugePage() *HugePage {
	mapping, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("map %d bytes of memory: %v", 2*hugePageBytes, err))
	}
	page := &HugePage{Data: sliceAligned(mapping, hugePageBytes, hugePageBytes)}
	populateHugePage(page.Data)
	memorylimit.AddMappedBytes(hugePageBytes)
	runtime.AddCleanup(page, unmapHugePage, mapping)
	return page
}

func unmapHugePage(mapping []byte) {
	_ = unix.Munmap(mapping)
	memorylimit.AddMappedBytes(-hugePageBytes)
}
