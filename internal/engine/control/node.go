// Package control is the control plane of a node: which replicas it has, its checkpoint, the restart rule, erasure,
// balancing, reports and recovery. It serves nodeapi.Engine, and is the Host of the node's shards.
//
// All of it runs on the control loop, which is also that of the metadata group's shard, and is deterministic.
// It uses a shard or one of its groups only while that shard is between two batches.
package control

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/clock"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metasync"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/identity"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/engine/rollback"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
)

// Config holds what a Node is built from. node.Config documents the fields.
type Config struct {
	NodeID           uint32
	Loop             eventloop.Loop
	Store            *storage.Store
	Transport        transport.Transport
	Metadata         *metadata.State
	Random           *rand.Rand
	Logger           *slog.Logger
	Continuity       *rollback.ContinuityMark
	MarkLocation     rollback.MarkLocation
	AssumeNoRollback bool
	MaxTenantCount   int
	OnFatal          func(error)
	// MaxReceiveWindowBytes limits the unsynced payload that the disk accepts from all its leaders together.
	MaxReceiveWindowBytes uint64
	// ScanEntry is groupstate.Indexes.ScanEntry.
	ScanEntry func(scan *groupstate.Scan, payload []byte)
}

// Node is the state of a node that no shard owns. Its methods must be called on the control loop, unless they say otherwise.
type Node struct {
	id        uint32
	loop      eventloop.Loop
	store     *storage.Store
	transport transport.Transport
	gate      *identity.Gate
	metadata  *metadata.State
	random    *rand.Rand
	logger    *slog.Logger
	onFatal   func(error)
	failed    bool
	startedAt time.Duration
	tickCount int

	receiveWindow      receiveWindow
	receiveWindowBytes uint64
	grantRate          float64 // Of the disk, for all leaders.

	groupTable

	clock           *clock.Clock
	acceptsOwnClock atomic.Bool // See HasClusterTime.

	peers *peers.Set
	self  *peers.Peer

	marks     *rollback.WitnessExchange
	clearance *rollback.Clearance

	metadataCache      *metasync.Cache
	metadataLeadership *metadataLeadership // See findMetadataLeadership.
	membership         membership
	persistence        persistence
	balance            balancer
	erasure            erasureWatch

	adoptionWaiters []adoptionWaiter
}

var _ nodeapi.Engine = (*Node)(nil)

// New returns a control plane that has no shards until Start.
func New(config Config) *Node {
	n := &Node{
		id: config.NodeID, loop: config.Loop, store: config.Store, transport: config.Transport, metadata: config.Metadata,
		random: config.Random, logger: config.Logger, onFatal: config.OnFatal,
		receiveWindow: receiveWindow{maxBytes: config.MaxReceiveWindowBytes}, receiveWindowBytes: min(minReceiveWindowBytes, config.MaxReceiveWindowBytes),
		clock: clock.New(config.Loop), marks: rollback.NewWitnessExchange(config.Store.GetDiskID(), config.Store.GetBoots()),
	}
	n.groupsByID = map[uint32]*group{}
	n.peers = peers.NewSet(peers.Config{
		NodeID: n.id, Host: peerHost{n}, Loop: n.loop, Transport: n.transport, Marks: n.marks, Metadata: n.metadata,
		Random: n.random, Logger: n.logger, ScanEntry: config.ScanEntry,
	})
	n.self = n.peers.GetSelf()
	n.self.Status.MaxTenantCount = uint64(config.MaxTenantCount)
	n.metadataCache = metasync.NewCache(n.id, n.loop, n.metadata, n.peers)
	n.clearance = rollback.NewClearance(rollback.ClearanceConfig{
		NodeID: n.id, Host: clearanceHost{n}, Witnesses: n.marks, Mark: config.Continuity, Metadata: n.metadata,
		Logger: n.logger, AssumeNoRollback: config.AssumeNoRollback, MarkLocation: config.MarkLocation,
	})
	return n
}

// Start recovers the groups from the store into shards, and starts the node. It blocks while it replays the WAL.
// The first shard must run on the control loop.
func (n *Node) Start(shards []*shard.Shard) error {
	n.shards = shards
	if err := n.recoverState(); err != nil {
		return err
	}
	n.observeReplayedTimes()
	n.startedAt = n.loop.Now()
	n.store.Start(n)
	n.loop.SetBatchHook(n.finishBatch)
	n.openGate()
	n.transport.SetHandler(n.peers)
	n.loop.Post(n.runTick)
	return nil
}

// stop ends all activity, so that nothing is acknowledged or answered after err.
func (n *Node) stop(err error) {
	if !n.failed {
		n.failed = true
		n.peers.Stop()
		for _, s := range n.shards {
			s.Stop()
		}
		n.onFatal(err)
	}
}

// finishBatch ends a batch of the control loop, and so of the metadata group's shard.
func (n *Node) finishBatch() {
	if n.failed {
		return
	}
	s, now := n.getMetadataShard(), n.loop.Now()
	s.RunBatch(now)
	n.announceChanges(now)
	s.SendFrames()
}

func (n *Node) runTick() {
	if n.failed {
		return
	}
	n.loop.After(shard.TickPeriod, n.runTick)
	now := n.loop.Now()
	n.tickCount++
	n.tickClock()
	n.peers.ExpireCalls(now)
	n.metadataCache.Tick(now)
	n.tickIdentity()
	n.tickMembership(now)
	n.clearance.Tick(now)
	for _, s := range n.shards {
		s.Tick(now)
	}
	n.peers.DetectSilence(n.handleSilence)
	for _, s := range n.shards {
		n.tickRetainedLogs(s.Indexes)
	}
	n.tickErasure()
	n.store.WAL.SetLatencyTarget(n.metadata.GetLatencyTarget())
	n.tickBalance(now)
	n.tickPeers(now)
	n.tickPersistence()
}

// isTickDue reports true once in periodTicks. phase spreads the work of many callers over the period.
func (n *Node) isTickDue(periodTicks int, phase uint32) bool {
	return (n.tickCount+int(phase))%periodTicks == 0
}
