package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/platform/dialer"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// Options configures a TCP transport.
type Options struct {
	// MaxQueueBytes, unless 0, lowers the limit of each send queue.
	MaxQueueBytes int

	// Loops has the node's event loops, the control loop first.
	Loops []eventloop.Loop

	NodeID    uint32
	ClusterID [16]byte
	Keys      *clusterkey.Store // Each end of a connection proves that it has a key that the other accepts.
	// Listener accepts peers' connections. The transport closes it.
	Listener net.Listener
	// AdvertiseAddress is dialed by peers that have no address for this node. They replace an
	// unspecified host with the connection's source address. Default: the Listener's address.
	AdvertiseAddress string
	// Seeds are dialed while no peer is connected, or one does not answer at its address.
	Seeds []string
	// ServerTLS and ClientTLS enable mutual TLS. ServerTLS must request and verify client certificates.
	ServerTLS, ClientTLS *tls.Config
	Logger               *slog.Logger // Default: slog.Default().
	// GetDelay returns a modelled one-way delay for the frames sent to a node. It is called on
	// any loop, and may be nil.
	GetDelay func(nodeID uint32) time.Duration
	// OnDuplicate is called, on any goroutine, when a peer has found another process with NodeID at that
	// node's address. It is required.
	OnDuplicate func(error)

	// Tests replace these.
	idleTimeout time.Duration
	dialer      *dialer.Dialer
}

// defaultIdleTimeout is the time without frames after which a connection may be closed.
const defaultIdleTimeout = time.Minute

// TCP is the Transport of a real process. It has one connection for each peer and class in use.
type TCP struct {
	options    Options
	ctx        context.Context // Ends at Close.
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	failures   failureLog
	processID  uint64        // Random and nonzero.
	gate       Gate          // Set before hasHandler is closed.
	handler    Handler       // Likewise.
	hasHandler chan struct{} // Closed by SetHandler.
	hasAddress atomic.Bool   // SetAddress has been called.
	partition  atomic.Pointer[partition]

	mutex       sync.Mutex
	peers       map[uint32]*peer
	connections map[*connection]struct{} // Authenticated and open.
	handshakes  []net.Conn               // Accepted and not yet authenticated, oldest first.
}

type partition struct {
	all     bool
	nodeIDs []uint32
}

var _ Transport = (*TCP)(nil)

// NewTCP returns a transport that accepts connections once SetHandler is called.
func NewTCP(options Options) *TCP {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.AdvertiseAddress = cmp.Or(options.AdvertiseAddress, options.Listener.Addr().String())
	options.MaxQueueBytes = cmp.Or(options.MaxQueueBytes, math.MaxInt)
	options.idleTimeout = cmp.Or(options.idleTimeout, defaultIdleTimeout)
	if options.dialer == nil {
		options.dialer = dialer.Default
	}
	t := &TCP{
		options: options, failures: failureLog{logger: options.Logger}, hasHandler: make(chan struct{}),
		peers: map[uint32]*peer{}, connections: map[*connection]struct{}{}, processID: rand.Uint64() | 1,
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.retireIdleConnections)
	t.goroutines.Go(t.monitorConnections)
	return t
}

// Close closes the listener and all connections, drops the queued frames, and waits for the
// transport's goroutines. It may be called from any goroutine, and more than once.
func (t *TCP) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	_ = t.options.Listener.Close()
	t.goroutines.Wait()
}

// startGoroutine runs function on a goroutine that Close waits for, unless the transport is closed.
// The caller holds t.mutex.
func (t *TCP) startGoroutine(function func()) (started bool) {
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Go(function)
	return true
}

// SetGate implements Transport.
func (t *TCP) SetGate(gate Gate) { t.gate = gate }

// SetHandler implements Transport. It may be called once.
func (t *TCP) SetHandler(handler Handler) {
	t.handler = handler
	close(t.hasHandler)
	// The event runs after the node's setup, which sets the addresses if it has any.
	t.options.Loops[0].Post(func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.startGoroutine(t.dialSeeds)
	})
}

