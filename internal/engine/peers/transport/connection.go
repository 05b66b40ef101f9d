package transport

import (
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// vectorSocket is a connection of which one goroutine at a time writes.
type vectorSocket interface {
	net.Conn
	// writeVector writes all of buffers, whose slice it consumes.
	writeVector(buffers [][]byte) error
}

// connection is a socket to one peer for one class. Both ends may send on it.
type connection struct {
	socket  vectorSocket
	raw     syscall.RawConn // Of socket.
	tls     *tlsStream      // Nil without TLS.
	link    *link           // Set once the peer is authenticated.
	wasUsed atomic.Bool

	processID uint64 // Of the peer.
	// introduction is the peer's first one.
	introduction []byte
	liveness     liveness
	keys         keyProofs
	// sentIntroduction is protected by TCP.mutex once the connection has started.
	sentIntroduction []byte

	isRetiring atomic.Bool
	closeOnce  sync.Once
	closed     chan struct{}
	closeCause error // Valid once closed is closed.

	writeMutex sync.Mutex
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
	c := &connection{socket: newRawSocket(socket, raw), raw: raw, closed: make(chan struct{})}
	c.wasUsed.Store(true)
	return c, nil
}

// Read implements io.Reader.
func (c *connection) Read(data []byte) (int, error) {
	c.liveness.isReading.Store(true)
	defer c.liveness.recordRead()
	if c.tls != nil {
		return c.tls.session.Read(data)
	}
	return c.socket.Read(data)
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

// writeBuffers blocks until the kernel has taken buffers, whose slice it consumes. It closes
// the connection on failure.
func (c *connection) writeBuffers(buffers [][]byte) {
	if err := c.writeToSocket(buffers); err != nil {
		c.closeWithCause(err)
	}
}

func (c *connection) writeToSocket(buffers [][]byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.liveness.hasWritten.Store(true)
	if c.tls != nil {
		return c.tls.writeBuffers(buffers)
	}
	return c.socket.writeVector(buffers)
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
