package server

import (
	"encoding/binary"
	"math"
	"net"
	"time"

	"golang.org/x/net/http2"

	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	frameHeaderBytes = 9
	// handshakeFrameCount is more than a client sends up to its first token.
	handshakeFrameCount = 16
)

// frameHeader is the header of an HTTP/2 frame.
type frameHeader [frameHeaderBytes]byte

func (h *frameHeader) getLength() int { return int(h[0])<<16 | int(h[1])<<8 | int(h[2]) }

func (h *frameHeader) getType() http2.FrameType { return http2.FrameType(h[3]) }

func (h *frameHeader) hasFlag(flag http2.Flags) bool { return http2.Flags(h[4]).Has(flag) }

func (h *frameHeader) getStreamID() uint32 { return binary.BigEndian.Uint32(h[5:]) & math.MaxInt32 }

// frameScanner finds the frames in one direction of a connection.
type frameScanner struct {
	skippedBytes int // Until the next frame.
	header       frameHeader
	headerBytes  int // What has been read of header.
}

// scanFrames advances past data, and visits each header that ends in it.
func (s *frameScanner) scanFrames(data []byte, visit func(*frameHeader)) {
	for s.skippedBytes < len(data) {
		byteCount := copy(s.header[s.headerBytes:], data[s.skippedBytes:])
		data, s.skippedBytes = data[s.skippedBytes+byteCount:], 0
		if s.headerBytes += byteCount; s.headerBytes == frameHeaderBytes {
			s.skippedBytes, s.headerBytes = s.header.getLength(), 0
			visit(&s.header)
		}
	}
	s.skippedBytes -= len(data)
}

func (s *frameScanner) countFrames(data []byte) (frameCount int) {
	s.scanFrames(data, func(*frameHeader) { frameCount++ })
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
