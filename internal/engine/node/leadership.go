package node

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/lifecycle/move"
	"github.com/hollowmere/fairlog/internal/storage"
)

// leadership is a leader.Leadership with the node's other work for that term: transfer, membership, moves and archiving.
// It is the Term's leader.Group.
type leadership struct {
	*leader.Leadership
	node      *Node
	group     *group
	term      uint64
	startedAt time.Duration

	moves    *move.Set
	archiver *archiver.Group
	balancer *move.Balancer // Set in the metadata group.
	transfer *transfer
	settling bool
	// nextTransferAt is the earliest start of an automatic transfer, after one has failed.
	nextTransferAt time.Duration
	// verifiedTopologyVersion is the last one for which verifyLogs has found nothing to do.
	verifiedTopologyVersion uint64
	nextVerificationAt      time.Duration
	// sealedAt has, by log ID, when this leadership first saw the sealed or redirected source of each running move.
	sealedAt map[uint64]time.Duration
	// proposedTenantCounts has, by node ID, the most tenants that the unapplied commands add.
	proposedTenantCounts map[uint32]int
	liveFollowerCount    int // At the last tick.
}

func (g *group) startLeadership() {
	n := g.node
	l := &leadership{node: n, group: g, term: g.replica.GetTerm(), startedAt: n.loop.Now()}
	l.Leadership = n.StartLeadership(g.id, g.replica, l, g.state)
	l.SetSpaceLevel(g.findSpaceLevel())
	l.SetMemberWithLittleSpace(g.hasMemberWithLittleSpace())
	l.moves = move.NewSet(g.id, l.Leadership, n.loop, n.metadata, n)
	l.archiver = n.archiver.StartGroup(g.id, l.term, l.Leadership, g.state)
	if g.id == metadata.GroupID {
		l.balancer = &move.Balancer{Loop: n.loop, Metadata: n.metadata, Caller: n.peers, Host: n, Logger: n.logger}
	}
	g.leadership = l
	n.logger.Debug("leading", "group", g.id, "term", l.term)
}

// end answers every request of the term.
func (l *leadership) end() {
	l.group.leadership = nil
	var successorNodeID uint32
	if l.transfer != nil {
		successorNodeID = metadata.GetNodeID(l.transfer.targetID)
		l.endTransfer()
	}
	l.archiver.End()
	l.End(successorNodeID)
}

// IsWriteBacklogged implements leader.Group.
func (l *leadership) IsWriteBacklogged() bool { return l.node.isWriteBacklogged() }

// AppendMembers implements leader.Group.
func (l *leadership) AppendMembers(members []admission.Member) []admission.Member {
	r := l.group.replica
	configuration := r.GetConfiguration()
	self := admission.Member{Window: l.node.self.Window, IsVoter: true, DurableIndex: r.GetDurableIndex()}
	if l.node.isDiskFallingBehind() {
		self.State = admission.Behind
	}
	members = append(members, self)
	for _, follower := range r.GetFollowers() {
		p := l.node.getPeer(metadata.GetNodeID(follower.ID))
		member := admission.Member{Window: p.Window, IsVoter: configuration.IsVoter(follower.ID), DurableIndex: follower.GetDurableIndex()}
		switch {
		case r.IsCurrent(follower.ID):
		case follower.IsReachable() && p.GetSpaceLevel() != storage.SpaceFull:
			member.State = admission.Behind
		default:
			member.State = admission.Unreachable
		}
		members = append(members, member)
	}
	return members
}

// trackLiveFollowers commits the elapsed clock for a follower that has caught up, whose own is late by its lag.
func (l *leadership) trackLiveFollowers() {
	count := 0
	for _, follower := range l.group.replica.GetFollowers() {
		if follower.IsReachable() && follower.IsLive() {
			count++
		}
	}
	if count > l.liveFollowerCount {
		l.RequestClockEntry()
	}
	l.liveFollowerCount = count
}

func (l *leadership) tick(now time.Duration) {
	n := l.node
	l.SetSpaceLevel(l.group.findSpaceLevel())
	l.SetMemberWithLittleSpace(l.group.hasMemberWithLittleSpace())
	if n.self.GetSpaceLevel() == storage.SpaceFull && now-n.balance.hasSpaceAt > time.Second {
		l.SetSpaceLevel(storage.SpaceFull) // The leadership could not be handed off, and the reserve must last.
	}
	l.ExpireRequests(now)
	l.tickTransfer(now)
	l.reconcileMembers()
	if l.balancer != nil {
		l.balancer.Tick(now)
	}
	n.metadataCache.ConfirmDeletions(l.group.id, l.Leadership)
	l.verifyLogs()
	l.trackLiveFollowers()
	l.archiver.Tick(now)
	if n.isTickDue(2, l.group.id) {
		l.moves.StartListed()
		l.trackSealedLogs(now)
		l.group.copies.AbandonScatteredReplays()
	}
	if n.isTickDue(ticksPerSecond, l.group.id) && l.CheckCommitting() == nil {
		l.MaintainLogs(n.getLargeLogBytes(now))
		l.group.copies.AbandonLongReplays()
	}
	if l.group.hasQuorumWithSpace(storage.SpaceFull) {
		l.group.copies.RefreshFullFollowers(n.loop.Now())
	} else {
		l.group.copies.ResumeFullFollowers()
	}
}

// IsBecomingLeader implements leader.Host.
func (n *Node) IsBecomingLeader(groupID uint32) bool {
	g := n.groupsByID[groupID]
	return g != nil && g.isBecomingLeader()
}
