package gctuner

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// ReserveHugePages grows the heap by sizeBytes of untouched address space, and asks the kernel to back it with huge pages.
func ReserveHugePages(sizeBytes int) {
	region := make([]byte, sizeBytes)
	start := -uintptr(unsafe.Pointer(&region[0])) % hugePageBytes
	_ = unix.Madvise(region[start:], unix.MADV_HUGEPAGE)
	runtime.GC()
}
