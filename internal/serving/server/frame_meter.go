package server

import (
	"net"
	"time"

	"golang.org/x/net/http2"

	"github.com/hollowmere/fairlog/internal/serving/gate"
)

const (
	// An HTTP/2 frame's header starts with the size of its payload.
	frameHeaderBytes = 9
	frameLengthBytes = 3
	// handshakeFrameCount is more than a client sends up to its first token.
	handshakeFrameCount = 16
)

// frameMeter charges for the HTTP/2 frames that gRPC reads. One read can have thousands, which reach no handler.
type frameMeter struct {
	net.Conn
	source    *connection
	anonymous *gate.Account // Pays until source has a payer.

	skippedBytes        int // Until the next frame.
	length, lengthBytes int // What has been read of that frame's length.
	anonymousCount      int // Frames before a valid token.
}

// newFrameMeter wraps a socket from which http2.ClientPreface is read next.
func newFrameMeter(socket net.Conn, anonymous *gate.Account) *frameMeter {
	source := socket.LocalAddr().(connectionAddress).connection
	return &frameMeter{Conn: socket, source: source, anonymous: anonymous, skippedBytes: len(http2.ClientPreface)}
}

func (m *frameMeter) Read(buffer []byte) (int, error) {
	byteCount, err := m.Conn.Read(buffer)
	frameCount := m.countFrames(buffer[:byteCount])
	work := time.Duration(frameCount) * gate.FrameWork
	if payer := m.source.payer.Load(); payer != nil {
		payer.ChargeWork(work)
	} else if m.anonymousCount > handshakeFrameCount {
		m.anonymous.AwaitWork(m.source.closed, work)
	} else {
		m.anonymousCount += frameCount
	}
	return byteCount, err
}

// countFrames advances past data, and returns the number of frames whose length ends in it.
func (m *frameMeter) countFrames(data []byte) (frameCount int) {
	for m.skippedBytes < len(data) {
		m.length, m.lengthBytes = m.length<<8|int(data[m.skippedBytes]), m.lengthBytes+1
		data, m.skippedBytes = data[m.skippedBytes+1:], 0
		if m.lengthBytes == frameLengthBytes {
			m.skippedBytes, m.length, m.lengthBytes = frameHeaderBytes-frameLengthBytes+m.length, 0, 0
			frameCount++
		}
	}
	m.skippedBytes -= len(data)
	return frameCount
}
