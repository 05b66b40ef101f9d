package gctuner

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// adviseHugePages makes the next sizeBytes of the heap eligible for transparent huge pages, which the
// Go runtime does not ask for. It allocates the range without touching it and frees it again; the
// advice stays with the addresses, and the runtime reuses the lowest free ones first. A refusal by the
// kernel only costs speed.
func adviseHugePages(sizeBytes int) {
	_ = unix.Madvise(make([]byte, sizeBytes/os.Getpagesize()*os.Getpagesize()), unix.MADV_HUGEPAGE)
	runtime.GC()
}
