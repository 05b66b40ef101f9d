//go:build unix

package sdk

import (
	"net"
	"syscall"
)

// hasUnreadBytes reports whether the kernel holds received data of socket. It neither blocks nor takes any.
func hasUnreadBytes(socket *net.TCPConn) bool {
	byteCount := 0
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // A closed socket has no data.
			byteCount, _, _ = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
		})
	}
	return byteCount > 0
}
