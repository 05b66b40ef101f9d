package shard

import (
	"fmt"
	"slices"

	"cmp"

	"github.com/hollowmere/fairlog/internal/engine/checkpointpb"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// CaptureSection returns a function with which a job builds the shard's part of the checkpoint at the WAL's endPosition.
// It also returns from where a restart must replay the WAL, and from where the WAL must be kept.
// It writes unapplied entries below previousPosition, that of the last
// checkpoint, again.
func (s *Shard) CaptureSection(previousPosition, endPosition uint64) (buildSection func() *checkpointpb.Shard, replayPosition, retainPosition uint64) {
	s.loop.AssertOwner()
	section := &checkpointpb.Shard{RetainedLogs: s.Indexes.Retained.Encode()}
	var stateEncoders []func() []byte
	replayPosition, retainPosition = endPosition, endPosition
	for _, g := range s.groups {
		raftState, position := g.Replica.EncodeCheckpoint(nil, previousPosition, endPosition)
		trimmedLogIDs, trimOffsets := g.Copies.ListTrimOffsets()
		section.Replicas = append(section.Replicas, &checkpointpb.Replica{
			GroupId: g.ID, RaftState: g.Replica.EncodeBuffer(raftState), DeferredFences: g.State.EncodeDeferredFences(nil),
			CopiedLogIds: g.Copies.ListCopiedLogs(), FreedLogIds: g.Copies.ListFreedLogs(),
			OfferedTerm: g.OfferedTerm, NeedsSecondVoter: g.NeedsSecondVoter, TrimmedLogIds: trimmedLogIDs, TrimOffsets: trimOffsets,
		})
		stateEncoders, replayPosition = append(stateEncoders, g.captureState()), min(replayPosition, position)
		retainPosition = min(g.State.LimitToStaged(min(retainPosition, position)), g.Copies.GetPinnedPosition(), g.Replica.GetBufferPosition())
	}
	if r := s.reassignment; r != nil {
		section.IncomingLogIds, retainPosition = r.ListLogIDs(), min(retainPosition, r.findRetainPosition())
	}
	return func() *checkpointpb.Shard {
		for index, encodeState := range stateEncoders {
			section.Replicas[index].GroupState = encodeState()
		}
		return section
	}, replayPosition, retainPosition
}

func (g *Group) captureState() (encode func() []byte) {
	if encode = g.State.Capture(); g.Shard.observer == nil {
		return encode
	}
	return g.Shard.observer.ObserveCapture(g.ID, g.State, encode)
}

// RestoreSection is the inverse of CaptureSection. The caller has added the groups that the checkpoint's table assigns to s.
func (s *Shard) RestoreSection(section *checkpointpb.Shard) error {
	if !slices.EqualFunc(s.groups, section.Replicas, func(g *Group, stored *checkpointpb.Replica) bool { return g.ID == stored.GroupId }) {
		return fmt.Errorf("its %d replicas are not those of its %d groups in the group table", len(section.Replicas), len(s.groups))
	}
	for index, g := range s.groups {
		if err := g.restoreReplica(section.Replicas[index]); err != nil {
			return fmt.Errorf("group %d: %w", g.ID, err)
		}
	}
	for _, logID := range section.IncomingLogIds {
		s.Indexes.DropLog(logID)
	}
	return s.Indexes.Retained.Decode(section.RetainedLogs)
}

func (g *Group) restoreReplica(stored *checkpointpb.Replica) (err error) {
	if g.State, err = groupstate.Decode(stored.GroupState); err != nil {
		return err
	}
	raftState, fences := codec.NewReader(stored.RaftState), codec.NewReader(stored.DeferredFences)
	g.Replica = replica.DecodeCheckpoint(g.GetReplicaOptions(), &raftState)
	g.Replica.DecodeBuffer(&raftState)
	g.State.DecodeDeferredFences(&fences)
	g.Copies.SetCopiedLogs(stored.CopiedLogIds)
	g.Copies.SetFreedLogs(stored.FreedLogIds)
	for index := range min(len(stored.TrimmedLogIds), len(stored.TrimOffsets)) {
		g.Copies.TrimOffsets[stored.TrimmedLogIds[index]] = stored.TrimOffsets[index]
	}
	g.OfferedTerm, g.NeedsSecondVoter = stored.OfferedTerm, stored.NeedsSecondVoter
	g.RestoreHorizons()
	return cmp.Or(raftState.Err(), fences.Err())
}
