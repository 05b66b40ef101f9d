package control

import (
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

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
	if g.ID != metadata.GroupID && location.Position >= n.persistence.checkpointPosition && !n.metadata.HasFormatVersion(metadata.FormatVersion3) {
		g.hasUnverifiedSnapshot = true
	}
	return nil
}

// checkReplayedSnapshot runs when the replica starts. Below format version 3, no record shows whether the checkpoint has a
// snapshot's records and keys. It has them after a crash, so only a disk that has lost writes is quarantined.
func (g *group) checkReplayedSnapshot() error {
	if g.hasUnverifiedSnapshot && g.node.clearance.HasOldDisk(g.ID) {
		return fmt.Errorf("%w: group %d: the directory is an old copy from before format version 3, and its checkpoint can lack "+
			"the records and keys of a snapshot in its WAL", vfs.ErrCorrupt, g.ID)
	}
	g.hasUnverifiedSnapshot = false
	return nil
}
