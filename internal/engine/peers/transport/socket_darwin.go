package transport

import (
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func setUnacknowledgedTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(math.Ceil(timeout.Seconds())))
}

type standardSocket struct{ net.Conn }

func newRawSocket(socket net.Conn, _ syscall.RawConn) vectorSocket { return standardSocket{socket} }

func (s standardSocket) writeVector(buffers [][]byte) error {
	_, err := (*net.Buffers)(&buffers).WriteTo(s.Conn)
	return err
}
