package server

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/http2"

	"github.com/hollowmere/fairlog/internal/server/http2frame"
)

// A closed connection waits for no processor time, so gRPC would refuse all its buffered calls at once.
func TestBufferedFramesOfAClosedConnectionAreNotRead(t *testing.T) {
	frames := bytes.NewBufferString(http2.ClientPreface)
	for range 2 {
		must(0, http2.NewFramer(frames, nil).WriteSettings())
	}
	source := &connection{closed: make(chan struct{})}
	table := newStreamTable(source)
	table.reader = bufio.NewReader(frames)
	must(io.ReadFull(table, make([]byte, len(http2.ClientPreface)+http2frame.HeaderBytes)))
	close(source.closed)
	if byteCount, err := table.Read(make([]byte, http2frame.HeaderBytes)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("read after the close = %d bytes, error %v, expected %v", byteCount, err, net.ErrClosed)
	}
}

func TestUnreadRefusalsFitTheMemoryOfAConnection(t *testing.T) {
	const callCount, socketBufferBytes = 9000, 4096
	f := startFixture(t)
	c := f.dialWithoutWindow()
	c.token = "invalid"
	c.waitForHeaders(c.sendHeaders("/unknown/Method"))
	must(0, c.socket.(*net.TCPConn).SetReadBuffer(socketBufferBytes))
	for _, accepted := range f.leader.connections.listConnections() {
		must(0, accepted.Conn.(*net.TCPConn).SetWriteBuffer(socketBufferBytes))
	}
	go func() {
		for range callCount {
			c.sendHeaders("/unknown/Method")
		}
	}()
	registry, refusalCount := prometheus.NewRegistry(), 0
	registry.MustRegister(f.leader.counters.authenticationFailures)
	for previousCount := -1; refusalCount > previousCount && refusalCount <= callCount; {
		time.Sleep(250 * time.Millisecond)
		previousCount, refusalCount = refusalCount, int(must(registry.Gather())[0].Metric[0].GetCounter().GetValue())
	}
	// Each refusal has a HEADERS and a RST_STREAM frame, and the kernel doubles the sizes of both socket buffers.
	if minUnsentBytes := refusalCount*2*http2frame.HeaderBytes - 4*socketBufferBytes; minUnsentBytes > connectionBytes {
		t.Errorf("%d refusals have at least %d unsent bytes, expected at most %d", refusalCount, minUnsentBytes, connectionBytes)
	}
}
