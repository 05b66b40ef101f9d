package gctuner

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// ReserveHugePages asks the kernel to back the next sizeBytes that the heap grows by with transparent huge pages.
// In a virtual machine, a page walk otherwise adds to most cache misses. It touches no memory. Call it at startup.
func ReserveHugePages(sizeBytes int) {
	_ = unix.Madvise(make([]byte, sizeBytes), unix.MADV_HUGEPAGE) // It fails if the kernel has no huge pages.
	debug.FreeOSMemory()
}
