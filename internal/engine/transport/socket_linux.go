package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setUnacknowledgedTimeout(descriptor int, timeout time.Duration) error {
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic"); err != nil {
		return err
	}
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
