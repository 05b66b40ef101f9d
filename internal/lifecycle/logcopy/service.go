// Package logcopy copies records and keys between nodes: for snapshots, for tenant moves, and to repair
// a damaged append.
//
// Committed records and keys never change, so a source keeps no state for a copy and goes on taking
// writes. All methods run on the event loop.
package logcopy

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// Caller sends requests to other nodes.
type Caller interface {
	Call(nodeID uint32, request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response))
}

// Host is what copies need from their node.
type Host interface {
	// GetNodeSpaceLevel returns the last known level of a node, which may be this one.
	GetNodeSpaceLevel(nodeID uint32) storage.SpaceLevel
	IsNodeInContact(nodeID uint32) bool
	DescribeCatchUp(nodeID uint32) CatchUp
	// AppendCopiedData adds a record that ends with data, and that a replay ignores, to the WAL.
	AppendCopiedData(data []byte) wal.Location
	// CheckStorageError stops the node if err reports damage, and returns err.
	CheckStorageError(err error) error
}

// CatchUp describes the catch-up of one peer in all groups that this node leads.
type CatchUp struct {
	ReplayCount     int  // The groups whose entries are read from disk.
	IsLimitedByDisk bool // It mostly waits for this node's disk.
}

// Member is this node's replica of a group.
type Member interface {
	GetState() *groupstate.State
	// GetAppliedIndex returns the index of the last entry that GetState includes.
	GetAppliedIndex() uint64
	// IsStartedAs reports whether the replica has replicaID and may serve its data.
	IsStartedAs(replicaID uint64) bool
	// IsRecoveredAs reports whether this boot has begun to rebuild the group as replicaID.
	IsRecoveredAs(replicaID uint64) bool
	// FindStoredLog returns a log of the applied state or a retained one, or nil.
	FindStoredLog(logID uint64) *groupstate.Log
	// RequestSnapshotCheckpoint calls done once a checkpoint holds all that has been copied for a snapshot.
	RequestSnapshotCheckpoint(done func())
	// StepCopiedSnapshot passes Raft a snapshot whose records, keys and chunks are durable here.
	StepCopiedSnapshot(snapshot *replica.Snapshot)
	// IsNeededForQuorum reports whether the other voters of configuration that are running have no quorum.
	IsNeededForQuorum(configuration replica.Configuration) bool
	// ReadRecords is as in replica.Host.
	ReadRecords(locations []wal.Location, done func(records [][]byte))

	// Only a leader's copies use the other methods.
	GetReplica() *replica.Replica
	NeedsCatchUpForQuorum() bool
}

// Config holds what a Service is built from. Every field but First is required.
type Config struct {
	NodeID   uint32
	BootID   uint64
	Loop     eventloop.Loop
	Store    *storage.Shard
	Metadata *metadata.State
	Random   *rand.Rand
	Logger   *slog.Logger
	Caller   Caller
	Host     Host
	// First is the Service of the node's first shard, or nil for that one.
	First *Service
}

// Responder answers a request, with either a response or a failure.
type Responder = func(*peerpb.Response, *fairlogv1.Failure)

// Service runs and serves the copies of one shard.
type Service struct {
	config      Config
	groups      []*Group // Sorted by ID.
	isRepairing bool

	snapshotMemory, moveMemory pageAccount

	isRelocating   bool          // See relocateStagedChunks.
	nextRelocation time.Duration // No relocation starts earlier.
	// nodeStagedBytes is the sum of stagedBytes, the size of the staged chunks at the last check, over the node's shards.
	nodeStagedBytes *atomic.Uint64
	stagedBytes     uint64

	stateFetchQueue []*Group // The groups whose stateFetch has not started.
	stateFetchCount int      // The number that are running.
}

// NewService returns a Service without groups.
func NewService(config Config) *Service {
	snapshots, moves, cacheBytes := &pageBudget{}, &pageBudget{}, uint64(config.Store.Logs.GetCacheBytes())
	nodeStagedBytes := &atomic.Uint64{}
	if config.First != nil {
		snapshots, moves, nodeStagedBytes = config.First.snapshotMemory.budget, config.First.moveMemory.budget, config.First.nodeStagedBytes
	}
	return &Service{
		config: config, snapshotMemory: snapshots.openAccount(copyMemoryFactor * cacheBytes), moveMemory: moves.openAccount(cacheBytes),
		nodeStagedBytes: nodeStagedBytes,
	}
}

// Tick starts the waiting snapshots and repairs that the node has room for, and moves old staged chunks.
func (s *Service) Tick() {
	s.startSnapshotCopies()
	s.startNextRepair()
	s.relocateStagedChunks()
}

