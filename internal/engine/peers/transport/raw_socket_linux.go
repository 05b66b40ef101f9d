package transport

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawTransferBytes bounds one system call, which the collector cannot interrupt.
const maxRawTransferBytes = 256 << 10

// rawSocket reads and writes without releasing the goroutine's processor. Those calls never sleep, but a large one takes so long
// that the runtime would give its processor to another thread. See journal/peak-rate.md.
type rawSocket struct {
	net.Conn
	raw syscall.RawConn

	reading, writing rawTransfer
}

// rawTransfer is the state of one direction. Its attempt is allocated once.
type rawTransfer struct {
	mutex     sync.Mutex
	vectors   []unix.Iovec
	byteCount int
	err       error
	attempt   func(descriptor uintptr) (isDone bool)
}

func newRawSocket(socket net.Conn, raw syscall.RawConn) vectorSocket {
	s := &rawSocket{Conn: socket, raw: raw}
	s.reading.attempt = func(descriptor uintptr) bool { return s.reading.callSystem("readv", unix.SYS_READV, descriptor) }
	s.writing.attempt = func(descriptor uintptr) bool { return s.writing.callSystem("writev", unix.SYS_WRITEV, descriptor) }
	return s
}

func (t *rawTransfer) callSystem(name string, number, descriptor uintptr) (isDone bool) {
	for {
		count, _, errno := unix.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(&t.vectors[0])), uintptr(len(t.vectors)))
		if errno == 0 {
			t.byteCount = int(count)
		} else if errno == unix.EINTR {
			continue
		} else if errno != unix.EAGAIN {
			t.err = os.NewSyscallError(name, errno)
		}
		return errno != unix.EAGAIN
	}
}

// transferBytes makes one system call for the start of buffers, once await has found the socket ready.
func (t *rawTransfer) transferBytes(await func(func(uintptr) bool) error, buffers ...[]byte) (int, error) {
	const maxVectorCount = 1024 // IOV_MAX.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.vectors, t.byteCount, t.err = t.vectors[:0], 0, nil
	for index, freeBytes := 0, maxRawTransferBytes; index < len(buffers) && freeBytes > 0 && len(t.vectors) < maxVectorCount; index++ {
		if sizeBytes := min(len(buffers[index]), freeBytes); sizeBytes > 0 {
			t.vectors, freeBytes = append(t.vectors, unix.Iovec{Base: &buffers[index][0]}), freeBytes-sizeBytes
			t.vectors[len(t.vectors)-1].SetLen(sizeBytes)
		}
	}
	if len(t.vectors) == 0 {
		return 0, nil
	}
	err := await(t.attempt)
	clear(t.vectors)
	return t.byteCount, cmp.Or(err, t.err)
}

func (s *rawSocket) Read(data []byte) (int, error) {
	count, err := s.reading.transferBytes(s.raw.Read, data)
	if count == 0 && err == nil && len(data) > 0 {
		err = io.EOF
	}
	return count, err
}

func (s *rawSocket) writeVector(buffers [][]byte) error {
	for len(buffers) > 0 {
		count, err := s.writing.transferBytes(s.raw.Write, buffers...)
		if err != nil {
			return err
		}
		for ; len(buffers) > 0 && count >= len(buffers[0]); buffers = buffers[1:] {
			count -= len(buffers[0])
		}
		if count > 0 {
			buffers[0] = buffers[0][count:]
		}
	}
	return nil
}

// Write may report too few bytes with an error.
func (s *rawSocket) Write(data []byte) (int, error) {
	if err := s.writeVector([][]byte{data}); err != nil {
		return 0, err
	}
	return len(data), nil
}
