// Package congestion keeps BBR off the connections that carry appends.
//
// About every 10 s, BBR limits a connection to 4 packets for 200 ms. That is 2% of the time, so it decides the p99 of
// every append behind it. See journal/link-stalls.md.
package congestion

import (
	"context"
	"net"
	"syscall"
)

// ReplaceBBR changes the congestion control of socket to Reno if it is BBR, and leaves any other algorithm.
// It is a Control function of net.Dialer and net.ListenConfig.
func ReplaceBBR(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) { replaceBBR(int(descriptor)) })
}

// ListenWithoutBBR listens on the TCP address. Accepted sockets inherit the effect of ReplaceBBR.
func ListenWithoutBBR(address string) (net.Listener, error) {
	return (&net.ListenConfig{Control: ReplaceBBR}).Listen(context.Background(), "tcp", address)
}
