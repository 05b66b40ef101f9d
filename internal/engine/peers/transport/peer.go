package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"time"
)

const (
	// probeWait is how long an acceptor waits for a probe before its verdict. It is below handshakeTimeout.
	probeWait = 2 * time.Second
	// refusalLifetime is how long a refusal is reported while another process of the node is connected.
	refusalLifetime = 10 * time.Second
)

var errReplaced = errors.New("another process answers at the node's address")

// peer is another node. It is protected by TCP.mutex.
type peer struct {
	address string // From SetAddress.
	links   [ClassCount]*link
	process peerProcess

	dialError error // Of the last dial of address.
	refusal   error
	refusedAt time.Time
	probeDone chan struct{} // Closed when the last probe has ended.
}

// peerProcess is the one process that may use a node's ID. Only a process that answers at the node's
// address replaces one that is still connected.
type peerProcess struct {
	id                uint64
	connections       []*connection
	advertisedAddress string
	seedAddresses     []string // The seeds at which a dial has reached the process.
	// verifiedAddress is the IP address and port at which a dial of the node's address reached the process.
	verifiedAddress string
	verifiedAt      time.Time // The start of that dial.
}

func (p *peer) isConnected() bool { return len(p.process.connections) > 0 }

func (p *peer) hasOtherProcess(processID uint64) bool {
	return p.isConnected() && p.process.id != processID
}

func (p *peer) needsProbe() bool {
	return p.isConnected() && p.address != "" && p.process.verifiedAddress == ""
}

// getNodeTarget returns the target for the node's address. While the node is connected, it needs no name lookup.
func (p *peer) getNodeTarget(nodeID uint32, class Class) dialTarget {
	target := dialTarget{address: p.address, hostName: getHost(p.address), nodeID: nodeID, class: class, nodeAddress: p.address}
	if p.isConnected() {
		target.address = cmp.Or(p.process.verifiedAddress, p.address)
	}
	return target
}

// chooseTarget prefers the node's address. A connected process that does not answer there, as when its
// name still resolves to its previous IP address, is dialed at the address that it advertises.
func (t *TCP) chooseTarget(nodeID uint32, class Class) dialTarget {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeer(nodeID)
	if isElsewhere := p.needsProbe() && p.dialError != nil; p.address != "" && !isElsewhere {
		return p.getNodeTarget(nodeID, class)
	}
	advertised := p.process.advertisedAddress
	return dialTarget{address: advertised, hostName: getHost(cmp.Or(p.address, advertised)), nodeID: nodeID, class: class}
}

func (t *TCP) recordDialError(target dialTarget, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.peers[target.nodeID]; p.isAddressOf(&target) {
		p.dialError, p.process.verifiedAddress = getRootCause(err), ""
	}
}

// isAddressOf reports whether target, which may be nil, stands for the node's current address.
func (p *peer) isAddressOf(target *dialTarget) bool {
	return target != nil && target.nodeAddress != "" && target.nodeAddress == p.address
}

// recordRefusal returns cause as a protocol error.
func (t *TCP) recordRefusal(nodeID uint32, cause error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeer(nodeID)
	p.refusal, p.refusedAt = protocolError(cause.Error()), time.Now()
	return p.refusal
}

// GetPeerState implements Transport. It may be called from any goroutine.
func (t *TCP) GetPeerState(nodeID uint32) (state PeerState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeer(nodeID)
	state.IsConnected, state.DialError = p.isConnected(), p.dialError
	state.IsAtAddress = state.IsConnected && p.process.verifiedAddress != ""
	if !state.IsConnected || time.Since(p.refusedAt) < refusalLifetime {
		state.Refusal = p.refusal
	}
	return state
}

// startProbe dials the node's address to learn which process answers there, unless a probe is running.
// It returns a channel that is closed when that probe has ended. The caller holds t.mutex.
func (t *TCP) startProbe(nodeID uint32) <-chan struct{} {
	p := t.getPeer(nodeID)
	if p.probeDone != nil && !isClosed(p.probeDone) {
		return p.probeDone
	}
	done, target, controlLink := make(chan struct{}), p.getNodeTarget(nodeID, Control), t.getLink(nodeID, Control)
	runProbe := func() {
		defer close(done)
		probe, err := t.dialConnection(target)
		switch current := controlLink.getConnection(); {
		case err == nil && probe != current:
			probe.retire()
		case err != nil && current != nil:
			current.writeBuffers(encodeSignal(signalUnreachable, []byte(target.nodeAddress+": "+getRootCause(err).Error())))
		}
	}
	if p.probeDone = done; p.address == "" || !t.startGoroutine(runProbe) {
		close(done)
	}
	return done
}

// judgeProcess returns the verdict on a process that has dialed this node.
func (t *TCP) judgeProcess(nodeID uint32, processID uint64) signalKind {
	startTime := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeer(nodeID)
	if p.hasOtherProcess(processID) {
		probeDone := t.startProbe(nodeID)
		t.mutex.Unlock()
		select {
		case <-probeDone:
		case <-time.After(probeWait):
		}
		t.mutex.Lock()
	}
	switch {
	case !p.hasOtherProcess(processID):
		return signalAccepted
	case p.process.verifiedAt.After(startTime):
		return signalDuplicate
	default:
		return signalBusy
	}
}

// startConnection starts to read an authenticated connection, and offers it to its link for sending.
// target is nil for an accepted connection. It closes the connection on failure.
func (t *TCP) startConnection(c *connection, remote hello, target *dialTarget) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeer(remote.nodeID)
	if p.hasOtherProcess(c.processID) && !p.isAddressOf(target) {
		_ = c.socket.Close()
		return newBusyError(remote.nodeID)
	}
	if p.process.id != c.processID {
		for _, replaced := range p.process.connections {
			replaced.closeWithCause(errReplaced)
		}
		p.process, p.refusal = peerProcess{id: c.processID}, nil
	}
	if !p.isConnected() {
		p.dialError = nil // It can be from the time when the node was down.
	}
	if p.isAddressOf(target) {
		p.process.verifiedAddress, p.process.verifiedAt, p.dialError = c.socket.RemoteAddr().String(), target.startTime, nil
	}
	if target != nil && target.nodeID == 0 && !slices.Contains(p.process.seedAddresses, target.address) {
		p.process.seedAddresses = append(p.process.seedAddresses, target.address)
	}
	p.process.advertisedAddress = resolveAdvertisedAddress(remote.address, c.socket.RemoteAddr())
	p.process.connections, t.connections[c] = append(p.process.connections, c), struct{}{}
	c.link = t.getLink(remote.nodeID, remote.class)
	c.link.attachConnection(c)
	if !t.startGoroutine(func() { t.runReceiver(c, p) }) {
		c.closeWithCause(net.ErrClosed)
		return net.ErrClosed
	}
	t.sendNewProofs(c)
	if p.needsProbe() {
		t.startProbe(remote.nodeID)
	}
	return nil
}

func (t *TCP) runReceiver(c *connection, p *peer) {
	defer context.AfterFunc(t.ctx, func() { c.closeWithCause(net.ErrClosed) })()
	newReceiver(c).receiveFrames()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.connections, c)
	p.process.connections = slices.DeleteFunc(p.process.connections, func(other *connection) bool { return other == c })
}
