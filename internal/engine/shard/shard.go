// Package shard is the data plane of a node: some of its groups, with their replicas, leaderships and indexes.
//
// A Shard runs on one event loop and is deterministic. Events only queue work; RunBatch then admits, proposes, sends
// and flushes once for all of them. An append passes through the packages leader, admission, replica and groupstate,
// in that order. host.go has all that a shard needs from its node.
package shard

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/clock"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

const (
	// TickPeriod is the interval between two calls of Shard.Tick.
	TickPeriod     = 50 * time.Millisecond
	TicksPerSecond = int(time.Second / TickPeriod)
	// MaxStatusAge is how long the status of a peer that shares a group counts as current.
	MaxStatusAge = 5 * TickPeriod
)

// Config holds what a Shard is built from. Every field but Observer and First is required.
type Config struct {
	NodeID   uint32
	Loop     eventloop.Loop
	Host     Host
	WAL      WAL
	Disk     Disk
	Peers    Peers
	Metadata *metadata.State
	Clock    *clock.Clock
	Rounds   *leader.RoundClock
	Logger   *slog.Logger
	Observer Observer

	// The shard owns the following.
	Indexes     *groupstate.Indexes
	Random      *rand.Rand
	Admission   admission.Policy
	NewCopies   func(logcopy.Host) *logcopy.Service
	NewArchiver func(archiver.Host) *archiver.Service

	// First is the node's first shard, or nil for that one.
	First *Shard
	// ShardCount is the number of the node's shards.
	ShardCount int
	// MaxLogMemoryBytes limits the result of GetLogMemoryBytes.
	MaxLogMemoryBytes int
}

// leaders names the embedded field of Shard.
type leaders = leader.Set

// Shard is the groups of one event loop. Its methods and exported fields, and those of its groups, must be used on
// that loop, or by the control plane while the shard is between two batches.
type Shard struct {
	*leaders // Serves the requests of tenants.

	Indexes   *groupstate.Indexes
	Scheduler *admission.Scheduler
	Copies    *logcopy.Service
	Archiver  *archiver.Service

	nodeID   uint32
	index    int // Among the node's shards.
	loop     eventloop.Loop
	host     Host
	wal      WAL
	disk     Disk
	peers    Peers
	self     *peers.Peer
	metadata *metadata.State
	random   *rand.Rand
	logger   *slog.Logger
	observer Observer
	clock    *clock.Clock

	maxLogMemoryBytes int

	groups       []*Group // Sorted by ID.
	groupsByID   map[uint32]*Group
	reassignment *Reassignment // Into this shard, or nil.

	isStopped           bool
	tickCount           int
	raftPosition        uint64 // End of the shard's last WAL record that a mark must cover.
	lastBatchPosition   uint64 // End of the WAL at the last sendEntries.
	prefix              []byte // Scratch space of encodePrefix.
	catchUpStarvedUntil time.Duration
	nodeLogSizes        logSizes
	logCount            int // Of all groups, at the start of the tick.
	ledLogCount         int // The part of it that the shard leads.

	replayPasses *replayPasses
	lastReplays  map[*peers.Peer][]replay // Of the last batch.
	// Both are by node ID. The shards share catchUpMeters, which change only while they are paused.
	catchUpCounts map[uint32]*catchUpCounts
	catchUpMeters map[uint32]*catchUpMeter

	siblingFairRate float64 // See ExchangeRates.
}

var _ nodeapi.Shard = (*Shard)(nil)

