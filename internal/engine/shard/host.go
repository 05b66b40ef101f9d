package shard

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/metasync"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// A shard reaches state that it does not own only through the interfaces of this file, metadata.State and clock.Clock.
// It calls them on its own loop, and each callback must run there. docs/architecture.md lists the owners.

// WAL is the log that all shards of a node share. *wal.WAL documents the methods.
type WAL interface {
	Append(parts ...[]byte) wal.Location
	AppendShared(header, payload []byte, buffer *bufferpool.Buffer) wal.Location
	Flush()
	ReadCached(location wal.Location, destination []byte) bool
	ReadBlocking(location wal.Location) ([]byte, error)
	ReadRecords(locations []wal.Location, isUrgent bool, done func(records [][]byte, err error))
	ScanRecords(locations []wal.Location, isUrgent bool, done func(records [][]byte, err error))
	GetFirstPosition() uint64
	GetCacheStart() uint64
	GetDurablePosition() uint64
	GetEndPosition() uint64
	GetUnsyncedBytes() uint64
	GetDelay() time.Duration
}

// Disk is the rest of the data directory that all shards share. *storage.Shard documents the methods.
type Disk interface {
	RequestCheckpoint(done func())
	IsCheckpointBehind() bool
	GetSpace() storage.Space
	IsErasing() bool
	GetErasureDeadlinePosition() uint64
	GetStalledReadAge() time.Duration
	GetIOScheduler() *ioscheduler.Scheduler
}

// Peers is the shard's traffic with other nodes. *peers.Set documents the methods. The shard owns each Peer's Window,
// Link and byte counts, and the control plane its Status.
type Peers interface {
	GetSelf() *peers.Peer
	GetPeer(nodeID uint32) *peers.Peer
	ListPeers() []*peers.Peer
	HasQueue(p *peers.Peer) bool
	IsCongested(p *peers.Peer) bool

	SendMessage(message *replica.Message)
	SendPages(fraction float64)
	SendUrgentPages(isUrgent func(groupID uint32) bool)
	FlushOutboxes()
	ConfirmSpareBytes()
	Call(nodeID uint32, request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response))
	CallLeader(request *peerpb.Request, deadline time.Duration, done func(leaderNodeID uint32, response *peerpb.Response))
}

// Host is the control plane of the shard's node.
type Host interface {
	Conditions
	Marks
	MetadataClient
	MetadataGroupHost
	// Stop stops every shard of the node, so that nothing is acknowledged or answered after err.
	Stop(err error)
}

// Conditions is the state that the control plane publishes. Its methods change nothing.
type Conditions interface {
	// IsSlow reports whether a node, which may be this one, is persistently slower than its peers.
	IsSlow(nodeID uint32) bool
	// IsMisaddressed reports whether the last dial of another node's peer_address has failed.
	IsMisaddressed(nodeID uint32) bool
	// GetReceiveWindowBytes returns the unsynced payload that this node's disk accepts from all its leaders together.
	GetReceiveWindowBytes() uint64
	// GetLastSpaceTime returns the last time at which this node's disk was not full.
	GetLastSpaceTime() time.Duration
	// HasDivergedMetadata reports whether the node's metadata is from a history that the metadata group has lost.
	HasDivergedMetadata() bool
	// CountLaterGroups returns the number of the node's groups, in all shards, whose ID exceeds groupID.
	CountLaterGroups(groupID uint32) int
	// AllowsSingleVoter reports whether the operator lets a rebuilt replica acknowledge writes as the only voter.
	AllowsSingleVoter(replicaID uint64) bool
}

// Marks is the shard's part in the restart rule. See package rollback.
type Marks interface {
	// AdvanceMarks makes the continuity mark, and the mark that peers witness, cover the durable WAL up to position.
	AdvanceMarks(position uint64)
	GetOwnBootID() uint64
	// GetAdmittedBootID returns the boot of a node whose Raft messages this node accepts.
	GetAdmittedBootID(nodeID uint32) uint64
}

// MetadataClient is the node's copy of the metadata. *metasync.Cache documents the methods.
type MetadataClient interface {
	ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure))
	SyncMetadataLater(done func(*fairlogv1.Failure))
	ConfirmDeletions(groupID uint32, l metasync.GroupLeader)
	ServeCommit(l metasync.GroupLeader, callerID uint32, request *peerpb.Request, respond peers.Responder)
}

// MetadataGroupHost is called only for the metadata group, whose shard runs on the control loop.
type MetadataGroupHost interface {
	// ApplyCommand is groupstate.Indexes.ApplyMetadata.
	ApplyCommand(version, term uint64, encoded []byte)
	// TickMetadataLeadership follows each tick in which the node leads the metadata group.
	TickMetadataLeadership(now time.Duration)
}
