package server

import (
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// addressedSocket is an in-memory connection with a remote address.
type addressedSocket struct {
	net.Conn
	remote net.Addr
}

func (s addressedSocket) RemoteAddr() net.Addr { return s.remote }

func TestHandshakesOfOneSourceNeitherDelayNorReplaceThoseOfAnother(t *testing.T) {
	s := &Server{connections: &connectionTable{maxCount: 5}, limiter: tenantlimit.New(tenantlimit.Options{CoreCount: 8}), stopped: t.Context()}
	listener := s.newPacedListener(must(net.Listen("tcp", "127.0.0.1:0")))
	defer func() { _ = listener.Close() }()
	for index, address := range []string{"127.0.0.1", "::1", "::2", "::3", "::4", "127.0.0.1", "::5"} {
		socket, _ := net.Pipe()
		remote := netip.AddrPortFrom(netip.MustParseAddr(address), uint16(index))
		if index == 5 {
			s.connections.maxCount++
		}
		listener.enqueueSocket(addressedSocket{socket, net.TCPAddrFromAddrPort(remote)})
	}
	var actual []int
	expected := []int{5, 6, 0, 4, 3, 2}
	for range expected {
		actual = append(actual, must(listener.Accept()).RemoteAddr().(*net.TCPAddr).Port)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("order of the handshakes = %v, expected %v", actual, expected)
	}
	if actual, expected := listener.account.GetTotalWork(), 6*plaintextHandshakeWork; actual != expected {
		t.Errorf("work of the handshakes = %v, expected %v", actual, expected)
	}
}