// New returns a shard without groups.
func New(config Config) *Shard {
	s := &Shard{
		Indexes: config.Indexes, Scheduler: admission.NewScheduler(config.Admission, config.Metadata.GetLatencyTarget()),
		nodeID: config.NodeID, loop: config.Loop, host: config.Host, wal: config.WAL, disk: config.Disk,
		peers: config.Peers, self: config.Peers.GetSelf(), metadata: config.Metadata, clock: config.Clock,
		random: config.Random, logger: config.Logger, observer: config.Observer,
		maxLogMemoryBytes: config.MaxLogMemoryBytes,
		groupsByID:        map[uint32]*Group{},
		catchUpCounts:     map[uint32]*catchUpCounts{}, catchUpMeters: map[uint32]*catchUpMeter{},
		replayPasses: &replayPasses{passes: map[uint32]*replayPass{}},
	}
	if config.First != nil {
		s.replayPasses, s.catchUpMeters = config.First.replayPasses, config.First.catchUpMeters
	}
	s.index, s.replayPasses.shards = len(s.replayPasses.shards), append(s.replayPasses.shards, s)
	s.Scheduler.SetShardCount(config.ShardCount)
	s.Copies, s.Archiver = config.NewCopies(s), config.NewArchiver(s)
	s.leaders = leader.NewSet(leader.Config{
		NodeID: s.nodeID, Host: s, Loop: s.loop, Clock: s.clock, Metadata: s.metadata, Scheduler: s.Scheduler,
		Logs: s.Indexes.Logs, Keys: s.Indexes.Keys, Hasher: s.Indexes.Hasher, Archive: s.Archiver, Random: s.random,
		Rounds: config.Rounds,
	})
	s.Indexes.ApplyMetadata = s.host.ApplyCommand
	if s.observer != nil {
		s.Indexes.ObserveAppend, s.Indexes.ObserveConsumers = s.observer.ObserveAppend, s.observer.ObserveConsumers
	}
	s.Indexes.Logs.SetRetentionSource(s.getRetention)
	return s
}

// GetLoop implements nodeapi.Shard.
func (s *Shard) GetLoop() eventloop.Loop { return s.loop }

// Stop refuses all later requests, and drops all later messages.
func (s *Shard) Stop() {
	s.isStopped = true
	s.RefuseRequests()
}

// IsStopped reports whether Stop has been called.
func (s *Shard) IsStopped() bool { return s.isStopped }

// RunBatch does the work that a batch of events has queued. SendFrames must follow it.
func (s *Shard) RunBatch(now time.Duration) {
	s.loop.AssertOwner()
	s.releaseDurable()
	s.drainBuffers()
	s.RunRound(now)
	for _, g := range s.groups {
		if g.leadership != nil {
			g.leadership.advanceTransfer()
		}
		g.Copies.PrepareSnapshot(now)
	}
	s.sendEntries()
	s.wal.Flush()
}

// SendFrames sends each peer the messages of a batch.
func (s *Shard) SendFrames() {
	s.peers.FlushOutboxes()
	s.peers.ConfirmSpareBytes()
}

// Tick does the shard's periodic work.
func (s *Shard) Tick(now time.Duration) {
	s.loop.AssertOwner()
	s.tickCount++
	s.countLogs()
	for _, g := range s.groups {
		g.tick(now)
	}
	s.continueLogScans()
	s.limitLogMemory()
	s.limitBuffers()
	s.TickUploads(now)
	s.publishMoveCount()
	s.Indexes.Logs.SetCopiesUrgent(slices.ContainsFunc(s.groups, (*Group).needsSnapshotToCommit))
	s.Indexes.Logs.SetFeedsCatchUp(slices.ContainsFunc(s.groups, (*Group).awaitsCatchUp))
	s.Indexes.Logs.SetArchived(s.metadata.GetArchiveID() != "")
	s.Copies.Tick()
	s.Archiver.Tick(now)
	s.tickScheduler(now)
}

// isTickDue reports true once in periodTicks. phase spreads the work of many callers over the period.
func (s *Shard) isTickDue(periodTicks int, phase uint32) bool {
	return (s.tickCount+int(phase))%periodTicks == 0
}

// GetRaftPosition returns the end of the shard's last WAL record that a mark must cover.
func (s *Shard) GetRaftPosition() uint64 { return s.raftPosition }

// releaseDurable sends the messages that were waiting for the WAL.
func (s *Shard) releaseDurable() {
	durablePosition := s.wal.GetDurablePosition()
	s.host.AdvanceMarks(min(durablePosition, s.raftPosition))
	for _, g := range s.groups {
		if g.Replica.IsStarted() {
			g.Replica.ReleaseMessages(durablePosition)
			g.observeRole()
		}
	}
}
