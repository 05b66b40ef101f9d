package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"syscall"
)

const (
	portsPerNode = 3
	// Free ports are below the ephemeral range, so that no outgoing connection takes the port of
	// a node while it is down.
	minFreePort = 10000
	maxFreePort = 32000
)

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

// checkAddressFree returns an error if a listener cannot bind address.
func checkAddressFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	// A process that another goroutine is starting holds the socket until its exec, so Close alone may not free the port.
	if socket, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	return listener.Close()
}

// FindFreePorts returns the first of portCount consecutive free ports outside reservedAddresses.
func FindFreePorts(portCount int, reservedAddresses []string) (int, error) {
search:
	for range 100 {
		basePort := minFreePort + rand.IntN(maxFreePort-minFreePort-portCount)
		for port := basePort; port < basePort+portCount; port++ {
			if address := formatAddress(port); slices.Contains(reservedAddresses, address) || checkAddressFree(address) != nil {
				continue search
			}
		}
		return basePort, nil
	}
	return 0, fmt.Errorf("found no %d consecutive free ports between %d and %d", portCount, minFreePort, maxFreePort)
}
