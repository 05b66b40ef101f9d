package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Dissolve ends the replica's part in a group that has lost its quorum for good. It must not be started again.
func (r *Replica) Dissolve() {
	r.node, r.role, r.leaderID, r.followers, r.held = nil, raft.StateFollower, 0, nil, nil
	r.DiscardBuffer()
}

// ApplyWholeLog applies the rest of a dissolved replica's log. The lost members may have committed any entry of it.
func (r *Replica) ApplyWholeLog() { r.applyThrough(r.log.getLastIndex()) }

// VisitEntriesAfter visits the unapplied normal entries above the committed position, unless the log contradicts it.
func (r *Replica) VisitEntriesAfter(committed Position, visit func(index uint64, entry Entry)) {
	if committed.Index > r.log.getLastIndex() || r.log.contradicts(committed) || r.GetDivergence() != nil {
		return
	}
	for index := max(committed.Index, r.log.appliedIndex) + 1; index <= r.log.getLastIndex(); index++ {
		if entry := r.log.getEntry(index); entry.Type == raftpb.EntryNormal {
			entry.Buffer.Fill()
			visit(index, entry)
		}
	}
}

// EndsInCurrentTerm reports whether the log is a prefix of that of the last leader that the replica has met.
func (r *Replica) EndsInCurrentTerm() bool { return r.GetLastPosition().Term == r.log.term }

// MayHaveLedLastTerm is false only if the last entry has come from another replica.
func (r *Replica) MayHaveLedLastTerm() bool { return !r.EndsInCurrentTerm() || r.log.vote == r.id }

// NewSoleVoter returns the only voter of a group whose log is empty after start. The host keeps its applied state,
// and must make the replica durable with a checkpoint before it starts it.
func NewSoleVoter(options Options, replicaID uint64, start Position) *Replica {
	r := New(options, replicaID, []uint64{replicaID})
	r.log.reset(start.Index, start.Term)
	r.log.term = start.Term
	return r
}
