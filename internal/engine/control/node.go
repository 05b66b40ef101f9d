// Package control is the control plane of a node: which replicas it has, its checkpoint, the restart rule, erasure,
// balancing, reports and recovery. It serves nodeapi.Engine, and is the Host of the node's shards.
//
// All of it runs on the control loop, which is also that of the metadata group's shard, and is deterministic.
// exclusion.go says when it may use the other shards.
package control

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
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
	Store            *storage.Store
	Transport        transport.Transport
	Metadata         *metadata.State
	Logger           *slog.Logger
	Continuity       *rollback.ContinuityMark
	MarkLocation     rollback.MarkLocation
	AssumeNoRollback bool
	MaxTenantCount   int
	OnFatal          func(error)
	// MaxReceiveWindowBytes limits the unsynced payload that the disk accepts from all its leaders together.
	MaxReceiveWindowBytes uint64
	// Shards describes each shard. The control plane shares the loop and the random source of the first.
	Shards           []ShardConfig
	ActiveShardCount int
}

// ShardConfig is what the control plane needs of a shard before it exists.
type ShardConfig struct {
	Loop    eventloop.Loop
	Random  *rand.Rand
	Indexes *groupstate.Indexes
}

// Node is the state of a node that no shard owns. Its methods must be called on the control loop, unless they say otherwise.
type Node struct {
	id        uint32
	loop      eventloop.Exclusive
	store     exclusiveStore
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
	isDiskOverloaded   bool    // As of the last divideGrant.
	throttle           admission.Throttle
	catchUpLagBytes    float64 // The integral of shard.MeasureCatchUpGrowth.
	peakUnsortedBytes  uint64  // Since the start of the throttle.

	groupTable
	published publishedState

	clock           *clock.Clock
	acceptsOwnClock atomic.Bool // See HasClusterTime.

	peerSets []*peers.Set // By shard index.
	peers    *peers.Set   // The first of peerSets.
	self     *peers.Peer

	marks     *rollback.WitnessExchange
	clearance *rollback.Clearance

	metadataCache      *metasync.Cache
	metadataLeadership *metadataLeadership // See findMetadataLeadership.
	membership         membership
	persistence        persistence
	balance            balancer
	shardBalance       shardBalancer
	erasure            erasureWatch

	adoptionWaiters []adoptionWaiter
	// contradictedLogIDs is as in recovery.Survivor.
	contradictedLogIDs []uint64
	serialWorkCount    int // See startSerialWork.
	// omittedTrimOffsets has, by tenant ID, the highest trim that the recoveries on this disk have not applied.
	omittedTrimOffsets map[uint64]uint64
}

var _ nodeapi.Engine = (*Node)(nil)

// New returns a control plane that has no shards until Start.
func New(config Config) *Node {
	loop := eventloop.Exclusive{Loop: config.Shards[0].Loop}
	n := &Node{
		id: config.NodeID, loop: loop, store: exclusiveStore{config.Store, loop}, transport: config.Transport, metadata: config.Metadata,
		random: config.Shards[0].Random, logger: config.Logger, onFatal: config.OnFatal, omittedTrimOffsets: map[uint64]uint64{},
		receiveWindow: receiveWindow{maxBytes: config.MaxReceiveWindowBytes}, receiveWindowBytes: min(minReceiveWindowBytes, config.MaxReceiveWindowBytes),
		clock: clock.New(loop.Loop), marks: rollback.NewWitnessExchange(config.Store.GetDiskID(), config.Store.GetBoots()),
	}
	n.groupsByID, n.activeShardCount = map[uint32]*group{}, config.ActiveShardCount
	var peerConfigs []peers.Config
	for index, s := range config.Shards {
		peerConfigs = append(peerConfigs, peers.Config{
			NodeID: n.id, Host: peerHost{n, index}, Loop: s.Loop, Transport: n.transport, Marks: n.marks, Metadata: n.metadata,
			Random: s.Random, Logger: n.logger, ScanEntry: s.Indexes.ScanEntry,
		})
	}
	n.peerSets = peers.NewSets(peerConfigs...)
	n.peers, n.self = n.peerSets[0], n.peerSets[0].GetSelf()
	n.self.Status.MaxTenantCount = uint64(config.MaxTenantCount)
	n.metadataCache = metasync.NewCache(n.id, loop.Loop, n.metadata, n.peers)
	n.clearance = rollback.NewClearance(rollback.ClearanceConfig{
		NodeID: n.id, Host: clearanceHost{n}, Witnesses: n.marks, Mark: config.Continuity, Metadata: n.metadata,
		Logger: n.logger, AssumeNoRollback: config.AssumeNoRollback, MarkLocation: config.MarkLocation,
	})
	return n
}

// Start recovers the groups from the store into shards, and starts the node. It blocks while it replays the WAL.
func (n *Node) Start(shards []*shard.Shard) error {
	n.shards = shards
	if err := n.recoverState(); err != nil {
		return err
	}
	n.observeReplayedTimes()
	n.startedAt = n.loop.Now()
	n.store.Start(n)
	n.loop.SetBatchHook(n.finishBatch)
	for _, s := range shards[1:] {
		s.GetLoop().SetBatchHook(func() {
			if !s.IsStopped() {
				s.RunBatch(s.GetLoop().Now())
				s.SendFrames()
			}
		})
	}
	n.openGate()
	n.transport.SetHandler(n.peers)
	n.loop.Post(n.runTick)
	return nil
}

// stop ends all activity, so that nothing is acknowledged or answered after err.
func (n *Node) stop(err error) {
	if !n.failed {
		n.loop.PauseSiblings()
		n.failed = true
		for index := range n.shards {
			n.stopShard(index)
		}
		n.onFatal(err)
	}
}

func (n *Node) stopShard(index int) {
	n.peerSets[index].Stop()
	n.shards[index].Stop()
}

// finishBatch ends a batch of the control loop, and so of the metadata group's shard.
func (n *Node) finishBatch() {
	if n.failed {
		return
	}
	s, now := n.getMetadataShard(), n.loop.Now()
	s.RunBatch(now)
	n.publishDivergence()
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
	n.publishLeaders()
	for _, set := range n.peerSets {
		set.ExpireCalls(now)
	}
	n.metadataCache.Tick(now)
	n.tickIdentity()
	n.tickMembership(now)
	n.clearance.Tick(now)
	shard.ShareLogSizes(n.shards)
	n.tickShards(now)
	n.peers.DetectSilence(n.handleSilence)
	for _, s := range n.shards {
		n.tickRetainedLogs(s.Indexes)
	}
	n.tickShardBalance(now)
	n.getCatalogArchiver().SyncShards()
	n.tickErasure()
	n.store.WAL.SetLatencyTarget(n.metadata.GetLatencyTarget())
	n.tickBalance(now)
	n.tickPeers(now)
	n.tickPersistence()
	n.saveCountedTime(now)
	n.loop.SetSerial(n.serialWorkCount > 0)
}

// tickShards keeps the ticks of several shards out of the pause, since their work grows with the number of tenants.
func (n *Node) tickShards(now time.Duration) {
	if len(n.shards) == 1 {
		n.shards[0].Tick(now)
		return
	}
	for _, s := range n.shards {
		s.GetLoop().Post(func() {
			if !s.IsStopped() {
				s.Tick(s.GetLoop().Now())
			}
		})
	}
}

// isTickDue reports true once in periodTicks. phase spreads the work of many callers over the period.
func (n *Node) isTickDue(periodTicks int, phase uint32) bool {
	return (n.tickCount+int(phase))%periodTicks == 0
}
