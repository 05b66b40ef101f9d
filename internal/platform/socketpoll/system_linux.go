package socketpoll

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventSet is an edge-triggered epoll instance.
type eventSet struct{ descriptor, interruptDescriptor int }

type eventBuffer struct {
	received  [BatchSize]unix.EpollEvent
	converted [BatchSize]event
}

func openEventSet() (s eventSet, err error) {
	if s.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return s, err
	}
	if s.interruptDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err != nil {
		closeDescriptor(s.descriptor)
		return s, err
	}
	if err = unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, s.interruptDescriptor, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
		s.close()
	}
	return s, err
}

// interruptWaits makes each collectEvents return at once, with an event of no socket.
func (s eventSet) interruptWaits() {
	_, _ = unix.Write(s.interruptDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // It cannot fail for one small value.
}

func (s eventSet) close() {
	closeDescriptor(s.descriptor)
	closeDescriptor(s.interruptDescriptor)
}

func (s eventSet) addSocket(descriptor int) error {
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLPRI | unix.EPOLLET
	return unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
}

func (s eventSet) removeSocket(descriptor int) {
	_ = unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// collectEvents blocks the thread if mayWait is set. Go's poller would wake another thread for each event, also while a worker runs.
func (s eventSet) collectEvents(buffer *eventBuffer, mayWait bool) []event {
	timeout := 0
	if mayWait {
		timeout = -1
	}
	eventCount, err := unix.EpollWait(s.descriptor, buffer.received[:], timeout)
	if errors.Is(err, unix.EINTR) {
		return nil
	} else if err != nil {
		panic(fmt.Sprintf("epoll_wait on descriptor %d: %v", s.descriptor, err))
	}
	// A read also ends early at an urgent byte.
	const hangUpEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR | unix.EPOLLPRI
	for index, received := range buffer.received[:eventCount] {
		buffer.converted[index] = event{int(received.Fd), received.Events&(unix.EPOLLIN|hangUpEvents) != 0, received.Events&hangUpEvents != 0}
	}
	return buffer.converted[:eventCount]
}

func duplicateSocket(connection *net.TCPConn) (duplicate int, err error) {
	raw, rawError := connection.SyscallConn()
	if rawError == nil {
		rawError = raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	}
	return duplicate, cmp.Or(rawError, err)
}

func closeDescriptor(descriptor int) { _ = unix.Close(descriptor) }

func receiveBytes(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, unix.MSG_DONTWAIT)
}

func hasUnreadBytes(descriptor int) bool {
	byteCount, _ := transferBytes(unix.SYS_RECVFROM, descriptor, make([]byte, 1), unix.MSG_DONTWAIT|unix.MSG_PEEK)
	return byteCount > 0
}

func sendBytes(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

// transferBytes never sleeps, so it keeps its processor. Unlike read and write, its system calls skip the file layer.
func transferBytes(number uintptr, descriptor int, data []byte, flags uintptr) (int, error) {
	byteCount, _, errno := unix.RawSyscall6(number, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
