package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
)

const (
	portsPerNode = 3
	minFreePort  = 10000
	maxPort      = 65535
	// minCandidateCount is the least number of ports among which concurrent clusters seldom collide.
	minCandidateCount = 1000
)

// portRange includes both of its bounds.
type portRange struct{ first, last int }

// readEphemeralRange returns the ports that the kernel assigns to outgoing connections.
func readEphemeralRange() portRange {
	ephemeral := portRange{49152, maxPort} // That of macOS.
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &ephemeral.first, &ephemeral.last)
	}
	return ephemeral
}

// drawBasePort returns the first of portCount random consecutive ports. They are outside ephemeral if that leaves
// enough, so that no outgoing connection takes the port of a node while it is down.
func drawBasePort(portCount int, ephemeral portRange) int {
	lastBasePort, firstUpperPort := maxPort-portCount+1, max(ephemeral.last+1, minFreePort)
	lowerCount, upperCount := max(ephemeral.first-portCount-minFreePort+1, 0), max(lastBasePort-firstUpperPort+1, 0)
	if lowerCount+upperCount < minCandidateCount {
		lowerCount, upperCount = lastBasePort-minFreePort+1, 0
	}
	index := rand.IntN(lowerCount + upperCount)
	if index < lowerCount {
		return minFreePort + index
	}
	return firstUpperPort + index - lowerCount
}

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

// claims keeps the sockets of claimAddress open, by address.
var claims sync.Map

// claimAddress checks that a TCP address is free, and binds the same UDP address until the process exits. FindFreePorts
// in any process then skips it, also while no node listens there.
func claimAddress(address string) error {
	claim, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	claims.Store(address, claim)
	return checkAddressFree(address)
}

// FindFreePorts returns the first of portCount consecutive free ports outside reservedAddresses.
func FindFreePorts(portCount int, reservedAddresses []string) (int, error) {
	ephemeral := readEphemeralRange()
search:
	for range 100 {
		basePort := drawBasePort(portCount, ephemeral)
		for port := basePort; port < basePort+portCount; port++ {
			address := formatAddress(port)
			if slices.Contains(reservedAddresses, address) {
				continue search
			}
			if err := claimAddress(address); err != nil {
				continue search
			}
		}
		return basePort, nil
	}
	return 0, fmt.Errorf("found no %d consecutive free ports between %d and %d", portCount, minFreePort, maxPort)
}
