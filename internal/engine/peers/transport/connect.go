package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// connectTimeout is below the kernel's second SYN retransmission, so that a new attempt
	// follows a healed partition within about a second.
	connectTimeout = time.Second
	minRedialDelay = 50 * time.Millisecond
	maxRedialDelay = 200 * time.Millisecond
	// unacknowledgedTimeout is how long the kernel retransmits before it closes a connection.
	unacknowledgedTimeout = 1500 * time.Millisecond

	// maxHandshakeCount bounds the unauthenticated connections. One more closes the oldest.
	maxHandshakeCount = 256

	seedsPerRound = 3
	// seedTimeout ends the connection to a seed that has not led to any address, as when it is new itself.
	seedTimeout = 5 * time.Second
)

func (t *TCP) acceptConnections() {
	select {
	case <-t.hasHandler:
	case <-t.ctx.Done():
		return
	}
	for {
		socket, err := t.options.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.failures.logFailure("accepting a peer connection failed", t.options.Listener.Addr().String(), err)
			if !t.sleepFor(minRedialDelay) {
				return
			}
			continue
		}
		t.mutex.Lock()
		if len(t.handshakes) == maxHandshakeCount {
			_ = t.handshakes[0].Close()
			t.handshakes = slices.Delete(t.handshakes, 0, 1)
		}
		t.handshakes = append(t.handshakes, socket)
		t.mutex.Unlock()
		t.goroutines.Go(func() { t.acceptConnection(socket) })
	}
}

func (t *TCP) acceptConnection(socket net.Conn) {
	c, remote, err := t.openConnection(socket, nil)
	t.mutex.Lock()
	t.handshakes = slices.DeleteFunc(t.handshakes, func(other net.Conn) bool { return other == socket })
	t.mutex.Unlock()
	if err == nil {
		err = t.startConnection(c, remote, nil)
	}
	if err != nil && t.ctx.Err() == nil && !errors.Is(err, errOwnNodeID) {
		host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
		t.failures.logFailure("rejected a peer connection", host, err)
	}
}

// dialTarget describes an outgoing connection.
type dialTarget struct {
	address  string
	hostName string // That the peer's certificate must have.
	nodeID   uint32 // 0 for a seed, which may be any node.
	class    Class
	// nodeAddress is the value from SetAddress that address stands for. It is empty for a seed and for an advertised address.
	nodeAddress string
	startTime   time.Time
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// dialConnection returns a started connection. It logs a failure.
func (t *TCP) dialConnection(target dialTarget) (c *connection, err error) {
	var remote hello
	target.startTime = time.Now()
	socket, err := t.options.dialer.DialAddress(t.ctx, target.address, connectTimeout)
	if err == nil {
		c, remote, err = t.openConnection(socket, &target)
	}
	if err == nil {
		err = t.startConnection(c, remote, &target)
	}
	if err != nil && t.ctx.Err() == nil && !errors.Is(err, errOwnNodeID) {
		t.recordDialError(target, err)
		t.failures.logFailure("connecting to a peer failed", target.address, err)
	}
	return c, err
}

// openConnection authenticates a dialed socket, or an accepted one if target is nil. It closes
// the socket on failure.
func (t *TCP) openConnection(socket net.Conn, target *dialTarget) (c *connection, remote hello, err error) {
	defer context.AfterFunc(t.ctx, func() { _ = socket.Close() })()
	if c, err = newConnection(socket); err == nil {
		remote, err = runHandshake(c, &t.options, target)
	}
	if err == nil {
		err = t.exchangeIntroductions(c, remote, target != nil)
	}
	if err == nil {
		err = socket.SetDeadline(time.Time{})
	}
	if err != nil {
		_ = socket.Close()
	}
	return c, remote, err
}

// dialSeeds dials a few seeds in turn while the node has no connection, or a peer does not answer at its address.
// The node's metadata may be missing, or have old addresses.
func (t *TCP) dialSeeds() {
	seeds := slices.Clone(t.options.Seeds)
	rand.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
	for len(seeds) > 0 {
		if t.hasAddress.Load() && !t.sleepFor(connectTimeout) {
			return
		}
		var dials sync.WaitGroup
		for _, address := range t.chooseSeeds(seeds) {
			seeds = append(slices.DeleteFunc(seeds, func(other string) bool { return other == address }), address)
			dials.Go(func() { t.dialSeed(address) })
		}
		dials.Wait()
		if !t.sleepFor(maxRedialDelay) {
			return
		}
	}
}

// chooseSeeds returns the first of seeds that can lead to a missing peer.
func (t *TCP) chooseSeeds(seeds []string) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isPeerMissing, connectedAddresses := len(t.connections) == 0, map[string]bool{}
	for _, p := range t.peers {
		if !p.isConnected() {
			isPeerMissing = isPeerMissing || p.dialError != nil
			continue
		}
		for _, address := range p.process.seedAddresses {
			connectedAddresses[address] = true
		}
		connectedAddresses[p.process.advertisedAddress] = true
		connectedAddresses[p.address] = connectedAddresses[p.address] || p.process.verifiedAddress != ""
	}
	if !isPeerMissing {
		return nil
	}
	seeds = slices.DeleteFunc(slices.Clone(seeds), func(address string) bool { return connectedAddresses[address] })
	return seeds[:min(len(seeds), seedsPerRound)]
}

func (t *TCP) dialSeed(address string) {
	if c, err := t.dialConnection(dialTarget{address: address, hostName: getHost(address), class: Control}); err == nil {
		t.goroutines.Go(func() {
			if t.sleepFor(seedTimeout) && !t.hasAddress.Load() {
				c.retire()
			}
		})
	}
}

// resolveAdvertisedAddress replaces an unspecified host with the source of the connection.
func resolveAdvertisedAddress(address string, source net.Addr) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host != "" && !net.ParseIP(host).IsUnspecified() {
		return address
	}
	sourceHost, _, _ := net.SplitHostPort(source.String())
	return net.JoinHostPort(sourceHost, port)
}
