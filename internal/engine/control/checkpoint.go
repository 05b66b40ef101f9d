package control

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/checkpointpb"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// stateVersion is the format version of the engine state that CaptureState writes. It precedes a checkpointpb.Checkpoint.
const stateVersion = 2

const (
	// maxUnsavedCountedTime exceeds the time between the clock entries of an idle group.
	maxUnsavedCountedTime = leader.IdleClockInterval + 10*time.Second
	countedTimeTickCount  = 5 * shard.TicksPerSecond
)

// CaptureState implements storage.Source. All shards are captured at one WAL position.
func (n *Node) CaptureState() storage.Capture {
	position := n.store.WAL.GetEndPosition()
	capture := storage.Capture{ReplayPosition: position, RetainPosition: position, ShardCount: n.countUsedShards()}
	checkpoint := &checkpointpb.Checkpoint{
		Position: position, RequiredMetadataVersion: n.membership.requiredVersion, Marks: n.marks.EncodeAll(nil),
		MaxDeletedReplicaId: n.membership.maxDeletedReplicaID, SingleVoterIdLimit: n.membership.singleVoterIDLimit,
	}
	for _, g := range n.groups {
		row := &checkpointpb.Group{
			Id: g.ID, ShardIndex: uint32(n.GetShardIndex(g.ID)), MayBeRecreated: g.mayBeRecreated, RecoveryProgress: g.findRecoveryProgress().Encode(nil),
			HasUnverifiedSnapshot: g.hasUnverifiedSnapshot,
		}
		if observation := g.State.GetOldestObservation(); observation.Elapsed != 0 {
			row.ObservedElapsed, row.CountedTime = observation.Elapsed, int64(n.loop.Now()-observation.ObservedAt)
		}
		checkpoint.Groups = append(checkpoint.Groups, row)
	}
	for _, groupID := range slices.Sorted(maps.Keys(n.retainingShards)) {
		if shardIndex := n.retainingShards[groupID]; shardIndex < capture.ShardCount { // A later shard is empty.
			checkpoint.RemovedGroups = append(checkpoint.RemovedGroups, &checkpointpb.Group{Id: groupID, ShardIndex: uint32(shardIndex)})
		}
	}
	for _, tenantID := range slices.Sorted(maps.Keys(n.omittedTrimOffsets)) {
		checkpoint.OmittedTrims = append(checkpoint.OmittedTrims, &checkpointpb.OmittedTrim{TenantId: tenantID, Offset: n.omittedTrimOffsets[tenantID]})
	}
	var sectionBuilders []func() *checkpointpb.Shard
	for _, s := range n.shards[:capture.ShardCount] {
		buildSection, replayPosition, retainPosition := s.CaptureSection(n.persistence.checkpointPosition, position)
		sectionBuilders = append(sectionBuilders, buildSection)
		capture.ReplayPosition, capture.RetainPosition = min(capture.ReplayPosition, replayPosition), min(capture.RetainPosition, retainPosition)
	}
	if n.persistence.checkpointPosition = position; n.serialWorkCount > 0 {
		n.endCaptures()
	}
	capture.State = func() []byte {
		for _, buildSection := range sectionBuilders {
			checkpoint.Shards = append(checkpoint.Shards, buildSection())
		}
		return codec.AppendMessage(codec.AppendUvarints(nil, stateVersion), checkpoint)
	}
	if n.isMetadataUnsaved() {
		n.persistence.metadataVersion = n.metadata.GetVersion()
		buildCluster := n.metadata.Capture()
		capture.Metadata = func() []byte { return codec.MustMarshal(buildCluster()) }
	}
	return capture
}

// saveCountedTime keeps a restart from losing the time in which a group commits no clock. Nothing else causes a checkpoint
// then.
func (n *Node) saveCountedTime(now time.Duration) {
	p := &n.persistence
	if p.isSavingCountedTime || !n.isTickDue(countedTimeTickCount, n.id) || !n.store.HasRoomForExtraCheckpoint() {
		return
	}
	p.isSavingCountedTime = slices.ContainsFunc(n.groups, func(g *group) bool {
		observation := g.State.GetOldestObservation()
		return len(g.State.Logs) > 0 && observation.Elapsed != 0 && now-observation.ObservedAt > maxUnsavedCountedTime
	})
	if p.isSavingCountedTime {
		n.store.RequestCheckpoint(func() { p.isSavingCountedTime = false })
	}
}

