package server

import (
	"cmp"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hollowmere/fairlog/internal/platform/socketmemory"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	// maxUnsentBytes is the most data that a socket queues for a client that does not read. It does not grow with the memory
	// limit, because the number of connections does.
	maxUnsentBytes = connectionBytes
	// abortLogInterval is the least time between two log lines about aborted connections.
	abortLogInterval = 10 * time.Second
)

// measuredSocket is a connection whose buffers in the kernel are not empty.
type measuredSocket struct {
	connection *connection
	sizeBytes  int
	payer      *tenantlimit.Account // Nil without a valid token.
	hasOwner   bool                 // It has a reservation of tenantlimit.Connections.
	// payerBytes is the memory that payer has once selectExcessSockets reaches this socket.
	payerBytes int
}

// controlSocket calls use with the descriptor, unless the connection is closed.
func (c *connection) controlSocket(use func(descriptor int)) {
	if polled := c.polled.Load(); polled != nil {
		polled.Control(use)
	} else if socket, isTCP := c.Conn.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
		}
	}
}

// limitUnsentBytes leaves the data in flight unlimited, so it does not slow a distant client.
func (c *connection) limitUnsentBytes() {
	c.controlSocket(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

// measureSockets returns the clients' sockets that hold memory, and the memory of those and of other nodes' sockets.
func (t *connectionTable) measureSockets() (sockets []measuredSocket, totalBytes int) {
	for _, c := range t.listConnections() {
		sizeBytes := 0
		c.controlSocket(func(descriptor int) { sizeBytes = socketmemory.ReadQueuedBytes(descriptor) })
		if sizeBytes == 0 {
			continue
		}
		totalBytes += sizeBytes
		t.mutex.Lock()
		if isPeer := c.isKept.Load() && c.owner == nil; !isPeer {
			sockets = append(sockets, measuredSocket{connection: c, sizeBytes: sizeBytes, payer: c.payer.Load(), hasOwner: c.owner != nil})
		}
		t.mutex.Unlock()
	}
	return sockets, totalBytes
}

// selectExcessSockets returns sockets that hold excessBytes, each from the payer that has the most by then. A payer's
// sockets without a reservation come first, and then its largest. It reorders sockets.
func selectExcessSockets(sockets []measuredSocket, excessBytes int) []measuredSocket {
	slices.SortFunc(sockets, func(a, b measuredSocket) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) })
	payerBytes := map[*tenantlimit.Account]int{}
	for _, hasOwner := range []bool{true, false} {
		for index := range sockets {
			if socket := &sockets[index]; socket.hasOwner == hasOwner {
				payerBytes[socket.payer] += socket.sizeBytes
				socket.payerBytes = payerBytes[socket.payer]
			}
		}
	}
	slices.SortFunc(sockets, func(a, b measuredSocket) int { return cmp.Compare(b.payerBytes, a.payerBytes) })
	count := 0
	for ; count < len(sockets) && excessBytes > 0; count++ {
		excessBytes -= sockets[count].sizeBytes
	}
	return sockets[:count]
}

// abortConnections discards the unsent data too, which the kernel keeps after an ordinary close. Only runMemoryChecks calls it.
func (s *Server) abortConnections(sockets []measuredSocket) {
	for _, socket := range sockets {
		socket.connection.controlSocket(func(descriptor int) {
			_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		})
		_ = socket.connection.Close()
	}
	if len(sockets) > 0 && time.Since(s.lastAbortLogTime) >= abortLogInterval {
		s.lastAbortLogTime = time.Now()
		s.options.Logger.Warn("the socket buffers of clients exceed what --memory-limit leaves, so the node closes connections",
			"connection_count", len(sockets), "largest_client_bytes", sockets[0].payerBytes)
	}
}
