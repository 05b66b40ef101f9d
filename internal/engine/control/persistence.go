package control

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// stateVersion is the format version of the node's checkpoint state and of the WAL records after it.
const stateVersion = 1

type persistence struct {
	// checkpointPosition is the end of the WAL at the last checkpoint's capture. That checkpoint
	// includes the effect of all records below it, but for unapplied entries.
	checkpointPosition   uint64
	metadataVersion      uint64        // Of the last checkpoint.
	savedMetadataVersion atomic.Uint64 // A durable checkpoint holds at least this version.
	isSavingMetadata     bool
	// savedNextID is the ID counter of metadata that a checkpoint has made durable.
	savedNextID uint64
	// unsavedSnapshots has the groups whose shard.RecordSnapshotCopied the replay has met after its checkpoint.
	unsavedSnapshots []uint32
	// resumedReplicaIDs has the new replicas of the recoveries that were unfinished at the boot.
	resumedReplicaIDs []uint64
}

// appendRecord writes a WAL record that consists of fields, header and payload.
func (n *Node) appendRecord(header, payload []byte, fields ...uint64) {
	n.store.WAL.Append(append(codec.AppendUvarints(nil, fields...), header...), payload)
}

// CaptureState implements storage.Source.
func (n *Node) CaptureState() storage.Capture {
	endPosition := n.store.WAL.GetEndPosition()
	capture := storage.Capture{ReplayPosition: endPosition, RetainPosition: endPosition}
	state := codec.AppendUvarints(nil, stateVersion, endPosition, n.membership.requiredVersion)
	state = codec.AppendUvarints(n.marks.EncodeAll(state), uint64(len(n.groups)))
	for _, g := range n.groups {
		var replayPosition uint64
		state, replayPosition = g.Replica.EncodeCheckpoint(codec.AppendUvarints(state, uint64(g.ID)), n.persistence.checkpointPosition, endPosition)
		state = codec.AppendList(codec.AppendBytes(state, g.State.Encode()), g.Copies.ListCopiedLogs())
		capture.ReplayPosition = min(capture.ReplayPosition, replayPosition)
		capture.RetainPosition = g.State.LimitToStaged(min(capture.RetainPosition, replayPosition))
		capture.RetainPosition = min(capture.RetainPosition, g.Copies.GetPinnedPosition())
	}
	for _, g := range n.groups { // Earlier releases neither write nor read these lists.
		state = codec.AppendList(state, g.Copies.ListFreedLogs())
	}
	state = n.getOnlyShard().Indexes.Retained.Encode(state)
	for _, g := range n.groups {
		state = g.State.EncodeDeferredFences(state)
	}
	for _, g := range n.groups {
		state = codec.AppendUvarints(state, g.OfferedTerm)
	}
	state = n.getOnlyShard().Indexes.Retained.EncodeMetadataVersions(n.getOnlyShard().Indexes.Retained.EncodeTimes(state))
	for _, g := range n.groups {
		state = g.findRecoveryProgress().Encode(state)
	}
	for _, g := range n.groups {
		state = codec.AppendUvarints(state, codec.EncodeBool(g.mayBeRecreated))
	}
	state = codec.AppendUvarints(state, n.membership.maxDeletedReplicaID, n.membership.singleVoterIDLimit)
	for _, g := range n.groups {
		state = codec.AppendUvarints(state, codec.EncodeBool(g.NeedsSecondVoter))
	}
	capture.State, n.persistence.checkpointPosition = state, endPosition
	if n.isMetadataUnsaved() {
		n.persistence.metadataVersion = n.metadata.GetVersion()
		cluster := n.metadata.Snapshot()
		capture.Metadata = func() []byte { return codec.MustMarshal(cluster) }
	}
	return capture
}

func (n *Node) isMetadataUnsaved() bool {
	return n.metadata.GetVersion() != n.persistence.metadataVersion
}

// GetPinnedPosition implements storage.Source.
func (n *Node) GetPinnedPosition() uint64 {
	diskPosition, _ := n.findPinnedPositions()
	return diskPosition
}