// SetAddress implements Transport. A changed address applies from the next connection.
func (t *TCP) SetAddress(nodeID uint32, address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.getPeer(nodeID); p.address != address {
		p.address, p.dialError, p.process.verifiedAddress = address, nil, ""
	}
	t.hasAddress.Store(true)
}

// sender is the Sender of one loop.
type sender struct {
	transport *TCP
	loopIndex int
}

// GetSender implements Transport.
func (t *TCP) GetSender(loopIndex int) Sender { return sender{t, loopIndex} }

func (s sender) Send(nodeID uint32, class Class, parts [][]byte, buffers ...*bufferpool.Buffer) {
	t := s.transport
	if t.isPartitioned(nodeID) {
		return
	}
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size > MaxFrameBytes {
		t.options.Logger.Error("dropped an oversized frame", "peer", nodeID, "frame_bytes", size, "max_frame_bytes", MaxFrameBytes)
		return
	}
	var delay time.Duration
	if t.options.GetDelay != nil {
		delay = t.options.GetDelay(nodeID)
	}
	t.mutex.Lock()
	link := t.getLink(nodeID, class)
	t.mutex.Unlock()
	if isFirst := link.queueFrame(parts, buffers, size, delay); isFirst {
		t.options.Loops[s.loopIndex].DeferWakeup(link.wakeWriter)
	}
}

func (s sender) HasBacklog(nodeID uint32, class Class) bool {
	s.transport.mutex.Lock()
	link := s.transport.getLink(nodeID, class)
	s.transport.mutex.Unlock()
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return link.queuedBytes >= link.getMaxQueueBytes()/2
}

// SetPartition replaces the set of peers that are cut off: all of them, or those in nodeIDs.
// Their frames are dropped in both directions, and their connections cause no events.
// It may be called from any goroutine.
func (t *TCP) SetPartition(all bool, nodeIDs []uint32) {
	t.partition.Store(&partition{all, slices.Clone(nodeIDs)})
}

func (t *TCP) isPartitioned(nodeID uint32) bool {
	p := t.partition.Load()
	return p != nil && (p.all || slices.Contains(p.nodeIDs, nodeID))
}

// canDeliver reports whether an event about nodeID may reach the handler.
func (t *TCP) canDeliver(nodeID uint32) bool { return t.ctx.Err() == nil && !t.isPartitioned(nodeID) }

// getPeer requires t.mutex.
func (t *TCP) getPeer(nodeID uint32) *peer {
	if t.peers[nodeID] == nil {
		t.peers[nodeID] = &peer{}
	}
	return t.peers[nodeID]
}

// getLink requires t.mutex.
func (t *TCP) getLink(nodeID uint32, class Class) *link {
	p := t.getPeer(nodeID)
	if p.links[class] == nil {
		p.links[class] = t.startLink(nodeID, class)
	}
	return p.links[class]
}

// startLink requires t.mutex.
func (t *TCP) startLink(nodeID uint32, class Class) *link {
	l := &link{transport: t, nodeID: nodeID, class: class, wakeup: make(chan struct{}, 1), attached: make(chan struct{}, 1)}
	l.wakeWriter = func() { notifyChannel(l.wakeup) }
	t.startGoroutine(l.runWriter)
	return l
}

func (t *TCP) getAddress(nodeID uint32) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeer(nodeID)
	return cmp.Or(p.address, p.process.advertisedAddress)
}

func (t *TCP) retireIdleConnections() {
	for t.sleepFor(t.options.idleTimeout) {
		t.mutex.Lock()
		for c := range t.connections {
			if !c.wasUsed.Swap(false) {
				t.startGoroutine(c.retire)
			}
		}
		t.mutex.Unlock()
	}
}

// sleepFor returns false if the transport closes before duration has passed.
func (t *TCP) sleepFor(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-t.ctx.Done():
		return false
	}
}
