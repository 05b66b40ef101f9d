package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// connection is a socket to one peer for one class. Both ends may send on it.
type connection struct {
	socket  net.Conn
	raw     syscall.RawConn
	tls     *tlsStream // Nil without TLS.
	link    *link      // Set once the peer is authenticated.
	wasUsed atomic.Bool

	isRetiring atomic.Bool
	closeOnce  sync.Once
	closed     chan struct{}
	closeCause error // Valid once closed is closed.

	writeMutex sync.Mutex
	vector     net.Buffers // A field, so that it does not escape on each write.
	direct     directWriter
}

func newConnection(socket net.Conn) (*connection, error) {
	system, ok := socket.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("the peer listener returned a %T, expected a TCP connection", socket)
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return nil, err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) { optionErr = setUnacknowledgedTimeout(int(descriptor), unacknowledgedTimeout) })
	if err := errors.Join(err, optionErr); err != nil {
		return nil, fmt.Errorf("set the retransmission timeout: %w", err)
	}
	c := &connection{socket: socket, raw: raw, closed: make(chan struct{})}
	c.direct.writeFunction = c.direct.writeOnce
	c.wasUsed.Store(true)
	return c, nil
}

func (c *connection) getReader() io.Reader {
	if c.tls != nil {
		return c.tls.session
	}
	return c.socket
}

// closeWithCause closes the socket. The first cause is kept.
func (c *connection) closeWithCause(cause error) {
	c.closeOnce.Do(func() {
		c.closeCause = cause
		c.link.detachConnection(c)
		close(c.closed)
		_ = c.socket.Close()
	})
}

// writeBuffers blocks until the kernel has taken the rest of a direct write and then buffers.
// It consumes buffers, and closes the connection on failure.
func (c *connection) writeBuffers(buffers [][]byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	var err error
	if len(c.direct.unwritten) > 0 {
		_, err = c.socket.Write(c.direct.unwritten)
		c.direct.unwritten = nil
	}
	if err == nil && c.tls != nil {
		err = c.tls.writeBuffers(buffers)
	} else if err == nil {
		c.vector = buffers
		_, err = c.vector.WriteTo(c.socket)
	}
	if err != nil {
		c.closeWithCause(err)
	}
}

// tryWriteFrame writes a frame without blocking, and reports whether it took the frame. Unless
// isComplete is set too, the caller must have writeBuffers called for the rest.
func (c *connection) tryWriteFrame(parts [][]byte, size int) (isTaken, isComplete bool) {
	if c.tls != nil || !c.writeMutex.TryLock() {
		return false, false
	}
	defer c.writeMutex.Unlock()
	d := &c.direct
	if len(d.unwritten) > 0 {
		return false, false
	}
	d.buffer = appendFrameHeader(d.buffer[:0], uint32(size), parts)
	for _, part := range parts {
		d.buffer = append(d.buffer, part...)
	}
	d.unwritten = d.buffer
	_ = c.raw.Write(d.writeFunction) // A failure leaves unwritten bytes, and recurs in writeBuffers.
	return true, len(d.unwritten) == 0
}

// directWriter holds the state of tryWriteFrame.
type directWriter struct {
	buffer        []byte
	unwritten     []byte             // The end of buffer.
	writeFunction func(uintptr) bool // writeOnce, bound once to avoid an allocation for each frame.
}

func (d *directWriter) writeOnce(descriptor uintptr) bool {
	if count, _ := syscall.Write(int(descriptor), d.unwritten); count > 0 {
		d.unwritten = d.unwritten[count:]
	}
	return true
}

// retire asks the peer to close the connection, so that neither end reports a disconnect.
// Frames that the peer has already sent are still delivered.
func (c *connection) retire() {
	if c.isRetiring.Swap(true) {
		return
	}
	c.link.detachConnection(c)
	_ = c.socket.SetDeadline(time.Now().Add(handshakeTimeout))
	c.writeBuffers([][]byte{appendFrameHeader(nil, closeMarker, nil)})
}
