package vfs

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hollowmere/fairlog/internal/knob"
)

var (
	isHuge    = knob.GetInt("K_HUGE", 0) == 1
	hugeMutex sync.Mutex
	hugeRest  []byte
)

func allocateHuge(sizeBytes int) []byte {
	hugeMutex.Lock()
	defer hugeMutex.Unlock()
	if len(hugeRest) < sizeBytes {
		hugeRest, _ = unix.Mmap(-1, 0, 66<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		_ = unix.Madvise(hugeRest, unix.MADV_HUGEPAGE)
		hugeRest = hugeRest[-uintptr(unsafe.Pointer(&hugeRest[0]))%(2<<20):][:64<<20]
	}
	data := hugeRest[:sizeBytes:sizeBytes]
	hugeRest = hugeRest[sizeBytes:]
	return data
}
