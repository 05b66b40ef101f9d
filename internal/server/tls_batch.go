package server

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
)

// tlsRecordBytes is the most plaintext in a TLS record.
const tlsRecordBytes = 16 << 10

// batchingSession is a TLS session that writes the records of one Write with one system call. On its own, crypto/tls
// makes one for each record. Write may have one caller at a time.
type batchingSession struct {
	net.Conn
	source    *connection // The session's socket.
	isWriting atomic.Bool
}

// recordBatch collects what a session writes to its socket. The session's reader writes too, such as a key update.
type recordBatch struct {
	mutex   sync.Mutex    // Held during each write to the socket, which keeps the records in order.
	records *bytes.Buffer // Nil outside batchingSession.Write.
}

var recordBufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func newBatchingSession(session net.Conn) *batchingSession {
	return &batchingSession{Conn: session, source: session.LocalAddr().(connectionAddress).connection}
}

func (s *batchingSession) Write(data []byte) (int, error) {
	if len(data) <= tlsRecordBytes {
		return s.Conn.Write(data)
	}
	s.isWriting.Store(true)
	defer s.isWriting.Store(false)
	batch, records := &s.source.batch, recordBufferPool.Get().(*bytes.Buffer)
	defer recordBufferPool.Put(records)
	defer records.Reset()
	batch.mutex.Lock()
	batch.records = records
	batch.mutex.Unlock()

	byteCount, err := s.Conn.Write(data)

	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	batch.records = nil
	if _, socketError := records.WriteTo(s.source.Conn); socketError != nil {
		return 0, socketError
	}
	return byteCount, err
}

// Close interrupts a Write, as crypto/tls does, instead of waiting to send an alert after it.
func (s *batchingSession) Close() error {
	if s.isWriting.Load() {
		return s.source.Close()
	}
	return s.Conn.Close()
}

// writeOrCollect writes data to socket, unless a batch is open.
func (b *recordBatch) writeOrCollect(socket net.Conn, data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.records != nil {
		return b.records.Write(data)
	}
	return socket.Write(data)
}
