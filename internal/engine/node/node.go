// Package node is the engine of one fairlog node. It connects the replicas, admission, storage and
// the peer transport, and serves nodeapi.Engine.
//
// All of it runs on one event loop and is deterministic. Events only queue work; finishBatch then
// admits, proposes, sends and flushes once for all of them. An append passes through the packages
// leader, admission, replica and groupstate, in that order.
package node

import (
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/clock"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metasync"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/identity"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

const (
	tickPeriod     = 50 * time.Millisecond
	ticksPerSecond = int(time.Second / tickPeriod)
)

// Config holds what a node is built from. Every field but Archive and Observer is required.
type Config struct {
	NodeID       uint32
	Loop         eventloop.Loop
	Store        *storage.Store
	Transport    transport.Transport
	Metadata     *metadata.State // Empty; the node is its only writer.
	HashSecret   [16]byte
	Random       *rand.Rand
	Logger       *slog.Logger
	Admission    admission.Policy
	Archive      archiver.Options
	Continuity   *rollback.ContinuityMark // Resumed for this boot of Store.
	MarkLocation rollback.MarkLocation    // Of Continuity.
	// AssumeNoRollback lets a majority clear a disk that may be an old copy. See journal/restart-rule.md.
	AssumeNoRollback bool
	// MaxTenantCount, unless 0, is the result of memorylimit.Plan.GetMaxTenantCount.
	MaxTenantCount int
	// ReplicationBytes, unless 0, is memorylimit.Plan.ReplicationBytes.
	ReplicationBytes int
	// OnFatal receives the error that stopped the node. If it wraps vfs.ErrCorrupt, the data
	// directory must be quarantined before the next start.
	OnFatal func(error)
	// Observer is nil except in the simulator.
	Observer Observer
}

// leaders names the embedded field of Node.
type leaders = leader.Set

// Node is the engine. Its methods must be called on its event loop.
type Node struct {
	*leaders // Serves the requests of tenants.

	id        uint32
	loop      eventloop.Loop
	store     *storage.Store
	transport transport.Transport
	gate      *identity.Gate
	metadata  *metadata.State
	random    *rand.Rand
	logger    *slog.Logger
	onFatal   func(error)
	observer  Observer
	failed    bool
	startedAt time.Duration
	tickCount int

	receiveWindowBytes  uint64
	catchUpStarvedUntil time.Duration
	maxLogMemoryBytes   int // Of all replicas.

	indexes    groupstate.Indexes
	groups     []*group // Sorted by ID.
	groupsByID map[uint32]*group

	scheduler *admission.Scheduler
	clock     *clock.Clock

	acceptsOwnClock atomic.Bool // See HasClusterTime.

	peers *peers.Set
	self  *peers.Peer

	marks        *rollback.WitnessExchange
	clearance    *rollback.Clearance
	raftPosition uint64 // End of the last WAL record that a mark must cover.

	metadataCache *metasync.Cache
	membership    membership
	persistence   persistence
	balance       balancer

	copies   *logcopy.Service
	archiver *archiver.Service
	erasure  erasureWatch

	adoptionWaiters []adoptionWaiter

	largeLog largeLogThreshold
}

var _ nodeapi.Engine = (*Node)(nil)

// ListShards returns the node's shards by index.
func (n *Node) ListShards() []nodeapi.Shard { return []nodeapi.Shard{n} }

// GetShardIndex implements nodeapi.Engine.
func (n *Node) GetShardIndex(uint32) int { return 0 }

// GetLoop implements nodeapi.Shard.
func (n *Node) GetLoop() eventloop.Loop { return n.loop }

// New recovers a node from its store, and starts it. It blocks while it replays the WAL. An error
// that wraps vfs.ErrCorrupt means that the data directory must be quarantined.
func New(config Config) (*Node, error) {
	n := &Node{
		id: config.NodeID, loop: config.Loop, store: config.Store, transport: config.Transport, metadata: config.Metadata,
		random: config.Random, logger: config.Logger, onFatal: config.OnFatal,
		groupsByID: map[uint32]*group{},
		scheduler:  admission.NewScheduler(config.Admission, config.Metadata.GetLatencyTarget()),
		marks:      rollback.NewWitnessExchange(config.Store.GetDiskID(), config.Store.GetBoots()),
	}
	n.peers = peers.NewSet(peers.Config{
		ScanEntry: n.indexes.ScanEntry,
		NodeID:    n.id, Host: peerHost{n}, Loop: n.loop, Transport: n.transport, Marks: n.marks, Metadata: n.metadata,
		Random: n.random, Logger: n.logger,
	})
	n.self = n.peers.GetSelf()
	n.self.Status.MaxTenantCount = uint64(config.MaxTenantCount)
	n.metadataCache = metasync.NewCache(n.id, n.loop, n.metadata, n.peers)
	n.indexes = groupstate.Indexes{
		Logs: n.store.Logs, Keys: n.store.Keys, Hasher: keyindex.NewHasher(config.HashSecret), ApplyMetadata: n.metadataCache.ApplyCommand,
		Retained: groupstate.RetainedLogs{},
	}
	n.clock = clock.New(n.loop)
	n.archiver = archiver.NewService(archiver.Config{
		Options: config.Archive, NodeID: n.id, Host: n, Loop: n.loop, Store: n.store, Metadata: n.metadata,
		HashSecret: config.HashSecret, Random: n.random, Logger: n.logger,
	})
	n.leaders = leader.NewSet(leader.Config{
		NodeID: n.id, Host: n, Loop: n.loop, Clock: n.clock, Metadata: n.metadata, Scheduler: n.scheduler,
		Logs: n.store.Logs, Keys: n.store.Keys, Hasher: n.indexes.Hasher, Archive: n.archiver, Random: n.random,
	})
	n.clearance = rollback.NewClearance(rollback.ClearanceConfig{
		NodeID: n.id, Host: clearanceHost{n}, Witnesses: n.marks, Mark: config.Continuity, Metadata: n.metadata,
		Logger: n.logger, AssumeNoRollback: config.AssumeNoRollback, MarkLocation: config.MarkLocation,
	})
	n.copies = logcopy.NewService(logcopy.Config{
		NodeID: n.id, Loop: n.loop, Store: n.store, Metadata: n.metadata, Random: n.random, Logger: n.logger,
		Caller: n.peers, Host: n, BootID: n.marks.GetOwnMark().BootID,
	})
	n.receiveWindowBytes, n.maxLogMemoryBytes = maxReceiveWindowBytes, cmp.Or(config.ReplicationBytes, math.MaxInt)
	if config.ReplicationBytes > 0 { // Unsynced entries also displace the WAL's cache.
		n.receiveWindowBytes = uint64(min(config.ReplicationBytes*3/2, maxReceiveWindowBytes))
	}
	n.setObserver(config.Observer)
	n.store.Logs.SetRetentionSource(n.getRetention)
	if err := n.recoverState(); err != nil {
		return nil, err
	}
	n.observeReplayedTimes()
	n.startedAt = n.loop.Now()
	n.store.Start(n)
	n.loop.SetBatchHook(n.finishBatch)
	n.openGate()
	n.transport.SetHandler(n.peers)
	n.loop.Post(n.runTick)
	return n, nil
}

// stop ends all activity, so that nothing is acknowledged or answered after err.
func (n *Node) stop(err error) {
	if !n.failed {
		n.failed = true
		n.peers.Stop()
		n.RefuseRequests()
		n.onFatal(err)
	}
}

// finishBatch does the work that a batch of events has queued.
func (n *Node) finishBatch() {
	if n.failed {
		return
	}
	now := n.loop.Now()
	n.releaseDurable()
	n.RunRound(now)
	for _, g := range n.groups {
		if g.leadership != nil {
			g.leadership.advanceTransfer()
		}
		g.copies.PrepareSnapshot(now)
	}
	n.sendEntries()
	n.store.WAL.Flush()
	n.announceChanges(now)
	n.peers.FlushOutboxes()
	n.peers.ConfirmSpareBytes()
}

// releaseDurable sends the messages that were waiting for the WAL.
func (n *Node) releaseDurable() {
	durablePosition := n.store.WAL.GetDurablePosition()
	n.advanceMarks()
	for _, g := range n.groups {
		if g.replica.IsStarted() {
			g.replica.ReleaseMessages(durablePosition)
			g.observeRole()
		}
	}
}

func (n *Node) runTick() {
	if n.failed {
		return
	}
	n.loop.After(tickPeriod, n.runTick)
	now := n.loop.Now()
	n.tickCount++
	n.tickClock()
	n.peers.ExpireCalls(now)
	n.metadataCache.Tick(now)
	n.tickIdentity()
	n.tickMembership(now)
	n.clearance.Tick(now)
	for _, g := range n.groups {
		g.tick(now)
	}
	n.limitLogMemory()
	n.peers.DetectSilence(n.handleSilence)
	n.TickUploads(now)
	n.copies.Tick()
	n.archiver.Tick(now)
	n.tickRetainedLogs()
	n.tickErasure()
	n.scheduler.SetLatencyTarget(n.metadata.GetLatencyTarget())
	n.store.WAL.SetLatencyTarget(n.metadata.GetLatencyTarget())
	n.scheduler.SetNeighborBulkRate(n.findNeighborRate(now, (*peerpb.Status).GetBulkRate))
	n.scheduler.Tick(now, n.findNeighborRate(now, (*peerpb.Status).GetFairRate))
	n.tickBalance(now)
	n.tickPeers(now)
	n.tickPersistence()
}

// isTickDue reports true once in periodTicks. phase spreads the work of many callers over the period.
func (n *Node) isTickDue(periodTicks int, phase uint32) bool {
	return (n.tickCount+int(phase))%periodTicks == 0
}
