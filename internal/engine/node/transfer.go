package node

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/balance"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// Each step of a transfer has one of these timeouts, plus transfer.allowance.
const (
	// drainTimeout bounds the wait until every entry is committed, and durable on the target.
	drainTimeout = 250 * time.Millisecond
	// campaignTimeout bounds the wait for the target's vote request. The order to campaign cannot be withdrawn, so an
	// append that is admitted before that request arrives gets an unknown outcome.
	campaignTimeout = 650 * time.Millisecond
	// transferTimeout bounds the wait of a transfer's caller. With a tick, it is below the queue time of a point append.
	// It also bounds the allowance, which can be twice as long if the disks of both nodes are that slow.
	transferTimeout = drainTimeout + campaignTimeout
)

// leaderPollInterval is the period in which a former leader checks whether its target has won.
const leaderPollInterval = 2 * time.Millisecond

// transfer hands a leadership over: hold admission, wait until the target has every entry, then let it campaign.
type transfer struct {
	targetID  uint64
	startedAt time.Duration
	// allowance is twice the delay that the group's appends have anyway. A write can wait for a running flush.
	allowance     time.Duration
	deadline      time.Duration
	isCampaigning bool
	done          func(*fairlogv1.Failure) // May be nil.
}

// TransferLeader implements nodeapi.Shard.
func (n *Node) TransferLeader(groupID, nodeID uint32, done func(*fairlogv1.Failure)) {
	l := n.findLeadership(groupID)
	if l == nil || l.transfer != nil {
		done(n.RefuseAsNotLeader(groupID))
	} else if nodeID == n.id {
		done(nil)
	} else if hasStarted := l.startTransfer(nodeID, done); !hasStarted {
		done(fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
			"group %d has no such voter that is running, is caught up and has disk space", groupID))
	}
}

// isSuccessor reports whether follower could lead once it has synced what it has been sent.
func (l *leadership) isSuccessor(follower *replica.Follower) bool {
	r := l.group.replica
	return r.IsCurrent(follower.ID) && slices.Contains(r.GetConfiguration().Voters, follower.ID)
}

// listSuccessors adds the successors' nodes to view.
func (l *leadership) listSuccessors(now time.Duration, view *balance.View) (successors []balance.Successor) {
	for _, follower := range l.group.replica.GetFollowers() {
		if l.isSuccessor(follower) {
			node := l.node.addToView(now, view, metadata.GetNodeID(follower.ID))
			successors = append(successors, balance.Successor{Node: node, IsLeaving: l.group.isLeaving(follower.ID)})
		}
	}
	return successors
}

// requireTransfer starts a transfer to the best successor, unless one has just failed.
func (l *leadership) requireTransfer() {
	if l.node.loop.Now() >= l.nextTransferAt {
		l.startTransfer(0, nil)
	}
}

// startTransfer starts a transfer to nodeID, or to the best successor if nodeID is 0, and reports whether it could.
func (l *leadership) startTransfer(nodeID uint32, done func(*fairlogv1.Failure)) bool {
	n, now := l.node, l.node.loop.Now()
	isOtherNode := func(s balance.Successor) bool { return nodeID != 0 && s.NodeID != nodeID }
	successor, exists := balance.ChooseSuccessor(slices.DeleteFunc(l.listSuccessors(now, &balance.View{}), isOtherNode))
	if !exists || l.transfer != nil {
		return false
	}
	followers := l.group.replica.GetFollowers()
	target := followers[slices.IndexFunc(followers, func(follower *replica.Follower) bool {
		return metadata.GetNodeID(follower.ID) == successor.NodeID && l.isSuccessor(follower)
	})]
	commonDiskDelay := min(successor.DiskDelay, n.store.WAL.GetDelay())
	allowance := max(min(2*l.findCommitDelay(now), transferTimeout), 2*min(commonDiskDelay, transferTimeout))
	l.Hold()
	l.transfer = &transfer{
		targetID: target.ID, startedAt: now, allowance: allowance, deadline: now + drainTimeout + allowance, done: done,
	}
	n.getPeer(successor.NodeID).Status.LeaderCount++ // Until its next status says so.
	return true
}

// handOffBeforeFirstCommit replaces a leader whose disk stalled before its first commit, and that therefore
// has no leadership to transfer. A follower that the quorum needs may be waiting for a snapshot from that disk.
// A leader with diverged metadata has no leadership either.
func (g *group) handOffBeforeFirstCommit() {
	n, r := g.node, g.replica
	if g.leadership != nil || !r.IsLeader() || !n.balance.leaders.IsSlow(n.id) && !n.hasDivergedMetadata() {
		return
	}
	for _, follower := range r.GetFollowers() {
		if follower.IsReachable() && follower.GetDurableIndex() == r.GetLastIndex() && r.GetConfiguration().IsVoter(follower.ID) {
			// Not Replica.TransferLeader, which would make a proposal panic if the disk recovered meanwhile.
			g.SendMessage(&replica.Message{Type: raftpb.MsgTimeoutNow, GroupID: g.id, From: r.GetID(), To: follower.ID, Term: r.GetTerm()})
			return
		}
	}
}

// advanceTransfer lets the target campaign once every entry is applied, so that each append has a known outcome.
func (l *leadership) advanceTransfer() {
	if r := l.group.replica; l.transfer != nil && r.GetAppliedIndex() == r.GetLastIndex() {
		l.orderCampaign()
	}
}

// orderCampaign starts the second step of the transfer, if the target has every entry.
func (l *leadership) orderCampaign() {
	r, t := l.group.replica, l.transfer
	target := r.GetFollower(t.targetID)
	if !t.isCampaigning && target != nil && target.GetDurableIndex() == r.GetLastIndex() {
		t.isCampaigning = true
		t.deadline = l.node.loop.Now() + campaignTimeout + t.allowance
		r.TransferLeader(t.targetID)
	}
}

func (l *leadership) tickTransfer(now time.Duration) {
	r, t := l.group.replica, l.transfer
	if t == nil {
		return
	}
	if now >= t.deadline && !l.group.hasCurrentFollowerQuorum() {
		l.orderCampaign() // The entries wait for this node's disk. Only a successor can commit them.
	}
	if t.done != nil && now >= min(t.deadline, t.startedAt+transferTimeout) {
		t.done(t.newTimeout(l.group.id))
		t.done = nil
	}
	if now >= t.deadline {
		r.TransferLeader(r.GetID())
		l.nextTransferAt = now + balance.PlanPeriod
		l.endTransfer()
	}
}

func (l *leadership) endTransfer() {
	t := l.transfer
	l.transfer = nil
	l.Release()
	if t.done != nil {
		l.group.reportTransfer(t)
	}
}

// reportTransfer answers the caller of t once the next leader is known. A leadership also ends by the loss of its quorum.
func (g *group) reportTransfer(t *transfer) {
	switch leaderID := g.replica.GetLeaderID(); {
	case leaderID == t.targetID:
		t.done(nil)
	case leaderID == 0 && g.node.loop.Now() < t.startedAt+transferTimeout:
		g.node.loop.After(leaderPollInterval, func() { g.reportTransfer(t) })
	case leaderID == 0 && g.replica.GetVote() == t.targetID: // Slow disks delay the result of the election.
		t.done(nil)
	default:
		t.done(t.newTimeout(g.id))
	}
}

func (t *transfer) newTimeout(groupID uint32) *fairlogv1.Failure {
	return fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "node %d did not take over group %d in time", metadata.GetNodeID(t.targetID), groupID)
}
