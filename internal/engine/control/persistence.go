package control

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

type persistence struct {
	// checkpointPosition is the end of the WAL at the last checkpoint's capture. That checkpoint
	// includes the effect of all records below it, but for unapplied entries.
	checkpointPosition   uint64
	metadataVersion      uint64        // Of the last checkpoint.
	savedMetadataVersion atomic.Uint64 // A durable checkpoint holds at least this version.
	isSavingMetadata     bool
	isSavingCountedTime  bool
	// savedNextID is the ID counter of metadata that a checkpoint has made durable.
	savedNextID uint64
	// unsavedSnapshots has the groups whose RecordSnapshotCopied the replay has met after its checkpoint.
	unsavedSnapshots []uint32
	// resumedReplicaIDs has the new replicas of the recoveries that were unfinished at the boot.
	resumedReplicaIDs []uint64
}

// appendRecord writes a WAL record that consists of fields, header and payload.
func (n *Node) appendRecord(header, payload []byte, fields ...uint64) {
	n.store.WAL.Append(append(codec.AppendUvarints(nil, fields...), header...), payload)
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
	n.loop.PauseSiblings()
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
	n.receiveWindowBytes = n.receiveWindow.recordTick(n.store.WAL.GetDurablePosition())
	if n.isTickDue(2, 0) && !n.getMetadataShard().IsWriteBacklogged() {
		n.writeWitnessedMarks()
	}
	if n.isTickDue(2*shard.TicksPerSecond, n.id) && n.isMetadataUnsaved() || n.HasUnsavedRevocation() || n.isCheckpointAwaited() {
		n.saveMetadata()
	}
}

// isCheckpointAwaited reports whether the end of a restore, or a move into one of the node's groups, is unsaved.
// See leader.Group.HasMajoritySavedID.
func (n *Node) isCheckpointAwaited() bool {
	isRestoreUnsaved := n.metadata.GetLastRestoreEpoch() >= max(n.persistence.savedNextID, 1)
	return isRestoreUnsaved || slices.ContainsFunc(n.metadata.GetMovingTenants(), func(record *metadatapb.Tenant) bool {
		return n.groupsByID[record.TargetGroupId] != nil && record.TargetLogId >= n.persistence.savedNextID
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
