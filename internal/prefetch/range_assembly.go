//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadRange prefetches each cache line of the sizeBytes at address. It never faults.
//
//go:noescape
func loadRange(address unsafe.Pointer, sizeBytes uintptr)