// endCaptures lets a recovery change the logs of any group without applying an entry.
func (n *Node) endCaptures() {
	for _, g := range n.groups {
		g.State.EndCaptures()
	}
}

// restoreCheckpoint returns an error that wraps vfs.ErrCorrupt only if state is malformed. Another program can open the others.
func (n *Node) restoreCheckpoint(state []byte) (err error) {
	reader, checkpoint := codec.NewReader(state), &checkpointpb.Checkpoint{}
	switch version := reader.ReadUvarint(); version {
	case 1:
		err = n.restoreVersion1(&reader)
	case stateVersion:
		if err = checkpoint.UnmarshalVT(reader.PeekRest()); err != nil {
			break
		}
		if len(checkpoint.Shards) > len(n.shards) {
			return fmt.Errorf("the checkpoint has %d shards, and this node runs %d", len(checkpoint.Shards), len(n.shards))
		}
		err = n.restoreSections(checkpoint)
	default:
		return fmt.Errorf("checkpoint state has format version %d, expected at most %d", version, stateVersion)
	}
	if err != nil {
		return fmt.Errorf("%w: decode checkpoint state: %w", vfs.ErrCorrupt, err)
	}
	return nil
}

func (n *Node) restoreSections(checkpoint *checkpointpb.Checkpoint) error {
	n.persistence.checkpointPosition, n.membership.requiredVersion = checkpoint.Position, checkpoint.RequiredMetadataVersion
	n.membership.maxDeletedReplicaID, n.membership.singleVoterIDLimit = checkpoint.MaxDeletedReplicaId, checkpoint.SingleVoterIdLimit
	marks := codec.NewReader(checkpoint.Marks)
	if n.marks.Merge(&marks); marks.Err() != nil {
		return fmt.Errorf("marks: %w", marks.Err())
	}
	for _, trim := range checkpoint.OmittedTrims {
		n.omittedTrimOffsets[trim.TenantId] = trim.Offset
	}
	for _, row := range checkpoint.Groups {
		if row.Id > metadata.MaxGroupCount || n.groupsByID[row.Id] != nil || int(row.ShardIndex) >= len(checkpoint.Shards) {
			return fmt.Errorf("the group table has an invalid row for group %d in shard %d", row.Id, row.ShardIndex)
		}
		g, progress := n.addGroupToShard(row.Id, int(row.ShardIndex)), codec.NewReader(row.RecoveryProgress)
		g.hasUnverifiedSnapshot = row.HasUnverifiedSnapshot
		if g.mayBeRecreated, g.recoveryProgress = row.MayBeRecreated, recovery.DecodeProgress(&progress); progress.Err() != nil {
			return fmt.Errorf("group %d: recovery progress: %w", g.ID, progress.Err())
		}
	}
	for index, section := range checkpoint.Shards {
		if err := n.shards[index].RestoreSection(section); err != nil {
			return fmt.Errorf("shard %d: %w", index, err)
		}
	}
	for _, row := range checkpoint.Groups {
		observation := groupstate.ClockObservation{Elapsed: row.ObservedElapsed, ObservedAt: n.loop.Now() - time.Duration(row.CountedTime)}
		n.groupsByID[row.Id].State.RestoreObservation(observation)
	}
	for _, row := range checkpoint.RemovedGroups {
		if int(row.ShardIndex) >= len(checkpoint.Shards) {
			return fmt.Errorf("the removed group %d is in shard %d of %d", row.Id, row.ShardIndex, len(checkpoint.Shards))
		}
		n.recordRetainingShard(row.Id, int(row.ShardIndex))
	}
	for _, g := range n.groups {
		n.clearance.AddReplica(g.ID, g.Replica)
	}
	return nil
}