// findPinnedPositions returns the lowest results of shard.Shard.FindPinnedPositions.
func (n *Node) findPinnedPositions() (diskPosition, cachePosition uint64) {
	diskPosition, cachePosition = math.MaxUint64, math.MaxUint64
	for _, s := range n.shards {
		shardDiskPosition, shardCachePosition := s.FindPinnedPositions()
		diskPosition, cachePosition = min(diskPosition, shardDiskPosition), min(cachePosition, shardCachePosition)
	}
	return diskPosition, cachePosition
}

func (n *Node) tickPersistence() {
	_, cachePosition := n.findPinnedPositions()
	n.store.WAL.PinCache(cachePosition)
	if n.isTickDue(2, 0) && !n.getMetadataShard().IsWriteBacklogged() {
		n.writeWitnessedMarks()
	}
	if n.isTickDue(2*shard.TicksPerSecond, n.id) && n.isMetadataUnsaved() || n.HasUnsavedRevocation() || n.hasUnsavedIncomingMove() {
		n.saveMetadata()
	}
}

// hasSavedMove is shard.Conditions.HasSavedMove.
func (n *Node) hasSavedMove(record *metadatapb.Tenant) bool {
	return record.TargetLogId < n.persistence.savedNextID
}

func (n *Node) hasUnsavedIncomingMove() bool {
	return slices.ContainsFunc(n.metadata.GetMovingTenants(), func(record *metadatapb.Tenant) bool {
		return n.groupsByID[record.TargetGroupId] != nil && !n.hasSavedMove(record)
	})
}

// HasUnsavedRevocation reports whether a restart would lose a token's revocation. Any goroutine may call it.
func (n *Node) HasUnsavedRevocation() bool {
	return n.metadata.GetRevocationVersion() > n.persistence.savedMetadataVersion.Load()
}

func (n *Node) writeWitnessedMarks() {
	if changes := n.marks.TakeChanges(); changes != nil {
		n.appendRecord(nil, changes, shard.RecordMarks)
	}
}

// saveMetadata requests a checkpoint for the current metadata, unless one has been requested.
func (n *Node) saveMetadata() {
	if p, version, nextID := &n.persistence, n.metadata.GetVersion(), n.metadata.GetNextID(); !p.isSavingMetadata {
		p.isSavingMetadata = true
		n.store.RequestCheckpoint(func() {
			p.isSavingMetadata, p.savedNextID = false, nextID
			p.savedMetadataVersion.Store(version)
		})
	}
}

// recoverState restores the last checkpoint and replays the WAL after it.
func (n *Node) recoverState() error {
	state, encodedCluster := n.store.GetCheckpoint()
	if encodedCluster != nil {
		cluster := &metadatapb.Cluster{}
		if err := cluster.UnmarshalVT(encodedCluster); err != nil {
			return fmt.Errorf("%w: decode checkpointed metadata: %w", vfs.ErrCorrupt, err)
		}
		n.metadata.Restore(cluster)
		n.persistence.metadataVersion, n.persistence.savedNextID = cluster.Version, cluster.NextId
		n.persistence.savedMetadataVersion.Store(cluster.Version)
		for _, record := range cluster.Groups { // No recovery starts before a checkpoint has its metadata.
			if record.Recovery != nil {
				n.persistence.resumedReplicaIDs = append(n.persistence.resumedReplicaIDs, record.Recovery.ReplicaId)
			}
		}
	}
	if len(state) > 0 {
		if err := n.restoreCheckpoint(state); err != nil {
			return err
		}
	}
	return n.store.Replay(n.replayRecord)
}

