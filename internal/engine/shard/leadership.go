package shard

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/leader"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/lifecycle/move"
	"github.com/hollowmere/fairlog/internal/storage"
)

// Leadership is a leader.Leadership with the shard's other work for that term: transfer, membership, moves and archiving.
// It is that one's leader.Group.
type Leadership struct {
	*leader.Leadership
	shard     *Shard
	group     *Group
	term      uint64
	startedAt time.Duration

	moves    *move.Set
	archiver *archiver.Group
	transfer *transfer
	settling bool
	logScan  logScan
	// nextTransferAt is the earliest start of an automatic transfer, after one has failed.
	nextTransferAt time.Duration
	// verifiedTopologyVersion is the last one for which verifyLogs has found nothing to do.
	verifiedTopologyVersion uint64
	nextVerificationAt      time.Duration
	isReversing             bool // A step of reverseRedirection is running.
	// earlierRedirections has the target log IDs of the moves that were redirected when the leadership started.
	earlierRedirections []uint64
	// sealedAt has, by log ID, when this leadership first saw the sealed or redirected source of each running move.
	sealedAt          map[uint64]time.Duration
	liveFollowerCount int // At the last tick.
}

func (g *Group) startLeadership() {
	s := g.Shard
	l := &Leadership{shard: s, group: g, term: g.Replica.GetTerm(), startedAt: s.loop.Now()}
	l.Leadership = s.StartLeadership(g.ID, g.Replica, l, g.State)
	l.RecordStart(g.Replica.GetInheritedTerm())
	l.SetSpaceLevel(g.findSpaceLevel())
	l.SetMemberWithLittleSpace(g.hasMemberWithLittleSpace())
	l.earlierRedirections = s.listRedirections(g.ID)
	l.moves = move.NewSet(g.ID, l.Leadership, s.loop, s.metadata, s)
	l.archiver = s.Archiver.StartGroup(g.ID, l.term, l.Leadership, g.State)
	g.leadership = l
	s.logger.Debug("leading", "group", g.ID, "term", l.term)
}

// EndLeadership ends the group's leadership, if it has one.
func (g *Group) EndLeadership() {
	if g.leadership != nil {
		g.leadership.end()
	}
}

// IsServing reports whether the leadership has not ended, and is not being transferred.
func (l *Leadership) IsServing() bool { return l.group.leadership == l && l.transfer == nil }

// end answers every request of the term.
func (l *Leadership) end() {
	l.group.leadership = nil
	var successorNodeID uint32
	if l.transfer != nil {
		successorNodeID = metadata.GetNodeID(l.transfer.targetID)
		l.endTransfer()
	}
	l.archiver.End()
	l.group.unacknowledged.AddProposals(l.Leadership, l.term)
	l.End(successorNodeID)
	l.RecordEnd(l.term)
	if r := l.group.reassignment; r != nil {
		r.requestAdvance()
	}
}

// IsWriteBacklogged implements leader.Group.
func (l *Leadership) IsWriteBacklogged() bool { return l.shard.IsWriteBacklogged() }

// AppendMembers implements leader.Group.
func (l *Leadership) AppendMembers(members []admission.Member) []admission.Member {
	r := l.group.Replica
	configuration := r.GetConfiguration()
	self := admission.Member{Window: l.shard.self.Window, IsVoter: true, DurableIndex: r.GetDurableIndex()}
	if l.shard.IsDiskFallingBehind() {
		self.State = admission.Behind
	}
	members = append(members, self)
	for _, follower := range r.GetFollowers() {
		p := l.shard.peers.GetPeer(metadata.GetNodeID(follower.ID))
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
func (l *Leadership) trackLiveFollowers() {
	count := 0
	for _, follower := range l.group.Replica.GetFollowers() {
		if follower.IsReachable() && follower.IsLive() {
			count++
		}
	}
	if count > l.liveFollowerCount {
		l.RequestClockEntry()
	}
	l.liveFollowerCount = count
}

func (l *Leadership) tick(now time.Duration) {
	s := l.shard
	l.SetSpaceLevel(l.group.findSpaceLevel())
	l.SetMemberWithLittleSpace(l.group.hasMemberWithLittleSpace())
	if s.self.GetSpaceLevel() == storage.SpaceFull && now-s.host.GetLastSpaceTime() > time.Second {
		l.SetSpaceLevel(storage.SpaceFull) // The leadership could not be handed off, and the reserve must last.
	}
	l.ExpireRequests(now)
	l.tickTransfer(now)
	l.reconcileMembers()
	if l.group.ID == metadata.GroupID {
		s.host.TickMetadataLeadership(now)
	}
	s.host.ConfirmDeletions(l.group.ID, l.Leadership)
	l.verifyLogs()
	l.trackLiveFollowers()
	l.archiver.Tick(now)
	if s.isTickDue(2, l.group.ID) {
		l.moves.StartListed()
		l.trackSealedLogs(now)
		l.group.Copies.AbandonScatteredReplays()
	}
	if isDue := s.isTickDue(TicksPerSecond, l.group.ID); (isDue || l.logScan.isRunning()) && l.CheckCommitting() == nil {
		if l.scanLogs(isDue); isDue {
			l.MaintainGroup()
			l.group.Copies.AbandonLongReplays()
		}
	}
	if l.group.hasQuorumWithSpace(storage.SpaceFull) {
		l.group.Copies.RefreshFullFollowers(s.loop.Now())
	} else {
		l.group.Copies.ResumeFullFollowers()
	}
}

// IsBecomingLeader implements leader.Host.
func (s *Shard) IsBecomingLeader(groupID uint32) bool {
	g := s.groupsByID[groupID]
	return g != nil && g.isBecomingLeader()
}

// FindLeadership returns the shard's leadership of a group, or nil.
func (s *Shard) FindLeadership(groupID uint32) *Leadership {
	s.loop.AssertOwner()
	if g := s.groupsByID[groupID]; g != nil {
		return g.leadership
	}
	return nil
}
