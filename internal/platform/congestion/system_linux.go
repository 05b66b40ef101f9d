package congestion

import (
	"strings"

	"golang.org/x/sys/unix"
)

// replaceBBR sets Reno, the one algorithm that every kernel permits without privileges.
// A socket that refuses the option still works, so errors are ignored.
func replaceBBR(descriptor int) {
	if algorithm, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(algorithm, "bbr") {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
}
