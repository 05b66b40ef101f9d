package gctuner

import (
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// Clearing a huge page takes about 0.1 ms. If a virtual machine's host backs its memory on demand, it takes 10 ms.
	maxFaultTime   = 3 * time.Millisecond
	probePageCount = 8
)

// ReserveHugePages asks the kernel to back the next sizeBytes of the heap with transparent huge pages. A backlog grows the
// heap, and the faults of small pages then slow the loops further. The heap keeps small pages if a huge page's fault would
// stall its loop. Call it at startup. See journal/peak-rate.md.
func ReserveHugePages(sizeBytes int) {
	if areHugePageFaultsShort() {
		_ = unix.Madvise(make([]byte, sizeBytes), unix.MADV_HUGEPAGE) // This touches no memory.
		debug.FreeOSMemory()
	}
}

func areHugePageFaultsShort() bool {
	mapping, err := unix.Mmap(-1, 0, probePageCount*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(mapping) }()
	isShort := unix.Madvise(mapping, unix.MADV_HUGEPAGE) == nil
	for offset := 0; isShort && offset < len(mapping); offset += hugePageBytes {
		startTime := time.Now()
		mapping[offset] = 1
		isShort = time.Since(startTime) < maxFaultTime
	}
	return isShort
}
