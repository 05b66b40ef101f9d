package transport

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
)

const (
	maxTLSHandshakeBytes = 64 << 10 // Read from a peer before it is authenticated.
	tlsRecordBytes       = 16 << 10
	tlsSocketBufferBytes = 128 << 10
	tlsExporterLabel     = "EXPORTER-fairlog-peer"
)

// tlsStream is a TLS session that makes one system call for many records. On its own, crypto/tls
// makes one for each record.
type tlsStream struct {
	session *tls.Conn
	socket  *batchingSocket
	records *bufio.Writer // Joins small parts into full records.
}

func newTLSStream(socket net.Conn, newSession func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *tlsStream {
	batching := &batchingSocket{Conn: socket, reader: io.LimitedReader{R: socket, N: maxTLSHandshakeBytes}}
	return &tlsStream{session: newSession(batching, config), socket: batching}
}

// runHandshake returns a value that is unique to the session.
func (s *tlsStream) runHandshake() ([]byte, error) {
	if err := s.session.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	state := s.session.ConnectionState()
	if len(state.PeerCertificates) == 0 {
		return nil, newProtocolError("the peer presented no TLS certificate")
	}
	return state.ExportKeyingMaterial(tlsExporterLabel, nil, nonceBytes)
}

// finishHandshake removes the read limit and allocates the buffers, once the peer is authenticated.
func (s *tlsStream) finishHandshake() {
	s.socket.reader = io.LimitedReader{R: bufio.NewReaderSize(s.socket.Conn, tlsSocketBufferBytes), N: math.MaxInt64}
	s.socket.writer = bufio.NewWriterSize(s.socket.Conn, tlsSocketBufferBytes)
	s.records = bufio.NewWriterSize(s.session, tlsRecordBytes)
}

func (s *tlsStream) writeBuffers(buffers [][]byte) error {
	for _, buffer := range buffers {
		if _, err := s.records.Write(buffer); err != nil {
			return err
		}
	}
	if err := s.records.Flush(); err != nil {
		return err
	}
	s.socket.mutex.Lock()
	defer s.socket.mutex.Unlock()
	return s.socket.writer.Flush()
}

// batchingSocket is the socket below a TLS session.
type batchingSocket struct {
	net.Conn
	reader io.LimitedReader

	mutex  sync.Mutex    // A session also writes alerts from its reading goroutine.
	writer *bufio.Writer // Nil during the handshake.
}

func (s *batchingSocket) Read(data []byte) (int, error) { return s.reader.Read(data) }

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}
