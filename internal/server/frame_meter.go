package server

import (
	"net"
	"time"

	"golang.org/x/net/http2"

	"github.com/hollowmere/fairlog/internal/server/http2frame"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	// handshakeFrameCount is more than a client sends up to its first token.
	handshakeFrameCount = 16
	// maxFreeReadBytes limits a read for which nobody pays, so that its frames take less than handshakeWork.
	maxFreeReadBytes = 2 << 10
)

// frameScanner finds the frames in one direction of a connection.
type frameScanner struct {
	skippedBytes int // Until the next frame.
	header       http2frame.Header
	headerBytes  int // What has been read of header.
}

// scanFrames advances past data, and visits each header that ends in it.
func (s *frameScanner) scanFrames(data []byte, visit func(*http2frame.Header)) {
	for s.skippedBytes < len(data) {
		byteCount := copy(s.header[s.headerBytes:], data[s.skippedBytes:])
		data, s.skippedBytes = data[s.skippedBytes+byteCount:], 0
		if s.headerBytes += byteCount; s.headerBytes == http2frame.HeaderBytes {
			s.skippedBytes, s.headerBytes = s.header.GetLength(), 0
			visit(&s.header)
		}
	}
	s.skippedBytes -= len(data)
}

func (s *frameScanner) countFrames(data []byte) (frameCount int) {
	s.scanFrames(data, func(*http2frame.Header) { frameCount++ })
	return frameCount
}

// frameMeter charges for the HTTP/2 frames that gRPC reads. One read can have thousands, which reach no handler.
type frameMeter struct {
	net.Conn
	source    *connection
	anonymous *tenantlimit.Account // Pays while source has no payer.
	scanner   frameScanner
}

// newFrameMeter wraps a socket from which http2.ClientPreface is read next.
func newFrameMeter(socket net.Conn, anonymous *tenantlimit.Account) *frameMeter {
	source := socket.LocalAddr().(connectionAddress).connection
	source.freeFrameCount = handshakeFrameCount
	return &frameMeter{Conn: socket, source: source, anonymous: anonymous, scanner: frameScanner{skippedBytes: len(http2.ClientPreface)}}
}

func (m *frameMeter) Read(buffer []byte) (int, error) {
	if m.source.payer.Load() == nil && m.source.freeFrameCount > 0 {
		buffer = buffer[:min(len(buffer), maxFreeReadBytes)]
	}
	byteCount, err := m.Conn.Read(buffer)
	frameCount := m.scanner.countFrames(buffer[:byteCount])
	work := time.Duration(frameCount) * tenantlimit.FrameWork
	if payer := m.source.payer.Load(); payer != nil {
		m.source.chargeWork(payer, work)
	} else if m.source.freeFrameCount > 0 { // The read can have a token, however many frames follow it.
		m.source.freeFrameCount -= frameCount
	} else {
		m.anonymous.AwaitWork(m.source.closed, work)
	}
	return byteCount, err
}
