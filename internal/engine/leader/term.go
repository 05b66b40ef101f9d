package leader

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage"
)

// Log is the Raft log of a group, as its leader uses it.
type Log interface {
	// Propose appends an entry at GetLastIndex()+1, and retains payload, which lies in the unfilled buffer.
	// scan is the *groupstate.Scan to apply it with.
	Propose(payload []byte, buffer *bufferpool.Buffer, scan any)
	GetLastIndex() uint64
	GetAppliedIndex() uint64
	// RequestReadRound returns the number of a ReadIndex round that has not started.
	RequestReadRound() uint64
	StartReadRound()
	GetConfirmedReadRound() uint64
}

// Group is the condition of the replicas that a Term writes to.
type Group interface {
	// AppendMembers appends the group's replicas to members.
	AppendMembers(members []admission.Member) []admission.Member
	// IsWriteBacklogged reports whether the leader's own disk can take no more entries.
	IsWriteBacklogged() bool
}

// Term is all that a leader knows beyond the applied state. It belongs to one Raft term, and is
// dropped with it. It is the group's admission.Source.
type Term struct {
	set     *Set
	groupID uint32
	log     Log
	group   Group
	state   *groupstate.State // Applied. The Term only reads it.
	credits *admission.Group

	tenants      []*tenant // In order of creation.
	tenantsByLog map[uint64]*tenant
	locks        lockTable
	pending      pendingSet

	clock     termClock
	next      entryBuilder
	proposals []proposal // Unapplied, in index order.
	// Both are in the order of their rounds, indexes and deadlines.
	readBarriers, proposalBarriers barrierQueue

	startedAt, unconfirmedTailDeadline time.Duration // See maxUnconfirmedTailTime.

	isHeld     bool
	spaceLevel storage.SpaceLevel
	pointRate  admission.Rate

	inactiveTargets map[uint64]uint64 // By log ID, the SurvivingVersion at which a target was not active; see awaitsTarget.
}

// StartTerm begins to serve a group. Its leader must have applied every entry of earlier terms to state.
func (s *Set) StartTerm(groupID uint32, log Log, group Group, state *groupstate.State) *Term {
	term := &Term{
		set: s, groupID: groupID, log: log, group: group, state: state,
		tenantsByLog: map[uint64]*tenant{}, inactiveTargets: map[uint64]uint64{}, locks: newLockTable(), startedAt: s.loop.Now(),
	}
	term.startClock()
	term.next.proposal = s.allocateProposal()
	term.credits = s.scheduler.AddGroup(term, log.GetLastIndex())
	index, _ := s.searchTerms(groupID)
	s.terms = slices.Insert(s.terms, index, term)
	s.statistics.electionCount++
	return term
}

// End answers every request of the Term. successorNodeID is the node that is expected to lead next, or 0.
func (term *Term) End(successorNodeID uint32) {
	s := term.set
	index, _ := s.searchTerms(term.groupID)
	s.terms = slices.Delete(s.terms, index, index+1)
	s.scheduler.RemoveGroup(term.credits)
	notLeader := s.RefuseAsNotLeader(term.groupID)
	if notLeader.LeaderNodeId == 0 && successorNodeID != 0 {
		notLeader.LeaderNodeId, notLeader.RetryAfter = successorNodeID, nil
	}
	for _, t := range term.tenants {
		t.markClosed(notLeader)
	}
	for _, op := range term.pending.list() {
		op.refuse(notLeader)
	}
	lost := fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST,
		"node %d lost the leadership of group %d before the commit", s.nodeID, term.groupID)
	lost.GroupId, lost.LeaderNodeId = term.groupID, notLeader.LeaderNodeId
	for index := range term.proposals {
		term.proposals[index].abandon(lost)
	}
	term.next.abandon(notLeader)
	term.releaseBarriers(notLeader, func(*barrier) bool { return true })
}

// Hold proposes the commands that have been added, and then nothing until Release. A leader transfer needs that.
func (term *Term) Hold() {
	term.ProposeEntry()
	term.isHeld = true
}

// Release ends Hold.
func (term *Term) Release() { term.isHeld = false }

// IsBlocked implements admission.Source.
func (term *Term) IsBlocked() bool {
	return term.isHeld || term.group.IsWriteBacklogged() || term.hasStoppedCommitting()
}

// AppendMembers implements admission.Source.
func (term *Term) AppendMembers(members []admission.Member) []admission.Member {
	return term.group.AppendMembers(members)
}

// GetCredits returns the group's admission state.
func (term *Term) GetCredits() *admission.Group { return term.credits }

// GetPointRate returns the cost per second of the group's in-share appends.
func (term *Term) GetPointRate(now time.Duration) float64 { return term.pointRate.Get(now) }

// GetSpaceLevel returns the last value of SetSpaceLevel.
func (term *Term) GetSpaceLevel() storage.SpaceLevel { return term.spaceLevel }

// SetSpaceLevel states the level of the disks that a commit needs, which decides the writes that are refused.
func (term *Term) SetSpaceLevel(level storage.SpaceLevel) { term.spaceLevel = level }

// ExpireRequests answers the requests whose deadline has passed.
func (term *Term) ExpireRequests(now time.Duration) {
	term.locks.shrink()
	term.expireProposals(now)
	term.expireBarriers(now)
	for op := term.pending.popExpired(now); op != nil; op = term.pending.popExpired(now) {
		op.refuseAsExpired(now)
	}
}
