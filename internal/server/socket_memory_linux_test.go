package server

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// Nothing reads the accepted sockets, as if their tenant were in debt.
func TestUnreadSocketsAreClosedWhenTheirBuffersExceedTheHeadroom(t *testing.T) {
	const floodCount, messageBytes, minSocketBytes, maxUnsentBytes = 16, 32 << 10, 128 << 10, 64 << 10
	s := &Server{
		options:     Options{Logger: slog.New(slog.DiscardHandler), Memory: memorylimit.Plan{TotalBytes: socketDivisor * minSocketBytes}},
		connections: &connectionTable{maxCount: 100, maxUnsentBytes: maxUnsentBytes},
		limiter:     tenantlimit.New(tenantlimit.Options{CoreCount: 8}), stopped: t.Context(),
	}
	listener := s.newPacedListener(must(net.Listen("tcp", "127.0.0.1:0")))
	defer func() { _ = listener.Close() }()
	connect := func(payer *tenantlimit.Account, sizeBytes int) *connection {
		client := must(net.Dial("tcp", listener.Addr().String()))
		accepted := must(listener.Accept()).(*connection)
		t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
		accepted.payer.Store(payer)
		must(client.Write(make([]byte, sizeBytes)))
		for receivedBytes := 0; receivedBytes < sizeBytes; time.Sleep(time.Millisecond) {
			accepted.controlSocket(func(descriptor int) { receivedBytes = must(unix.IoctlGetInt(descriptor, unix.SIOCINQ)) })
		}
		return accepted
	}
	other, flooder := connect(new(tenantlimit.Account), 100), new(tenantlimit.Account)
	for range floodCount {
		connect(flooder, messageBytes)
	}
	if actual := s.checkMemory(1 << 30); actual < floodCount*messageBytes || s.connections.getCount() != floodCount+1 {
		t.Fatalf("with headroom, %d sockets have %d bytes, expected %d with at least %d", s.connections.getCount(), actual, floodCount+1, floodCount*messageBytes)
	}
	s.checkMemory(0)
	if _, actual := s.connections.measureSockets(); actual > minSocketBytes || other.isRemoved {
		t.Errorf("without headroom, the sockets have %d bytes and the other tenant's is closed = %t, expected at most %d and false", actual, other.isRemoved, minSocketBytes)
	}
	actual := 0
	other.controlSocket(func(descriptor int) {
		actual = must(unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT))
	})
	if actual != maxUnsentBytes {
		t.Errorf("limit of unsent bytes = %d, expected %d", actual, maxUnsentBytes)
	}
}
