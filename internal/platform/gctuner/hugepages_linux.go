package gctuner

import (
	"runtime"

	"github.com/hollowmere/fairlog/internal/platform/knob"
	"golang.org/x/sys/unix"
)

// ReserveHugePages grows the heap by sizeBytes of untouched address space, and asks the kernel to back it with huge pages.
func ReserveHugePages(sizeBytes int) {
	region := make([]byte, sizeBytes)
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE)
	runtime.GC()
}

func init() {
	if knob.Get("HUGE", 0) > 0 {
		ReserveHugePages(knob.Get("HUGE", 0) << 20)
	}
}
