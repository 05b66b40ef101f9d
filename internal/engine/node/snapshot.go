package node

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func (g *group) receiveSnapshot(message *replica.Message) {
	snapshot, err := replica.DecodeSnapshot(slices.Clone(message.Context))
	var state *groupstate.State
	if err == nil && len(snapshot.State) > 0 {
		state, err = groupstate.Decode(snapshot.State)
	}
	if err == nil && message.Term == g.replica.GetTerm() && !g.replica.IsLeader() {
		g.replica.CommitSnapshotPrefix(message.From, snapshot) // A recovery cannot apply them once the copy has begun.
	}
	switch {
	case err != nil:
		g.node.logger.Warn("discarded a malformed snapshot", "group", g.id, "error", err)
	case snapshot.Index <= g.replica.GetAppliedIndex():
		g.replica.StepSnapshot(message.From, message.Term, snapshot)
		g.observeRole()
	case message.Term > g.replica.GetTerm(): // A recovery judges copied data by the replica's term. The leader repeats its offer.
	case g.replica.IsLeader():
	case state == nil:
		g.completeSnapshotOffer(*message, snapshot)
	default:
		for _, logID := range state.ListLogIDs() {
			g.node.indexes.DropRetainedLog(logID)
		}
		bootID := g.node.marks.GetAdmittedBootID(metadata.GetNodeID(message.From))
		if g.copies.OfferSnapshot(snapshot, state, message.From, bootID) {
			g.leaderCommit, g.offeredTerm = max(g.leaderCommit, snapshot.Index), g.replica.GetTerm()
		}
	}
}

// completeSnapshotOffer fetches the state that offer omits, and then handles the whole offer as a delayed message.
func (g *group) completeSnapshotOffer(offer replica.Message, snapshot *replica.Snapshot) {
	n, sourceNodeID := g.node, metadata.GetNodeID(offer.From)
	bootID := n.marks.GetAdmittedBootID(sourceNodeID)
	g.copies.FetchSnapshotState(snapshot.Index, offer.From, bootID, func(state []byte) {
		if n.marks.GetAdmittedBootID(sourceNodeID) == bootID && g.replica.GetTerm() == offer.Term {
			snapshot.State = state
			offer.SetSnapshot(snapshot)
			peerHost{n}.HandleMessages([]replica.Message{offer})
		}
	})
}

// RequestSnapshotCheckpoint implements logcopy.Member. The record shows a replay whether it starts from that checkpoint:
// a copy of the running node's files can combine an earlier one with the WAL that has the snapshot.
func (g *group) RequestSnapshotCheckpoint(done func()) {
	g.node.appendRecord(nil, nil, recordSnapshotCopied, uint64(g.id))
	g.node.store.RequestCheckpoint(done)
}

// StepCopiedSnapshot implements logcopy.Member. The snapshot is committed, so it is valid under a later leader too.
func (g *group) StepCopiedSnapshot(snapshot *replica.Snapshot) {
	if leaderID := g.replica.GetLeaderID(); leaderID != 0 && !g.replica.IsLeader() && g.replica.GetTerm() >= snapshot.Term {
		g.replica.StepSnapshot(leaderID, g.replica.GetTerm(), snapshot)
	}
}

// IsStartedAs implements logcopy.Member.
func (g *group) IsStartedAs(replicaID uint64) bool {
	return g.replica.GetID() == replicaID && g.replica.IsStarted()
}

// GetState implements logcopy.Member.
func (g *group) GetState() *groupstate.State { return g.state }

// GetAppliedIndex implements logcopy.Member.
func (g *group) GetAppliedIndex() uint64 { return g.replica.GetAppliedIndex() }

// GetReplica implements logcopy.Member.
func (g *group) GetReplica() *replica.Replica { return g.replica }

// GetNodeSpaceLevel implements logcopy.Host.
func (n *Node) GetNodeSpaceLevel(nodeID uint32) storage.SpaceLevel {
	return n.getPeer(nodeID).GetSpaceLevel()
}

// IsNodeInContact implements logcopy.Host.
func (n *Node) IsNodeInContact(nodeID uint32) bool {
	return n.getPeer(nodeID).IsHeard(n.loop.Now(), peers.ContactTimeout)
}

// AppendCopiedData implements logcopy.Host.
func (n *Node) AppendCopiedData(data []byte) wal.Location {
	return n.appendRecord(nil, data, recordCopiedData)
}
