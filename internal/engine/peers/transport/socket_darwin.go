package transport

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

func setUnacknowledgedTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(math.Ceil(timeout.Seconds())))
}
