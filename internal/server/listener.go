package server

import (
	"container/list"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// Estimates of the processor time of a new connection, up to its first token.
const (
	plaintextHandshakeWork = 200 * time.Microsecond
	tlsHandshakeWork       = 600 * time.Microsecond
)

// sourcePrefixBits is the part of an IPv6 address that identifies a host.
const sourcePrefixBits = 64

// pacedListener limits the processor time of handshakes, which precede the token that could pay for them.
//
// It accepts each socket at once, because the kernel's backlog is one FIFO queue for all clients. The source
// addresses then take turns. Each starts its newest handshake, whose client is the least likely to have given up.
type pacedListener struct {
	net.Listener
	table         *connectionTable
	account       *tenantlimit.Account
	handshakeWork time.Duration
	wakeup        chan struct{}
	acceptErrors  chan error
	closed        chan struct{}

	// Protected by table.mutex.
	sources map[netip.Prefix]*sourceQueue
	turns   list.List // Of *sourceQueue.
}

// sourceQueue has the connections from one address whose handshake has not started. It is never empty.
type sourceQueue struct {
	listener    *pacedListener
	source      netip.Prefix
	turn        *list.Element
	connections list.List // Of *connection, oldest first.
}

func (s *Server) newPacedListener(listener net.Listener) *pacedListener {
	paced := &pacedListener{
		Listener: listener, table: s.connections, account: s.limiter.GetHandshakeAccount(), handshakeWork: plaintextHandshakeWork,
		wakeup: make(chan struct{}, 1), acceptErrors: make(chan error), closed: make(chan struct{}),
		sources: map[netip.Prefix]*sourceQueue{},
	}
	if s.options.ServerTLS != nil {
		paced.handshakeWork = tlsHandshakeWork
	}
	go paced.acceptSockets(s.stopped.Done())
	return paced
}

func (l *pacedListener) acceptSockets(stopped <-chan struct{}) {
	for socket, err := l.Listener.Accept(); !errors.Is(err, net.ErrClosed); socket, err = l.Listener.Accept() {
		if err == nil {
			l.enqueueSocket(socket)
			continue
		}
		select {
		case l.acceptErrors <- err:
		case <-stopped:
		}
	}
	close(l.closed)
	for queued := l.dequeueConnection(); queued != nil; queued = l.dequeueConnection() {
		_ = queued.Close()
	}
}

func getSource(socket net.Conn) netip.Prefix {
	remote, _ := socket.RemoteAddr().(*net.TCPAddr)
	address := remote.AddrPort().Addr().Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), sourcePrefixBits)).Masked()
}

func (l *pacedListener) enqueueSocket(socket net.Conn) {
	source := getSource(socket)
	l.table.mutex.Lock()
	defer l.table.mutex.Unlock()
	var oldestOfSource *list.Element
	if queue := l.sources[source]; queue != nil {
		oldestOfSource = queue.connections.Front()
	}
	added := l.table.addConnection(socket, oldestOfSource)
	if added == nil {
		_ = socket.Close()
		return
	}
	queue := l.sources[source]
	if queue == nil {
		queue = &sourceQueue{listener: l, source: source}
		l.sources[source], queue.turn = queue, l.turns.PushBack(queue)
	}
	added.queue, added.queueElement = queue, queue.connections.PushBack(added)
	signalWakeup(l.wakeup)
}

// dequeueConnection returns nil if no handshake waits.
func (l *pacedListener) dequeueConnection() *connection {
	l.table.mutex.Lock()
	defer l.table.mutex.Unlock()
	turn := l.turns.Front()
	if turn == nil {
		return nil
	}
	l.turns.MoveToBack(turn)
	newest := turn.Value.(*sourceQueue).connections.Back().Value.(*connection)
	if newest.leaveSourceQueue(); l.turns.Len() > 0 {
		signalWakeup(l.wakeup)
	}
	return newest
}

// leaveSourceQueue requires table.mutex.
func (c *connection) leaveSourceQueue() {
	queue := c.queue
	if queue == nil {
		return
	}
	c.queue = nil
	if queue.connections.Remove(c.queueElement); queue.connections.Len() == 0 {
		queue.listener.turns.Remove(queue.turn)
		delete(queue.listener.sources, queue.source)
	}
}

// Accept implements net.Listener.
func (l *pacedListener) Accept() (net.Conn, error) {
	for {
		select {
		case <-l.wakeup:
			l.account.AwaitWork(l.closed, l.handshakeWork)
			if next := l.dequeueConnection(); next != nil {
				next.limitUnsentBytes()
				return next, nil
			}
		case err := <-l.acceptErrors:
			return nil, err
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}
}
