package transport

import (
	"errors"
	"net"
	"testing"
)

func TestUnreadBytesCountAsSocketMemory(t *testing.T) {
	const sizeBytes = 16 << 10
	listener := listenOnLoopback(t, "127.0.0.1:0")
	defer func() { _ = listener.Close() }()
	sender, dialErr := net.Dial("tcp", listener.Addr().String())
	if dialErr != nil {
		t.Fatal(dialErr)
	}
	defer func() { _ = sender.Close() }()
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	c, connectionErr := newConnection(socket)
	_, writeErr := sender.Write(make([]byte, sizeBytes))
	_, readErr := socket.Read(make([]byte, 1))
	if err := errors.Join(connectionErr, writeErr, readErr); err != nil {
		t.Fatal(err)
	}
	transport := &TCP{connections: map[*connection]struct{}{c: {}}}
	if actual := transport.MeasureSocketBytes(); actual == 0 {
		t.Errorf("memory of a socket with unread bytes = %d, expected more than 0", actual)
	}
	if _ = socket.Close(); transport.MeasureSocketBytes() != 0 {
		t.Errorf("memory of a closed socket = %d, expected 0", transport.MeasureSocketBytes())
	}
}
