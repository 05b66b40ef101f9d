package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A group is steady while it has a leader that is not handing off, and no configuration change is in its way. Raft
// then has only three things to do: extend the log, count acknowledgments and advance the commit index. The library
// takes about 12 µs for them on each replica of each entry, so the replica does them itself, and raft falls behind.
//
// Before raft sees any other message or call, and at least once in each tick, catchUpRaft replays to it what it has
// missed, as if those messages had been delayed. Raft must then reach the same log and commit index by its own rules.

// raftLag describes what raft has not seen.
type raftLag struct {
	isBehind bool
	// lastIndex is the end of raft's log. All later entries are normal ones of the current term.
	lastIndex uint64
	// acknowledgments has each member's highest acknowledgment.
	acknowledgments []acknowledgment
}

type acknowledgment struct{ replicaID, index uint64 }

// leaveRaftBehind precedes each change that raft does not see.
func (r *Replica) leaveRaftBehind() {
	if !r.lag.isBehind {
		r.lag.isBehind, r.lag.lastIndex = true, r.log.getLastIndex()
	}
}

func (r *Replica) isSteadyLeader() bool {
	return r.HasAppliedInheritedLog() && !r.HasPendingChange() && !r.isTransferring
}

// appendSteadily extends the log by entries of the current term, and acknowledges them once they are durable.
func (r *Replica) appendSteadily(commitIndex uint64, entries ...Entry) {
	r.leaveRaftBehind()
	for _, entry := range entries {
		r.writeEntry(r.log.getLastIndex()+1, entry, commitIndex)
	}
	r.holdMessage(Message{
		Type: raftpb.MsgAppResp, GroupID: r.groupID, From: r.id, To: r.leaderID, Term: r.log.term, Index: r.log.getLastIndex(),
	})
}

// stepSteadily handles message without raft if the group is steady, and reports whether it did.
func (r *Replica) stepSteadily(message *Message) bool {
	switch {
	case message.Term != r.log.term:
		return false
	case message.Type == raftpb.MsgAppResp && !message.Reject && r.isSteadyLeader():
		r.deferAcknowledgment(acknowledgment{message.From, message.Index})
		r.applyThrough(r.findQuorumIndex())
	case message.Type == raftpb.MsgApp && r.isSteadyAppend(message):
		commitIndex := max(min(message.Commit, message.Index+uint64(len(message.Entries))), r.log.appliedIndex)
		r.appendSteadily(commitIndex, message.Entries...)
		r.applyThrough(commitIndex)
	default:
		return false
	}
	return true
}

// isSteadyAppend reports whether an append of the current term only extends the log, and commits no configuration change.
func (r *Replica) isSteadyAppend(message *Message) bool {
	isFromLeader := r.role == raft.StateFollower && message.From == r.leaderID
	extendsLog := r.GetLastPosition() == Position{Term: message.LogTerm, Index: message.Index}
	needsRaft := func(entry Entry) bool { return entry.Type != raftpb.EntryNormal || entry.Term != r.log.term }
	return isFromLeader && extendsLog && !slices.ContainsFunc(message.Entries, needsRaft) &&
		!slices.ContainsFunc(r.log.listUnappliedThrough(message.Commit), needsRaft)
}

func (r *Replica) deferAcknowledgment(received acknowledgment) {
	r.leaveRaftBehind()
	for position, deferred := range r.lag.acknowledgments {
		if deferred.replicaID == received.replicaID {
			r.lag.acknowledgments[position].index = max(deferred.index, received.index)
			return
		}
	}
	r.lag.acknowledgments = append(r.lag.acknowledgments, received)
}

// findQuorumIndex returns the highest index that is applied, or durable on a quorum. A steady leader has applied
// the first entry of its term, so it never commits one of an earlier term by counting.
func (r *Replica) findQuorumIndex() uint64 {
	quorumIndex := r.log.appliedIndex
	raiseTo := func(index uint64) {
		hasIndex := func(replicaID uint64) bool {
			if replicaID == r.id {
				return r.durableIndex >= index
			}
			return r.GetFollower(replicaID).matchIndex >= index
		}
		if index > quorumIndex && r.log.configuration.HasQuorum(hasIndex) {
			quorumIndex = index
		}
	}
	raiseTo(r.durableIndex)
	for _, follower := range r.followers {
		raiseTo(follower.matchIndex)
	}
	return quorumIndex
}

// getRaft returns raft to a caller that has already caught it up.
func (r *Replica) getRaft() *raft.RawNode {
	if r.lag.isBehind && r.node != nil {
		panic(fmt.Sprintf("group %d: raft is used without the entries above index %d", r.groupID, r.lag.lastIndex))
	}
	return r.node
}

// catchUpRaft replays what raft has missed, and returns it.
func (r *Replica) catchUpRaft() *raft.RawNode {
	if !r.lag.isBehind || r.node == nil {
		return r.node
	}
	r.lag.isBehind = false
	r.replayEntries(r.lag.lastIndex)
	for _, deferred := range r.lag.acknowledgments {
		message := Message{Type: raftpb.MsgAppResp, From: deferred.replicaID, To: r.id, Term: r.log.term, Index: deferred.index}
		r.stepRaft(message.convertToRaft())
	}
	r.lag.acknowledgments = r.lag.acknowledgments[:0]
	if commitIndex := r.getRaft().BasicStatus().GetCommit(); commitIndex < r.log.appliedIndex {
		panic(fmt.Sprintf("group %d: appliedIndex=%d exceeds raft's commitIndex=%d", r.groupID, r.log.appliedIndex, commitIndex))
	}
	r.isReplaying = true
	r.processReady()
	r.isReplaying = false
	return r.node
}

// replayEntries passes raft the entries above previousIndex, and a follower's commit index.
func (r *Replica) replayEntries(previousIndex uint64) {
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.id)}
	if !r.IsLeader() {
		message = (&Message{
			Type: raftpb.MsgApp, From: r.leaderID, To: r.id, Term: r.log.term,
			Index: previousIndex, LogTerm: r.log.getInfo(previousIndex).term, Commit: r.log.appliedIndex,
		}).convertToRaft()
	}
	r.log.hiddenCount = r.log.getLastIndex() - previousIndex
	message.Entries = makeStubs(previousIndex+1, int(r.log.hiddenCount), func(int) (uint64, raftpb.EntryType) {
		return r.log.term, raftpb.EntryNormal
	})
	if len(message.Entries) > 0 || !r.IsLeader() {
		if err := r.getRaft().Step(message); err != nil {
			panic(fmt.Sprintf("group %d: replay the entries above index %d to raft: %v", r.groupID, previousIndex, err))
		}
	}
	r.log.hiddenCount = 0
}
