package shard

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
func (s *Shard) TransferLeader(groupID, nodeID uint32, done func(*fairlogv1.Failure)) {
	l := s.FindLeadership(groupID)
	if l == nil || l.transfer != nil {
		done(s.RefuseAsNotLeader(groupID))
	} else if nodeID == s.nodeID {
		done(nil)
	} else if hasStarted := l.StartTransfer(nodeID, done); !hasStarted {
		done(fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
			"group %d has no such voter that is running, is caught up and has disk space", groupID))
	}
}

// isSuccessor reports whether follower could lead once it has synced what it has been sent.
func (l *Leadership) isSuccessor(follower *replica.Follower) bool {
	r := l.group.Replica
	return r.IsCurrent(follower.ID) && slices.Contains(r.GetConfiguration().Voters, follower.ID)
}

// listSuccessors adds the successors' nodes to view.
func (l *Leadership) listSuccessors(now time.Duration, view *balance.View) (successors []balance.Successor) {
	for _, follower := range l.group.Replica.GetFollowers() {
		if l.isSuccessor(follower) {
			node := l.shard.AddToView(now, view, metadata.GetNodeID(follower.ID))
			successors = append(successors, balance.Successor{Node: node, IsLeaving: l.group.isLeaving(follower.ID)})
		}
	}
	return successors
}

// requireTransfer starts a transfer to the best successor, unless one has just failed.
func (l *Leadership) requireTransfer() {
	if l.shard.loop.Now() >= l.nextTransferAt {
		l.StartTransfer(0, nil)
	}
}

// StartTransfer starts a transfer to nodeID, or to the best successor if nodeID is 0, and reports whether it could.
func (l *Leadership) StartTransfer(nodeID uint32, done func(*fairlogv1.Failure)) bool {
	s, now := l.shard, l.shard.loop.Now()
	isOtherNode := func(other balance.Successor) bool { return nodeID != 0 && other.NodeID != nodeID }
	successor, exists := balance.ChooseSuccessor(slices.DeleteFunc(l.listSuccessors(now, &balance.View{}), isOtherNode))
	if !exists || l.transfer != nil {
		return false
	}
	followers := l.group.Replica.GetFollowers()
	target := followers[slices.IndexFunc(followers, func(follower *replica.Follower) bool {
		return metadata.GetNodeID(follower.ID) == successor.NodeID && l.isSuccessor(follower)
	})]
	commonDiskDelay := min(successor.DiskDelay, s.wal.GetDelay())
	allowance := max(min(2*l.findCommitDelay(now), transferTimeout), 2*min(commonDiskDelay, transferTimeout))
	l.Hold()
	l.transfer = &transfer{
		targetID: target.ID, startedAt: now, allowance: allowance, deadline: now + drainTimeout + allowance, done: done,
	}
	s.peers.GetPeer(successor.NodeID).AddLeader()
	return true
}

// handOffBeforeFirstCommit replaces a leader whose disk stalled before its first commit, and that therefore
// has no leadership to transfer. A follower that the quorum needs may be waiting for a snapshot from that disk.
// A leader with diverged metadata has no leadership either.
func (g *Group) handOffBeforeFirstCommit() {
	s, r := g.Shard, g.Replica
	if g.leadership != nil || !r.IsLeader() || !s.host.IsSlow(s.nodeID) && !s.host.HasDivergedMetadata() {
		return
	}
	for _, follower := range r.GetFollowers() {
		if follower.IsReachable() && follower.GetDurableIndex() == r.GetLastIndex() && r.GetConfiguration().IsVoter(follower.ID) {
			// Not Replica.TransferLeader, which would make a proposal panic if the disk recovered meanwhile.
			g.SendMessage(&replica.Message{Type: raftpb.MsgTimeoutNow, GroupID: g.ID, From: r.GetID(), To: follower.ID, Term: r.GetTerm()})
			return
		}
	}
}

// advanceTransfer lets the target campaign once every entry is applied, so that each append has a known outcome.
func (l *Leadership) advanceTransfer() {
	if r := l.group.Replica; l.transfer != nil && r.GetAppliedIndex() == r.GetLastIndex() {
		l.orderCampaign()
	}
}

// orderCampaign starts the second step of the transfer, if the target has every entry.
func (l *Leadership) orderCampaign() {
	r, t := l.group.Replica, l.transfer
	target := r.GetFollower(t.targetID)
	if !t.isCampaigning && target != nil && target.GetDurableIndex() == r.GetLastIndex() {
		t.isCampaigning = true
		t.deadline = l.shard.loop.Now() + campaignTimeout + t.allowance
		r.TransferLeader(t.targetID)
	}
}

func (l *Leadership) tickTransfer(now time.Duration) {
	r, t := l.group.Replica, l.transfer
	if t == nil {
		return
	}
	if now >= t.deadline && !l.group.hasCurrentFollowerQuorum() {
		l.orderCampaign() // The entries wait for this node's disk. Only a successor can commit them.
	}
	if t.done != nil && now >= min(t.deadline, t.startedAt+transferTimeout) {
		t.done(t.newTimeout(l.group.ID))
		t.done = nil
	}
	if now >= t.deadline {
		r.TransferLeader(r.GetID())
		l.nextTransferAt = now + balance.PlanPeriod
		l.endTransfer()
	}
}

func (l *Leadership) endTransfer() {
	t := l.transfer
	l.transfer = nil
	l.Release()
	if t.done != nil {
		l.group.reportTransfer(t)
	}
}

// reportTransfer answers the caller of t once the next leader is known. A leadership also ends by the loss of its quorum.
func (g *Group) reportTransfer(t *transfer) {
	switch leaderID := g.Replica.GetLeaderID(); {
	case leaderID == t.targetID:
		t.done(nil)
	case leaderID == 0 && g.Shard.loop.Now() < t.startedAt+transferTimeout:
		g.Shard.loop.After(leaderPollInterval, func() { g.reportTransfer(t) })
	case leaderID == 0 && g.Replica.GetVote() == t.targetID: // Slow disks delay the result of the election.
		t.done(nil)
	default:
		t.done(t.newTimeout(g.ID))
	}
}

func (t *transfer) newTimeout(groupID uint32) *fairlogv1.Failure {
	return fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "node %d did not take over group %d in time", metadata.GetNodeID(t.targetID), groupID)
}
