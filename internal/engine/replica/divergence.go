package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Divergence describes an entry that a replica has committed, and that its leader's log contradicts. Raft rules
// that out, unless a majority has voted after it lost writes.
type Divergence struct {
	Index               uint64
	OwnTerm, LeaderTerm uint64 // Of the two entries at Index. If the leader has forgotten its term, the next one.
	LeaderID            uint64
}

// GetDivergence returns why the replica has stopped, or nil. A stopped replica changes nothing until its next boot.
func (r *Replica) GetDivergence() *Divergence { return r.divergence }

// contradictsCommitted reports whether the replica has committed an entry of another term at position.Index.
func (r *Replica) contradictsCommitted(position Position) bool {
	return position.Index <= r.log.appliedIndex && r.log.contradicts(position)
}

// findContradiction returns an entry of the sender's log that message names, and that contradicts a committed one.
func (r *Replica) findContradiction(message *Message) (position Position, isFound bool) {
	switch message.Type {
	case raftpb.MsgApp:
		// Logs that agree at an index agree before it, so the last index that is committed here decides.
		position = Position{Term: message.LogTerm, Index: message.Index}
		for _, entry := range message.Entries {
			if position.Index >= r.log.appliedIndex {
				break
			}
			position = Position{Term: entry.Term, Index: position.Index + 1}
		}
	case raftpb.MsgHeartbeat:
		position = Position{Term: message.LogTerm, Index: message.Commit}
	case raftpb.MsgPreVote:
		position = Position{Term: message.HintIndex, Index: message.Commit}
	case raftpb.MsgSnap:
		if snapshot, err := DecodeSnapshot(message.Context); err == nil {
			index := min(snapshot.Index, r.log.appliedIndex)
			position = Position{Term: snapshot.terms.findTerm(index), Index: index}
			if ownTerm := r.log.findTerm(index); position.Term == 0 && ownTerm != 0 {
				position.Term = snapshot.terms.findNextTerm(index)
				return position, snapshot.terms.contradicts(Position{Term: ownTerm, Index: index})
			}
		}
	}
	return position, r.contradictsCommitted(position)
}

// VerifyHistory reports whether message agrees with the committed entries. If it does not, the caller must drop it,
// and if it comes from a current leader, the replica has stopped.
func (r *Replica) VerifyHistory(message *Message) bool {
	position, isFound := r.findContradiction(message)
	if isFound && message.Type != raftpb.MsgPreVote && message.Term >= r.log.term {
		r.divergence = &Divergence{
			Index: position.Index, OwnTerm: r.log.findTerm(position.Index), LeaderTerm: position.Term, LeaderID: message.From,
		}
		r.changeRole(&raft.SoftState{RaftState: raft.StateFollower})
		r.node, r.held = nil, nil
		r.DiscardBuffer()
	}
	return !isFound
}

// contradictsLog reports whether a follower's acknowledgment names an entry that this leader does not have.
// Raft acknowledges a follower's commit index without any comparison.
func (r *Replica) contradictsLog(acknowledgment *Message) bool {
	return acknowledgment.Index > r.log.getLastIndex() || r.log.contradicts(Position{Term: acknowledgment.LogTerm, Index: acknowledgment.Index})
}

// describeCommit limits a heartbeat's commit index to what its receiver's current boot has acknowledged, and adds its term.
func (r *Replica) describeCommit(heartbeat *Message) {
	heartbeat.Index = r.log.appliedIndex
	if follower := r.GetFollower(heartbeat.To); follower != nil {
		heartbeat.Commit = min(heartbeat.Commit, follower.matchIndex)
	}
	if heartbeat.LogTerm = r.log.findTerm(heartbeat.Commit); heartbeat.LogTerm == 0 {
		heartbeat.Commit = 0
	}
}
