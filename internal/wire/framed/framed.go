// Package framed carries an AppendStream on a connection of its own, without HTTP/2. The SDK and the
// node then read and write the socket on the goroutines that use the messages. See journal/append-transport.md.
//
// The client connects to the gRPC port, with TLS if that has it, and sends Preface. After that each
// side sends frames: one byte of Kind, the payload's size as a big-endian uint32, and the payload.
package framed

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/socketpoll"
)

// Preface has the length of HTTP/2's preface and another first byte, so a node without this protocol rejects it at once.
const Preface = "fairlog append stream 1\n"

// Kind is the type of a frame. None is 0, with which an HTTP/2 server's first frame starts.
type Kind byte

// The kinds of frames.
const (
	// Open is each side's first frame. The client's has its authorization header, and the node's accepts the stream.
	// That one has the node's ID in decimal, or is empty from the release c141ecf.
	Open Kind = 1 + iota
	// Message has an AppendBatch or an AppendResultBatch.
	Message
	// End is a side's last frame. The node's has a Failure unless it only answers the client's, and can replace its Open.
	End
	// Ping is empty, and the node echoes it. The node also sends it for Connection.ProgressInterval.
	Ping
)

const (
	headerBytes = 5
	// readBufferBytes holds a small message, so that it takes one system call. Larger ones bypass the buffer.
	readBufferBytes = 8 << 10
)

// Connection reads and writes frames. One goroutine may read while any number write.
type Connection struct {
	net.Conn
	// ProgressInterval, unless 0, is the period of the Pings that the reader sends while a payload keeps arriving.
	// They replace the echo of a Ping that is queued behind that payload.
	ProgressInterval time.Duration

	// Polled is the socket below Conn if a poller has it, and otherwise nil. See polled.go.
	Polled *socketpoll.Socket
	// ReadRegions and WriteRegions are set by FindRegions.
	ReadRegions, WriteRegions SocketRegions

	unread       []byte // Precedes reader.
	reader       *bufio.Reader
	header       [headerBytes]byte
	nextPingTime time.Time // For ProgressInterval. Zero while a header is read.
}

// NewConnection wraps a socket whose Preface has been sent or received.
func NewConnection(socket net.Conn) *Connection {
	return &Connection{Conn: socket, reader: bufio.NewReaderSize(socket, readBufferBytes)}
}

// ReadHeader starts the next frame. The caller checks its size, and then reads all of its payload.
func (c *Connection) ReadHeader() (kind Kind, sizeBytes int, err error) {
	c.nextPingTime = time.Time{}
	if _, err = c.AppendPayload(c.header[:0], headerBytes); c.ProgressInterval > 0 {
		c.nextPingTime = time.Now().Add(c.ProgressInterval)
	}
	return Kind(c.header[0]), int(binary.BigEndian.Uint32(c.header[1:])), err
}

// AppendPayload appends the next byteCount bytes to buffer. It never returns io.EOF, because only End ends a stream.
func (c *Connection) AppendPayload(buffer []byte, byteCount int) ([]byte, error) {
	start := len(buffer)
	buffer = slices.Grow(buffer, byteCount)[:start+byteCount]
	_, err := io.ReadFull(progressReader{c}, buffer[start:])
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return buffer, err
}

// progressReader implements Connection.ProgressInterval.
type progressReader struct{ *Connection }

func (r progressReader) Read(buffer []byte) (int, error) {
	if len(r.unread) > 0 {
		byteCount := copy(buffer, r.unread)
		r.unread = r.unread[:copy(r.unread, r.unread[byteCount:])]
		return byteCount, nil
	}
	byteCount, err := r.reader.Read(buffer)
	if err == nil && !r.nextPingTime.IsZero() && time.Until(r.nextPingTime) <= 0 {
		err = r.WriteFrame(Ping, nil)
		r.nextPingTime = time.Now().Add(r.ProgressInterval)
	}
	return byteCount, err
}

// WriteFrame sends a frame with one write, which TCP and TLS connections do not interleave with another.
func (c *Connection) WriteFrame(kind Kind, payload []byte) error {
	buffer := NewBuffer(len(payload))
	defer buffer.Free()
	copy(buffer.Extend(len(payload)), payload)
	return c.writeBuffer(kind, buffer)
}

// SendMsg is that of a gRPC stream, for a Buffer.
func (c *Connection) SendMsg(message any) error {
	return c.writeBuffer(Message, message.(Buffer))
}

func (c *Connection) writeBuffer(kind Kind, buffer Buffer) error {
	if err := c.queueBuffer(kind, buffer); err != nil || c.Polled == nil {
		return err
	}
	return c.Polled.AwaitSent()
}

func (c *Connection) queueBuffer(kind Kind, buffer Buffer) error {
	frame := *buffer.data
	frame[0] = byte(kind)
	binary.BigEndian.PutUint32(frame[1:], uint32(buffer.SizeVT()))
	_, err := c.Write(frame)
	return err
}
