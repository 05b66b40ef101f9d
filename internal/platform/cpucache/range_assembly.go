//go:build amd64 || arm64

package cpucache

import "unsafe"

// prefetchRange prefetches each cache line of the sizeBytes at address. It never faults.
//
//go:noescape
func prefetchRange(address unsafe.Pointer, sizeBytes uintptr)

// prefetchLines prefetches the lines at count addresses, at least one.
//
//go:noescape
func prefetchLines(addresses *uintptr, count int)
