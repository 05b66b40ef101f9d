package shard

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// A leader that exchanges heartbeats can still be unable to commit, and to transfer its role. It cannot tell whether
// the other voters would do better, so it does not step down: it lists the group in its status, and they elect a
// successor if they are a quorum with working disks. See journal/bugs/stalled-leader-with-cut-link.md.
const (
	// stallTimeoutTicks is how long a leader makes no progress before it lists its group.
	stallTimeoutTicks = 2 * TicksPerSecond
	// maxReplacementDiskDelay lets an election's two flushes and a commit end well within stallTimeoutTicks.
	maxReplacementDiskDelay = 500 * time.Millisecond
	// replacementRetryTicks is odd, so that successive pre-votes do not all meet a heartbeat.
	replacementRetryTicks = 3
)

// stallTimer counts the ticks in which a leader has had work and made no progress. A pause of the process is one tick.
type stallTimer struct {
	appliedIndex           uint64
	commitTicks, readTicks int
}

// tickStall reports whether this replica is a leader that the other voters should replace.
func (g *Group) tickStall() (isStalled bool) {
	s, r, timer := g.Shard, g.Replica, &g.stallTimer
	if !r.IsStarted() || !r.IsLeader() {
		*timer = stallTimer{}
		return false
	}
	timer.commitTicks++
	if hasWork := r.GetAppliedIndex() < r.GetLastIndex() || s.IsWriteBacklogged(); !hasWork || r.GetAppliedIndex() != timer.appliedIndex {
		timer.appliedIndex, timer.commitTicks = r.GetAppliedIndex(), 0
	}
	timer.readTicks++
	if g.hasCurrentFollowerQuorum() || s.disk.GetStalledReadAge() == 0 { // With that quorum, it hands off as a slow node.
		timer.readTicks = 0
	}
	return max(timer.commitTicks, timer.readTicks) >= stallTimeoutTicks
}

// hasCurrentFollowerQuorum reports whether the followers of this leader commit without it.
func (g *Group) hasCurrentFollowerQuorum() bool {
	r := g.Replica
	return r.GetConfiguration().HasQuorum(func(replicaID uint64) bool { return replicaID != r.GetID() && r.IsCurrent(replicaID) })
}

// TickStalls returns the stalled groups that the shard leads, and campaigns in those of other leaders. It follows Tick.
func (s *Shard) TickStalls() (stalledGroupIDs []uint32) {
	s.loop.AssertOwner()
	for _, g := range s.groups {
		if g.tickStall() {
			stalledGroupIDs = append(stalledGroupIDs, g.ID)
		} else if s.isTickDue(replacementRetryTicks, 0) && g.forgetStalledLeader() {
			g.Replica.Campaign()
		}
	}
	return stalledGroupIDs
}

// forgetStalledLeader lets this follower vote for a successor of a stalled leader, and reports whether it did.
func (g *Group) forgetStalledLeader() bool {
	s, r, leaderNodeID := g.Shard, g.Replica, g.GetLeaderNodeID()
	if !r.IsStarted() || r.IsLeader() || leaderNodeID == 0 || !slices.Contains(s.peers.GetPeer(leaderNodeID).Status.StalledGroupIds, g.ID) {
		return false
	}
	canCommit := func(replicaID uint64) bool {
		node := s.describeNode(s.loop.Now(), metadata.GetNodeID(replicaID))
		return replicaID != r.GetLeaderID() && node.IsAvailable && node.DiskDelay < maxReplacementDiskDelay
	}
	if s.IsWriteBacklogged() || !r.GetConfiguration().HasQuorum(canCommit) {
		return false
	}
	r.ForgetLeader()
	return true
}
