package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
)

// The parts exceed the limits of one system call, in number and in size, and the socket's buffer.
func TestSocketWritesEveryPartOnceAndReportsTheEnd(t *testing.T) {
	listener := listenOnLoopback(t, "127.0.0.1:0")
	defer func() { _ = listener.Close() }()
	dialed, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	writer, writerErr := newConnection(dialed)
	reader, readerErr := newConnection(accepted)
	if err := errors.Join(writerErr, readerErr); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = accepted.Close() }()
	source := rand.NewChaCha8([32]byte{})
	random, parts := rand.New(source), make([][]byte, 5000)
	for index := range parts {
		if parts[index] = make([]byte, random.IntN(4)); index%2000 < 5 {
			parts[index] = make([]byte, random.IntN(2<<20))
		}
		_, _ = source.Read(parts[index])
	}
	expected, written := bytes.Join(parts, nil), make(chan error, 1)
	go func() {
		written <- errors.Join(writer.socket.writeVector(slices.Concat(parts, [][]byte{nil})), dialed.Close())
	}()
	actual, err := io.ReadAll(reader)
	if err := errors.Join(err, <-written); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes with error %v, expected the %d written ones", len(actual), err, len(expected))
	}
}
