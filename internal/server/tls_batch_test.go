package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type writeCountingSocket struct {
	net.Conn
	writeCount atomic.Int32
}

func (s *writeCountingSocket) Write(data []byte) (int, error) {
	s.writeCount.Add(1)
	return s.Conn.Write(data)
}

func runBatchingSession(t *testing.T, test func(t *testing.T, session net.Conn, socket *writeCountingSocket, peer *tls.Conn)) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	synctest.Test(t, func(t *testing.T) {
		serverEnd, clientEnd := net.Pipe()
		defer func() { _ = clientEnd.Close() }()
		socket := &writeCountingSocket{Conn: serverEnd}
		session := tls.Server((&connectionTable{maxCount: 1}).addConnection(socket, nil), certified.TLS.Clone())
		peer := tls.Client(clientEnd, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // Both ends are in this test.
		go func() { _ = peer.Handshake() }()
		must(0, session.Handshake())
		socket.writeCount.Store(0)
		test(t, newBatchingSession(session), socket, peer)
	})
}

func TestLargeTLSWriteIsOneWriteToTheSocket(t *testing.T) {
	runBatchingSession(t, func(t *testing.T, session net.Conn, socket *writeCountingSocket, peer *tls.Conn) {
		expected := bytes.Repeat([]byte("abcdefg"), 10_000)
		go func() {
			for _, part := range [][]byte{expected[:40_000], expected[40_000:40_010], expected[40_010:]} {
				must(session.Write(part))
			}
		}()
		actual := make([]byte, len(expected))
		if must(io.ReadFull(peer, actual)); !bytes.Equal(actual, expected) || socket.writeCount.Load() != 3 {
			t.Errorf("received equal data = %t in %d writes, expected true in 3", bytes.Equal(actual, expected), socket.writeCount.Load())
		}
	})
}

func TestCloseInterruptsALargeTLSWrite(t *testing.T) {
	runBatchingSession(t, func(t *testing.T, session net.Conn, _ *writeCountingSocket, _ *tls.Conn) {
		result, startTime := make(chan error), time.Now()
		go func() { result <- getError(session.Write(make([]byte, 40_000))) }()
		synctest.Wait()
		_ = session.Close()
		if err := <-result; err == nil || time.Since(startTime) > 0 {
			t.Errorf("the write ended with %v after %v, expected an error at once", err, time.Since(startTime))
		}
	})
}
