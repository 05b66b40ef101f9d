package node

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
	stallTimeoutTicks = 2 * ticksPerSecond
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
func (g *group) tickStall() (isStalled bool) {
	n, r, timer := g.node, g.replica, &g.stallTimer
	if !r.IsStarted() || !r.IsLeader() {
		*timer = stallTimer{}
		return false
	}
	timer.commitTicks++
	if hasWork := r.GetAppliedIndex() < r.GetLastIndex() || n.isWriteBacklogged(); !hasWork || r.GetAppliedIndex() != timer.appliedIndex {
		timer.appliedIndex, timer.commitTicks = r.GetAppliedIndex(), 0
	}
	timer.readTicks++
	if g.hasCurrentFollowerQuorum() || n.store.GetStalledReadAge() == 0 { // With that quorum, it hands off as a slow node.
		timer.readTicks = 0
	}
	return max(timer.commitTicks, timer.readTicks) >= stallTimeoutTicks
}

// hasCurrentFollowerQuorum reports whether the followers of this leader commit without it.
func (g *group) hasCurrentFollowerQuorum() bool {
	r := g.replica
	return r.GetConfiguration().HasQuorum(func(replicaID uint64) bool { return replicaID != r.GetID() && r.IsCurrent(replicaID) })
}

// tickStalls lists this node's stalled groups in its status, and campaigns in those of other leaders.
func (n *Node) tickStalls(now time.Duration) {
	status := n.self.Status
	status.StalledGroupIds = nil
	for _, g := range n.groups {
		if g.tickStall() {
			status.StalledGroupIds = append(status.StalledGroupIds, g.id)
		} else if n.isTickDue(replacementRetryTicks, 0) && g.forgetStalledLeader() {
			g.replica.Campaign()
		}
	}
	if len(status.StalledGroupIds) > 0 {
		n.balance.leaders.Exclude(now)
	}
}

// forgetStalledLeader lets this follower vote for a successor of a stalled leader, and reports whether it did.
func (g *group) forgetStalledLeader() bool {
	n, r, leaderNodeID := g.node, g.replica, g.getLeaderNodeID()
	if !r.IsStarted() || r.IsLeader() || leaderNodeID == 0 || !slices.Contains(n.getPeer(leaderNodeID).Status.StalledGroupIds, g.id) {
		return false
	}
	canCommit := func(replicaID uint64) bool {
		node := n.describeNode(n.loop.Now(), metadata.GetNodeID(replicaID))
		return replicaID != r.GetLeaderID() && node.IsAvailable && node.DiskDelay < maxReplacementDiskDelay
	}
	if n.isWriteBacklogged() || !r.GetConfiguration().HasQuorum(canCommit) {
		return false
	}
	r.ForgetLeader()
	return true
}