func (n *Node) restoreCheckpoint(state []byte) error {
	reader := codec.NewReader(state)
	if version := reader.ReadUvarint(); version != stateVersion {
		return fmt.Errorf("checkpoint state has format version %d, expected %d", version, stateVersion)
	}
	n.persistence.checkpointPosition, n.membership.requiredVersion = reader.ReadUvarint(), reader.ReadUvarint()
	n.marks.Merge(&reader)
	for range reader.ReadCount() {
		g := n.addGroup(uint32(reader.ReadUvarint()))
		g.Replica = replica.DecodeCheckpoint(g.GetReplicaOptions(), &reader)
		n.clearance.AddReplica(g.ID, g.Replica)
		var err error
		if g.State, err = groupstate.Decode(reader.ReadBytes()); err != nil {
			return fmt.Errorf("%w: group %d: %w", vfs.ErrCorrupt, g.ID, err)
		}
		g.Copies.SetCopiedLogs(reader.ReadList())
		g.RestoreHorizons()
	}
	if reader.Len() > 0 {
		for _, g := range n.groups {
			g.Copies.SetFreedLogs(reader.ReadList())
		}
	}
	if reader.Len() > 0 {
		n.getOnlyShard().Indexes.Retained.Decode(&reader)
		for _, g := range n.groups {
			g.State.DecodeDeferredFences(&reader)
		}
	}
	if reader.Len() > 0 {
		for _, g := range n.groups {
			g.OfferedTerm = reader.ReadUvarint()
		}
	}
	if reader.Len() > 0 {
		n.getOnlyShard().Indexes.Retained.DecodeTimes(&reader)
	}
	if reader.Len() > 0 {
		n.getOnlyShard().Indexes.Retained.DecodeMetadataVersions(&reader)
	}
	if reader.Len() > 0 {
		for _, g := range n.groups {
			g.recoveryProgress = recovery.DecodeProgress(&reader)
		}
	}
	if reader.Len() > 0 {
		for _, g := range n.groups {
			g.mayBeRecreated = reader.ReadUvarint() != 0
		}
	}
	n.membership.maxDeletedReplicaID = n.metadata.GetReplicaIDLimit() // The metadata is saved before a replica is created.
	if reader.Len() > 0 {
		n.membership.maxDeletedReplicaID = reader.ReadUvarint()
	}
	if reader.Len() > 0 {
		n.membership.singleVoterIDLimit = reader.ReadUvarint()
		for _, g := range n.groups {
			g.NeedsSecondVoter = reader.ReadUvarint() != 0
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: decode checkpoint state: %w", vfs.ErrCorrupt, err)
	}
	return nil
}

func (n *Node) replayRecord(record []byte, location wal.Location) error {
	reader := codec.NewReader(record)
	switch kind := reader.ReadUvarint(); {
	case kind == shard.RecordReplica:
		if g := n.groupsByID[uint32(reader.ReadUvarint())]; g != nil {
			return g.replayRecord(reader.PeekRest(), location)
		}
	case kind == shard.RecordCopiedData || location.Position < n.persistence.checkpointPosition:
	case kind == shard.RecordSnapshotCopied:
		n.persistence.unsavedSnapshots = append(n.persistence.unsavedSnapshots, uint32(reader.ReadUvarint()))
	case kind == shard.RecordMarks:
		n.marks.Merge(&reader)
	case kind == shard.RecordCreateReplica:
		groupID, version, replicaID, voters := uint32(reader.ReadUvarint()), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadList()
		n.applyCreateReplica(groupID, version, replicaID, voters, reader.Len() > 0 && reader.ReadUvarint() != 0)
	case kind == shard.RecordDeleteReplica:
		n.applyDeleteReplica(uint32(reader.ReadUvarint()), reader.ReadUvarint())
	default:
		return fmt.Errorf("%w: WAL record at position %d has unknown kind %d", vfs.ErrCorrupt, location.Position, kind)
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: WAL record at position %d: %w", vfs.ErrCorrupt, location.Position, err)
	}
	return nil
}

// replayRecord refuses a snapshot whose records, keys or metadata are not in the checkpoint.
func (g *group) replayRecord(record []byte, location wal.Location) error {
	n := g.node
	if err := g.Replica.Replay(record, location); err != nil || !replica.IsSnapshotRecord(record) {
		return err
	}
	lacksMetadata := g.ID == metadata.GroupID && n.metadata.GetVersion() < g.State.MetadataVersion
	if lacksMetadata || slices.Contains(n.persistence.unsavedSnapshots, g.ID) {
		return fmt.Errorf("%w: group %d: the snapshot at WAL position %d needs a later checkpoint than that at %d: "+
			"the files were copied at different times", vfs.ErrCorrupt, g.ID, location.Position, n.persistence.checkpointPosition)
	}
	return nil
}
