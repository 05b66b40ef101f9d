package vfs

import (
	"io"
	"syscall"
	"time"
	"unsafe"
)

// A goroutine keeps its scheduler slot (its P) during a system call until the runtime notices, which
// it does not for calls of about 100 microseconds. A few jobs that each issue many such reads then hold
// every P while they wait for the disk, and the event loop and the network poller wait 10 ms or more.
// Direct reads therefore release their P first. The runtime guarantees these two functions to other
// packages (go.dev/issue/67401). See journal/long-running.md.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// callBlocking is syscall.Syscall6 for a call that is known to wait. Pointer arguments are moved to the heap.
//
//go:uintptrescapes
//go:nosplit
//go:norace
func callBlocking(number, first, second, third, fourth uintptr) (uintptr, syscall.Errno) {
	enterBlockingSyscall()
	result, _, errno := syscall.RawSyscall6(number, first, second, third, fourth, 0, 0)
	exitSyscall()
	return result, errno
}

// ReadAt implements File.
func (f directFile) ReadAt(data []byte, offset int64) (count int, err error) {
	isAtEnd := false
	err = f.callWithDescriptor("pread", func(descriptor int) error {
		for count < len(data) && !isAtEnd {
			readBytes, errno := callBlocking(syscall.SYS_PREAD64, uintptr(descriptor),
				uintptr(unsafe.Pointer(&data[count])), uintptr(len(data)-count), uintptr(offset)+uintptr(count))
			if errno != 0 {
				return errno
			}
			count += int(readBytes)
			isAtEnd = readBytes == 0 || readBytes%BlockBytes != 0
		}
		return nil
	})
	if err == nil && count < len(data) {
		err = io.EOF
	}
	return count, err
}

// sleepLikeRead is sleepThread for the modelled time of a read.
func sleepLikeRead(duration time.Duration) {
	interval := syscall.NsecToTimespec(duration.Nanoseconds())
	_, _ = callBlocking(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0, 0) // The caller repeats an interrupted sleep.
}
