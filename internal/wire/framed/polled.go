package framed

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"reflect"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/platform/socketpoll"
)

// The methods of this file require Connection.Polled.

// ParkIfIdle is for the reader, between two frames. If nothing has arrived, it leaves the socket to the poller's handlers
// for some time, and returns true. Otherwise ReadHeader has data or an error.
func (c *Connection) ParkIfIdle() (hasParked bool) {
	if len(c.unread) > 0 {
		return false
	}
	c.Polled.IsNonblocking = true
	_, err := c.reader.Peek(1)
	if c.Polled.IsNonblocking = false; !errors.Is(err, socketpoll.ErrWouldBlock) {
		return false
	}
	c.Polled.Park()
	return true
}

// ServeMessages is for a socketpoll.Handler. It reads about len(buffer) bytes at most, and passes the payload of each complete Message
// to handle, which must not retain it. The reader resumes at any other frame, or at one for which handle returns false.
func (c *Connection) ServeMessages(buffer []byte, handle func(payload []byte) bool) {
	for totalBytes := 0; totalBytes < len(buffer); {
		byteCount, err := c.Read(buffer)
		if byteCount == 0 {
			if !errors.Is(err, socketpoll.ErrWouldBlock) {
				break
			}
			return
		}
		if totalBytes += byteCount; !c.handleMessages(buffer[:byteCount], handle) {
			break
		}
	}
	c.Polled.RequestReader()
}

// handleMessages reports whether it has handled all of data. It leaves the rest to ReadHeader.
func (c *Connection) handleMessages(data []byte, handle func(payload []byte) bool) bool {
	for len(data) >= headerBytes && Kind(data[0]) == Message {
		end := headerBytes + uint64(binary.BigEndian.Uint32(data[1:]))
		if end > uint64(len(data)) || !handle(data[headerBytes:end]) {
			break
		}
		data = data[end:]
	}
	c.unread = append(c.unread, data...)
	return len(data) == 0
}

// QueuingSender has a SendMsg that does not wait for the kernel. Its caller checks socketpoll.Socket.HasBacklog first.
type QueuingSender struct{ Connection *Connection }

// SendMsg is that of a gRPC stream, for a Buffer.
func (s QueuingSender) SendMsg(message any) error {
	return s.Connection.queueBuffer(Message, message.(Buffer))
}

// SocketRegions are what a read or a write accesses below its Connection: the socket, the TLS session, and the cipher with its keys.
type SocketRegions [4]cpucache.Region

// FindRegions sets ReadRegions and WriteRegions. It follows the TLS handshake, and precedes any concurrent use of c.
// The regions only select prefetches, so they may be empty or outdated.
func (c *Connection) FindRegions() {
	for direction, regions := range map[string]*SocketRegions{"in": &c.ReadRegions, "out": &c.WriteRegions} {
		regions[0] = cpucache.GetRegion(c.Polled)
		if secured, ok := c.Conn.(*tls.Conn); ok {
			cipher, cipherRegion := cpucache.FollowField(reflect.ValueOf(secured), direction, "cipher")
			_, keyRegion := cpucache.FollowField(cipher, "aead")
			regions[1], regions[2], regions[3] = cpucache.GetRegion(secured), cipherRegion, keyRegion
		}
	}
}
