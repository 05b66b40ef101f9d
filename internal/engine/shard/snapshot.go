package shard

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func (g *Group) receiveSnapshot(message *replica.Message) {
	snapshot, err := replica.DecodeSnapshot(slices.Clone(message.Context))
	var state *groupstate.State
	if err == nil && len(snapshot.State) > 0 {
		state, err = groupstate.Decode(snapshot.State)
	}
	if err == nil && message.Term == g.Replica.GetTerm() && !g.Replica.IsLeader() {
		g.Replica.CommitSnapshotPrefix(message.From, snapshot) // A recovery cannot apply them once the copy has begun.
	}
	switch {
	case err != nil:
		g.Shard.logger.Warn("discarded a malformed snapshot", "group", g.ID, "error", err)
	case snapshot.Index <= g.Replica.GetAppliedIndex():
		g.Replica.StepSnapshot(message.From, message.Term, snapshot)
		g.observeRole()
	case message.Term > g.Replica.GetTerm(): // A recovery judges copied data by the replica's term. The leader repeats its offer.
	case g.Replica.IsLeader():
	case state == nil:
		g.completeSnapshotOffer(*message, snapshot)
	default:
		for _, logID := range state.ListLogIDs() {
			g.Shard.Indexes.DropRetainedLog(logID)
		}
		bootID := g.Shard.host.GetAdmittedBootID(metadata.GetNodeID(message.From))
		if g.Copies.OfferSnapshot(snapshot, state, message.From, bootID) {
			g.leaderCommit, g.OfferedTerm = max(g.leaderCommit, snapshot.Index), g.Replica.GetTerm()
		}
	}
}

// completeSnapshotOffer fetches the state that offer omits, and then handles the whole offer as a delayed message.
func (g *Group) completeSnapshotOffer(offer replica.Message, snapshot *replica.Snapshot) {
	s, sourceNodeID := g.Shard, metadata.GetNodeID(offer.From)
	bootID := s.host.GetAdmittedBootID(sourceNodeID)
	g.Copies.FetchSnapshotState(snapshot.Index, offer.From, bootID, func(state []byte) {
		if s.host.GetAdmittedBootID(sourceNodeID) == bootID && g.Replica.GetTerm() == offer.Term {
			snapshot.State = state
			offer.SetSnapshot(snapshot)
			s.HandleMessage(&offer)
		}
	})
}

// RequestSnapshotCheckpoint implements logcopy.Member. The record shows a replay whether it starts from that checkpoint:
// a copy of the running node's files can combine an earlier one with the WAL that has the snapshot.
func (g *Group) RequestSnapshotCheckpoint(done func()) {
	g.Shard.appendRecord(nil, RecordSnapshotCopied, uint64(g.ID))
	g.Shard.disk.RequestCheckpoint(done)
}

// StepCopiedSnapshot implements logcopy.Member. The snapshot is committed, so it is valid under a later leader too.
func (g *Group) StepCopiedSnapshot(snapshot *replica.Snapshot) {
	if leaderID := g.Replica.GetLeaderID(); leaderID != 0 && !g.Replica.IsLeader() && g.Replica.GetTerm() >= snapshot.Term {
		g.Replica.StepSnapshot(leaderID, g.Replica.GetTerm(), snapshot)
	}
}

// IsStartedAs implements logcopy.Member.
func (g *Group) IsStartedAs(replicaID uint64) bool {
	return g.Replica.GetID() == replicaID && g.Replica.IsStarted() && !g.hasUnsavedKeys
}

// needsSnapshotToCommit reports whether the replica leads, has no current quorum, and offers a follower a snapshot.
func (g *Group) needsSnapshotToCommit() bool {
	return slices.ContainsFunc(g.Replica.GetFollowers(), (*replica.Follower).IsAwaitingSnapshot) && !g.hasCurrentQuorum()
}

// IsNeededForQuorum implements logcopy.Member.
func (g *Group) IsNeededForQuorum(configuration replica.Configuration) bool {
	return !configuration.HasQuorum(func(replicaID uint64) bool {
		return replicaID != g.Replica.GetID() && g.Shard.peers.GetPeer(metadata.GetNodeID(replicaID)).IsHeard(g.Shard.loop.Now(), MaxStatusAge)
	})
}

// GetState implements logcopy.Member.
func (g *Group) GetState() *groupstate.State { return g.State }

// GetAppliedIndex implements logcopy.Member.
func (g *Group) GetAppliedIndex() uint64 { return g.Replica.GetAppliedIndex() }

// GetReplica implements logcopy.Member.
func (g *Group) GetReplica() *replica.Replica { return g.Replica }

// GetNodeSpaceLevel implements logcopy.Host.
func (s *Shard) GetNodeSpaceLevel(nodeID uint32) storage.SpaceLevel {
	return s.peers.GetPeer(nodeID).GetSpaceLevel()
}

// IsNodeInContact implements logcopy.Host.
func (s *Shard) IsNodeInContact(nodeID uint32) bool {
	return s.peers.GetPeer(nodeID).IsHeard(s.loop.Now(), peers.ContactTimeout)
}

// AppendCopiedData implements logcopy.Host.
func (s *Shard) AppendCopiedData(data []byte) wal.Location {
	return s.appendRecord(data, RecordCopiedData)
}

// IsRecoveredAs implements logcopy.Member.
func (g *Group) IsRecoveredAs(replicaID uint64) bool { return g.RecoveredReplicaID == replicaID }

// FindStoredLog implements logcopy.Member.
func (g *Group) FindStoredLog(logID uint64) *groupstate.Log {
	if retained := g.Shard.Indexes.Retained[logID]; retained != nil {
		return &retained.Log
	}
	return g.State.Logs[logID]
}
