package server

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

const unreadSocketCount, unreadSocketBytes, minTestSocketBytes = 16, 32 << 10, 128 << 10

// startUnreadServer returns a Server whose sockets may hold minTestSocketBytes without headroom. Nothing reads them, as if their
// tenant were in debt. connect returns once sizeBytes have arrived.
func startUnreadServer(t *testing.T) (s *Server, connect func(payer *tenantlimit.Account, sizeBytes int) *connection) {
	t.Helper()
	s = &Server{
		options:     Options{Logger: slog.New(slog.DiscardHandler), Memory: memorylimit.Plan{TotalBytes: socketDivisor * minTestSocketBytes}},
		connections: &connectionTable{maxCount: 100},
		limiter:     tenantlimit.New(tenantlimit.Options{CoreCount: 8}), stopped: t.Context(),
	}
	listener := s.newPacedListener(must(net.Listen("tcp", "127.0.0.1:0")))
	t.Cleanup(func() { _ = listener.Close() })
	return s, func(payer *tenantlimit.Account, sizeBytes int) *connection {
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
}

func TestUnreadSocketsAreClosedWhenTheirBuffersExceedTheHeadroom(t *testing.T) {
	const floodBytes = unreadSocketCount * unreadSocketBytes
	s, connect := startUnreadServer(t)
	other, flooder := connect(new(tenantlimit.Account), 100), new(tenantlimit.Account)
	for range unreadSocketCount {
		connect(flooder, unreadSocketBytes)
	}
	if actual := s.checkMemory(1 << 30); actual < floodBytes || s.connections.getCount() != unreadSocketCount+1 {
		t.Fatalf("with headroom, %d sockets have %d bytes, expected %d with at least %d", s.connections.getCount(), actual, unreadSocketCount+1, floodBytes)
	}
	s.checkMemory(0)
	if _, actual := s.connections.measureSockets(); actual > minTestSocketBytes || other.isRemoved {
		t.Errorf("without headroom, the sockets have %d bytes and the other tenant's is closed = %t, expected at most %d and false", actual, other.isRemoved, minTestSocketBytes)
	}
}

func TestUnsentBytesCountAsSocketMemory(t *testing.T) {
	s, connect := startUnreadServer(t)
	accepted, data, actual := connect(new(tenantlimit.Account), 0), make([]byte, maxUnsentBytes), 0
	for index := 0; index < 10_000 && actual < maxUnsentBytes/2; index++ {
		accepted.controlSocket(func(descriptor int) { _, _ = unix.Write(descriptor, data) }) // A full socket returns EAGAIN.
		_, actual = s.connections.measureSockets()
	}
	if actual < maxUnsentBytes/2 {
		t.Errorf("the socket of a client that does not read has %d bytes, expected at least %d", actual, maxUnsentBytes/2)
	}
}

func TestSocketsStayWithinTheHeadroomBetweenChecks(t *testing.T) {
	s, connect := startUnreadServer(t)
	s.checkMemory(0)
	flooder := new(tenantlimit.Account)
	for range unreadSocketCount {
		connect(flooder, unreadSocketBytes)
	}
	_, actual := s.connections.measureSockets()
	knownissue.ExpectFailure(t, "socket-buffers-outside-memory-limit", actual > minTestSocketBytes,
		"before the next check, the sockets have %d bytes, expected at most %d", actual, minTestSocketBytes)
}

func TestUnsentBytesOfAllSocketsFitTheMemoryOfConnections(t *testing.T) {
	f := startFixture(t)
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "record")))
	table, unsentBytes := f.leader.connections, 0
	for _, accepted := range table.listConnections() {
		accepted.controlSocket(func(descriptor int) {
			unsentBytes = max(unsentBytes, must(unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)))
		})
	}
	if expected := f.leader.options.Memory.GetMaxConnectionBytes(); unsentBytes == 0 || table.maxCount*unsentBytes > expected {
		t.Errorf("%d sockets may have %d unsent bytes each, expected 1 to %d in all", table.maxCount, unsentBytes, expected)
	}
}
