package node

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
)

const (
	// transferTimeout bounds how long a transfer holds admission until the target has every entry.
	transferTimeout = 250 * time.Millisecond
	// campaignTimeout bounds the rest. The order to campaign cannot be withdrawn, so an append that is
	// admitted before the target's vote request arrives gets an unknown outcome. The sum of both
	// timeouts and a tick is below the queue time of a point append.
	campaignTimeout = 650 * time.Millisecond
	// minHealthyTime is how long a disk must have been fast before its replica is given a leadership.
	minHealthyTime = 500 * time.Millisecond
	// stalledFlushAge is above slowHandoffTime, so the usual handoff has been tried by then.
	stalledFlushAge = time.Second
)

// transfer hands a leadership over: hold admission, wait until the target has every entry, then let it campaign.
type transfer struct {
	targetID uint64
	deadline time.Duration
	started  bool
	done     func(*fairlogv1.Failure) // May be nil.
}

// TransferLeader implements nodeapi.Engine.
func (n *Node) TransferLeader(groupID, nodeID uint32, done func(*fairlogv1.Failure)) {
	g := n.groupsByID[groupID]
	switch {
	case g == nil || g.leadership == nil || g.leadership.transfer != nil:
		done(n.RefuseAsNotLeader(groupID))
	case nodeID == n.id:
		done(nil)
	case nodeID == 0 && g.leadership.transferToBest(done):
	case nodeID != 0 && g.leadership.transferToNode(nodeID, done):
	default:
		done(fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "group %d has no such healthy voter that is caught up", groupID))
	}
}

func (n *Node) isDiskStalled() bool { return n.store.WAL.GetHealth().OldestFlushAge >= stalledFlushAge }

// listSuccessors returns the followers that could lead now.
func (l *leadership) listSuccessors() []*replica.Follower {
	n, r := l.node, l.group.replica
	now := n.loop.Now()
	desired := n.metadata.GetGroup(l.group.id).GetDesiredReplicas()
	return slices.DeleteFunc(slices.Clone(r.GetFollowers()), func(follower *replica.Follower) bool {
		p := n.getPeer(metadata.GetNodeID(follower.ID))
		isHealthy := p.IsHeard(now, maxStatusAge) && !p.Status.Slow && !p.Status.Stopping && p.GetSpaceLevel() != storage.SpaceFull &&
			(p.LastSlowAt == 0 || now-p.LastSlowAt > minHealthyTime || n.self.Status.Stopping)
		// A stalled disk also hands off to a replica that is being removed, since the other follower may need entries from it.
		isAcceptable := slices.Contains(desired, follower.ID) || n.isDiskStalled()
		return !isHealthy || !r.IsCurrent(follower.ID) || !slices.Contains(r.GetConfiguration().Voters, follower.ID) ||
			!isAcceptable || l.GetCredits().GetLag(now, follower.GetDurableIndex()) > transferTimeout/4
	})
}

// transferToBest starts a transfer to the successor with the fewest leaderships, and reports whether there is one.
func (l *leadership) transferToBest(done func(*fairlogv1.Failure)) bool {
	var best *peers.Peer
	for _, follower := range l.listSuccessors() {
		if p := l.node.getPeer(metadata.GetNodeID(follower.ID)); best == nil || p.Status.LeaderCount < best.Status.LeaderCount {
			best = p
		}
	}
	return best != nil && l.transferToNode(best.ID, done)
}

// transferToNode starts a transfer, and reports whether nodeID is a possible successor.
func (l *leadership) transferToNode(nodeID uint32, done func(*fairlogv1.Failure)) bool {
	for _, follower := range l.listSuccessors() {
		if metadata.GetNodeID(follower.ID) == nodeID && l.transfer == nil {
			l.Hold()
			l.transfer = &transfer{targetID: follower.ID, deadline: l.node.loop.Now() + transferTimeout, done: done}
			l.node.getPeer(nodeID).Status.LeaderCount++ // Until its next status says so.
			return true
		}
	}
	return false
}

// handOffBeforeFirstCommit replaces a leader whose disk stalled before its first commit, and that therefore
// has no leadership to transfer. A follower that the quorum needs may be waiting for a snapshot from that disk.
func (g *group) handOffBeforeFirstCommit() {
	n, r := g.node, g.replica
	if g.leadership != nil || !r.IsLeader() || !n.isDiskStalled() {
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

func (l *leadership) advanceTransfer() {
	r, t := l.group.replica, l.transfer
	// Entries that have not committed in half the timeout are left to the successor, since they may need it to commit.
	if t == nil || t.started || r.GetAppliedIndex() < r.GetLastIndex() && l.node.loop.Now() < t.deadline-transferTimeout/2 {
		return
	}
	if target := r.GetFollower(t.targetID); target != nil && target.GetDurableIndex() == r.GetLastIndex() {
		t.started, t.deadline = true, l.node.loop.Now()+campaignTimeout
		r.TransferLeader(t.targetID)
	}
}

func (l *leadership) tickTransfer(now time.Duration) {
	if l.transfer != nil && now >= l.transfer.deadline {
		r := l.group.replica
		r.TransferLeader(r.GetID())
		l.node.balance.failedAt = now
		l.endTransfer(fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "node %d did not take over group %d in time",
			metadata.GetNodeID(l.transfer.targetID), l.group.id))
	}
}

func (l *leadership) endTransfer(failure *fairlogv1.Failure) {
	done := l.transfer.done
	l.transfer = nil
	l.Release()
	if done != nil {
		done(failure)
	}
}
