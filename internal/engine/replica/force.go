package replica

import "go.etcd.io/raft/v3"

// Dissolve ends the replica's part in a group that has lost its quorum for good. It must not be started again.
func (r *Replica) Dissolve() {
	r.node, r.role, r.leaderID, r.followers, r.held = nil, raft.StateFollower, 0, nil, nil
}

// ApplyWholeLog applies the rest of a dissolved replica's log. The lost members may have committed any entry of it.
func (r *Replica) ApplyWholeLog() { r.applyThrough(r.log.getLastIndex()) }

// NewSoleVoter returns the only voter of a group whose log is empty after start. The host keeps its applied state,
// and must make the replica durable with a checkpoint before it starts it.
func NewSoleVoter(options Options, replicaID uint64, start Position) *Replica {
	r := New(options, replicaID, []uint64{replicaID})
	r.log.reset(start.Index, start.Term)
	r.log.term = start.Term
	return r
}
