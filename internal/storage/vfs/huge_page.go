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
	// Data is unmapped by Free, or once the HugePage is unreachable, so whoever holds a part of it must hold the HugePage too.
	Data []byte

	mapping []byte
	cleanup runtime.Cleanup
}

// AllocateHugePage returns a zeroed HugePage. Like the Go heap, it panics if the process is out of memory.
func AllocateHugePage() *HugePage {
	mapping, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("map %d bytes of memory: %v", 2*hugePageBytes, err))
	}
	page := &HugePage{Data: sliceAligned(mapping, hugePageBytes, hugePageBytes), mapping: mapping}
	populateHugePage(page.Data)
	memorylimit.AddMappedBytes(hugePageBytes)
	page.cleanup = runtime.AddCleanup(page, unmapHugePage, mapping)
	return page
}

// Free unmaps Data, which nobody may access afterwards. The garbage collector does not count the page, so an unreachable
// one stays resident until the Go heap causes a collection. Call it at most once.
func (p *HugePage) Free() {
	p.cleanup.Stop()
	unmapHugePage(p.mapping)
	p.Data, p.mapping = nil, nil
}

func unmapHugePage(mapping []byte) {
	_ = unix.Munmap(mapping)
	memorylimit.AddMappedBytes(-hugePageBytes)
}
