package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setUnacknowledgedTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
