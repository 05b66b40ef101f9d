package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// lacksLeader ignores the first gracePeriod of an election, if the replica has caught up with an earlier leader.
func (g *Group) lacksLeader(gracePeriod time.Duration) bool {
	now := g.Shard.loop.Now()
	return g.Replica.GetLeaderID() == 0 && (!g.hasCaughtUp || !g.Replica.IsStarted() || now-cmp.Or(g.leaderLostAt, now) >= gracePeriod)
}

// HasCaughtUp reports whether the replica has caught up with some leader since the boot.
func (g *Group) HasCaughtUp() bool { return g.hasCaughtUp }

// awaitsCatchUp reports whether the group's commits wait for a catch-up that this replica sends, or receives after its boot.
func (g *Group) awaitsCatchUp() bool {
	if g.Replica.IsLeader() {
		return !g.hasCurrentQuorum()
	}
	return !g.hasCaughtUp && g.Replica.GetLeaderID() != 0 && !g.Replica.GetConfiguration().HasQuorum(func(replicaID uint64) bool {
		return replicaID != g.Replica.GetID() && g.Shard.IsNodeInContact(metadata.GetNodeID(replicaID))
	})
}

// IsReady reports whether the replica is a voter that has caught up with a leader. An election may take gracePeriod.
func (g *Group) IsReady(gracePeriod time.Duration) bool {
	r := g.Replica
	hasLostVoter := slices.ContainsFunc(r.GetConfiguration().OutgoingVoters, func(replicaID uint64) bool {
		return replicaID != r.GetID() && metadata.GetNodeID(replicaID) == g.Shard.nodeID
	})
	return !g.lacksLeader(gracePeriod) && !hasLostVoter && r.GetConfiguration().IsVoter(r.GetID()) && !g.Copies.IsReceiving() &&
		(r.IsLeader() || r.GetAppliedIndex() >= g.leaderCommit)
}
