// Package socketmemory measures the kernel's buffers of a socket, which count toward the limit of a cgroup.
package socketmemory

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadQueuedBytes returns the memory of a socket's unread and unacknowledged data, or 0 if the kernel does not report it.
func ReadQueuedBytes(descriptor int) int {
	var counters [unix.SK_MEMINFO_VARS]uint32
	sizeBytes := uint32(unsafe.Sizeof(counters))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&sizeBytes)), 0)
	return int(counters[unix.SK_MEMINFO_RMEM_ALLOC]) + int(counters[unix.SK_MEMINFO_WMEM_QUEUED])
}
