package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// skippedTermCount exceeds the number of elections that a lost history can have had.
const skippedTermCount = 1 << 20

// Position names an entry.
type Position struct{ Term, Index uint64 }

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// GetLastPosition returns the position of the last entry, which need not be durable.
func (r *Replica) GetLastPosition() Position {
	index := r.log.getLastIndex()
	return Position{Term: r.log.getInfo(index).term, Index: index}
}

// ListVoters returns the voters of both halves of the applied configuration.
func (r *Replica) ListVoters() []uint64 {
	return slices.Concat(r.log.configuration.Voters, r.log.configuration.OutgoingVoters)
}

// ListPendingVoters returns the voters that unapplied entries add. Another member may have applied those entries.
func (r *Replica) ListPendingVoters() []uint64 {
	var voters []uint64
	for index := r.log.appliedIndex + 1; index <= r.log.getLastIndex(); index++ {
		entry := r.log.getEntry(index)
		if entry.Type == raftpb.EntryNormal {
			continue
		}
		for _, change := range r.decodeChange(entry.Data).Changes {
			if change.GetType() == raftpb.ConfChangeAddNode {
				voters = append(voters, change.GetNodeId())
			}
		}
	}
	return voters
}

// ListUnappliedPayloads returns the payloads that Host.ApplyEntry will get if their entries commit.
func (r *Replica) ListUnappliedPayloads() [][]byte {
	var payloads [][]byte
	for _, entry := range r.log.unapplied {
		if entry.Type == raftpb.EntryNormal {
			payloads = append(payloads, entry.Data)
		}
	}
	return payloads
}

// AbstainThrough raises the term of a replica that has not started, and uses up its vote in that term.
func (r *Replica) AbstainThrough(term uint64) {
	if term > r.log.term || term == r.log.term && r.log.vote == 0 {
		r.log.term, r.log.vote = term, r.id
		r.writeRecord(Entry{}, recordVote, term, r.id)
	}
}

// SkipTerms raises the term of a replica that has not started beyond any that unreachable members can have used.
// If they hold committed entries that the others lack, the two histories then differ in their terms.
func (r *Replica) SkipTerms() {
	r.AbstainThrough(r.log.term + skippedTermCount + r.random.Uint64N(skippedTermCount))
}

// SetFloor makes the replica support no candidate whose log ends before floor, itself included.
func (r *Replica) SetFloor(floor Position) { r.floor = floor }

// GetFloor returns the argument of the last SetFloor.
func (r *Replica) GetFloor() Position { return r.floor }

// IsBelowFloor reports whether the replica's own log ends before its floor.
func (r *Replica) IsBelowFloor() bool { return r.GetLastPosition().IsBefore(r.floor) }

// isBarredByFloor reports whether message asks the replica to support a log that ends before its floor.
func (r *Replica) isBarredByFloor(message *Message) bool {
	switch message.Type {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return Position{Term: message.LogTerm, Index: message.Index}.IsBefore(r.floor)
	case raftpb.MsgTimeoutNow:
		return r.IsBelowFloor()
	default:
		return false
	}
}

// announceCommit sends pre-votes whose answers raft ignores, for learnCommitFromCandidate. The sender cannot campaign,
// because it is below its floor or has left the configuration.
func (r *Replica) announceCommit() {
	last := r.GetLastPosition()
	for _, replicaID := range r.log.configuration.Voters {
		if replicaID != r.id {
			r.routeMessage(&raftpb.Message{
				Type: raftpb.MsgPreVote.Enum(), From: &r.id, To: &replicaID, Term: new(r.log.term + 1), LogTerm: &last.Term, Index: &last.Index,
			})
		}
	}
}

// DiscardProgress forgets what follower has acknowledged, because it has restarted and its disk may be an old copy.
//
// Raft's own match index cannot be lowered, so an earlier acknowledgment can still commit an entry. The follower's
// floor covers that entry, because it asks every voter again after this replica has answered.
func (r *Replica) DiscardProgress(follower *Follower) {
	follower.assumedIndex = cmp.Or(follower.matchIndex, follower.assumedIndex)
	follower.matchIndex = 0
	r.MarkUnreachable(follower)
}