// Group is the snapshots of one Member.
type Group struct {
	*Config
	service *Service
	id      uint32
	member  Member

	outgoing    outgoingSnapshot
	incoming    *incomingSnapshot
	repeatUntil time.Duration // Until when another snapshot continues the last one; see repeatWindow.
	// copiedLogs has the logs that an uninstalled snapshot has added data to.
	copiedLogs map[uint64]copiedKeys
	// TrimOffsets has, by log ID, the starts in uninstalled snapshots that lie beyond their logs' chains.
	// Only they tell a recovery such a trim from an eviction whose segments are missing.
	TrimOffsets map[uint64]uint64
	// offeredIndex is the highest index of a snapshot that this boot has accepted.
	offeredIndex uint64
	// freedLogIDs are logs whose records were freed or skipped, untrimmed, because a snapshot or its source lacked them.
	freedLogIDs []uint64

	stateFetch *stateFetch // Or nil.
}

// copiedKeys states that a snapshot needs only a log's keys after lastTime, if that log's ExpiryLimit is at least streamExpiry.
type copiedKeys struct{ lastTime, streamExpiry int64 }

// AddGroup registers this node's replica of a group.
func (s *Service) AddGroup(groupID uint32, member Member) *Group {
	g := &Group{Config: &s.config, service: s, id: groupID, member: member, copiedLogs: map[uint64]copiedKeys{}, TrimOffsets: map[uint64]uint64{}}
	g.outgoing.abandonedReadCounts = map[uint64]int{}
	index, _ := s.findGroup(groupID)
	s.groups = slices.Insert(s.groups, index, g)
	return g
}

func (s *Service) findGroup(groupID uint32) (index int, found bool) {
	return slices.BinarySearchFunc(s.groups, groupID, func(g *Group, id uint32) int { return cmp.Compare(g.id, id) })
}

// Remove undoes AddGroup.
func (g *Group) Remove() {
	g.AbandonSnapshot()
	g.service.groups = slices.DeleteFunc(g.service.groups, func(other *Group) bool { return other == g })
}

// IsReceiving reports whether a snapshot waits for its copy, or is being copied.
func (g *Group) IsReceiving() bool { return g.incoming != nil }

// IsPreparing reports whether a snapshot for a follower waits for its checkpoint.
func (g *Group) IsPreparing() bool { return g.outgoing.isFlushing }

// ListCopiedLogs returns the sorted IDs of the logs that uninstalled snapshots have added data to.
func (g *Group) ListCopiedLogs() []uint64 { return slices.Sorted(maps.Keys(g.copiedLogs)) }

// UnlistCopiedLog removes logID from the result of ListCopiedLogs.
func (g *Group) UnlistCopiedLog(logID uint64) { delete(g.copiedLogs, logID) }

// ListTrimOffsets returns the sorted keys of TrimOffsets, and their values.
func (g *Group) ListTrimOffsets() (logIDs, offsets []uint64) {
	logIDs = slices.Sorted(maps.Keys(g.TrimOffsets))
	for _, logID := range logIDs {
		offsets = append(offsets, g.TrimOffsets[logID])
	}
	return logIDs, offsets
}

// SetCopiedLogs replaces the result of ListCopiedLogs, and clears TrimOffsets.
func (g *Group) SetCopiedLogs(logIDs []uint64) {
	clear(g.TrimOffsets)
	clear(g.copiedLogs)
	for _, logID := range logIDs {
		g.copiedLogs[logID] = copiedKeys{}
	}
}

// HandleCaughtUp records that the replica has applied all that the current leader is known to have committed.
// The applied state then names all that abandoned snapshots have copied.
func (g *Group) HandleCaughtUp(appliedIndex uint64) {
	if appliedIndex >= g.offeredIndex && !g.IsReceiving() {
		g.SetCopiedLogs(nil)
		g.freedLogIDs = g.ListFreedLogs()
	}
}

// ListFreedLogs returns the applied or copied logs that have lost records which were not trimmed.
func (g *Group) ListFreedLogs() []uint64 {
	return slices.DeleteFunc(slices.Clone(g.freedLogIDs), func(logID uint64) bool {
		_, isCopied := g.copiedLogs[logID]
		return !isCopied && g.member.GetState().Logs[logID] == nil
	})
}

func (g *Group) listFreedLog(logID uint64) {
	if !slices.Contains(g.freedLogIDs, logID) {
		g.freedLogIDs = append(g.freedLogIDs, logID)
	}
}

// SetFreedLogs replaces the result of ListFreedLogs.
func (g *Group) SetFreedLogs(logIDs []uint64) { g.freedLogIDs = logIDs }
