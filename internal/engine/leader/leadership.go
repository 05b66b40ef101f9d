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

// readOnlyRetryDelay is the retry hint of CheckWritable.
const readOnlyRetryDelay = 500 * time.Millisecond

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

// Group is the condition of the replicas that a Leadership writes to.
type Group interface {
	// AppendMembers appends the group's replicas to members.
	AppendMembers(members []admission.Member) []admission.Member
	// IsWriteBacklogged reports whether the leader's own disk can take no more entries.
	IsWriteBacklogged() bool
	// IsReadOnly reports whether a recovery has left one voter, which may not acknowledge writes. It never becomes true during a Leadership.
	IsReadOnly() bool
	// HasRunningPeer reports whether the node of another desired replica runs.
	HasRunningPeer() bool
	// GetMaxConsumerBytes returns the memory that every replica has for the consumers of the group's tenants.
	GetMaxConsumerBytes() int
	// HasMajoritySavedID reports whether a majority with the leader has a checkpoint of the metadata that allocated id.
	HasMajoritySavedID(id uint64) bool
}

// Leadership is all that a leader knows beyond the applied state. It belongs to one Raft term, and is
// dropped with it. It is the group's admission.Source.
type Leadership struct {
	set     *Set
	groupID uint32
	log     Log
	group   Group
	state   *groupstate.State // Applied. The Leadership only reads it.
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

	startedAt time.Duration
	// confirmedAt is the start of the last proposal or read round that a quorum has answered, or neverConfirmed.
	confirmedAt time.Duration

	consumerMemory consumerMemory

	isHeld                   bool
	spaceLevel               storage.SpaceLevel
	hasMemberWithLittleSpace bool
	requiredFormatVersion    uint32 // See requireFormatVersion.
	pointRate                admission.Rate

	inactiveTargets map[uint64]uint64 // By log ID, the SurvivingVersion at which a target was not active; see awaitsTarget.
}

// StartLeadership begins to serve a group. Its leader must have applied every entry of earlier terms to state.
func (s *Set) StartLeadership(groupID uint32, log Log, group Group, state *groupstate.State) *Leadership {
	leadership := &Leadership{
		set: s, groupID: groupID, log: log, group: group, state: state,
		tenantsByLog: map[uint64]*tenant{}, inactiveTargets: map[uint64]uint64{}, locks: newLockTable(), startedAt: s.loop.Now(), confirmedAt: neverConfirmed,
	}
	leadership.startClock()
	leadership.startCoverage()
	leadership.next.proposal = s.allocateProposal()
	leadership.credits = s.scheduler.AddGroup(leadership, log.GetLastIndex())
	index, _ := s.searchTerms(groupID)
	s.leaderships = slices.Insert(s.leaderships, index, leadership)
	s.statistics.electionCount++
	return leadership
}

// End answers every request of the Leadership. successorNodeID is the node that is expected to lead next, or 0.
func (leadership *Leadership) End(successorNodeID uint32) {
	s := leadership.set
	index, _ := s.searchTerms(leadership.groupID)
	s.leaderships = slices.Delete(s.leaderships, index, index+1)
	leadership.endCoverage(successorNodeID != 0)
	s.scheduler.RemoveGroup(leadership.credits)
	notLeader := s.RefuseAsNotLeader(leadership.groupID)
	if notLeader.LeaderNodeId == 0 && successorNodeID != 0 {
		notLeader.LeaderNodeId, notLeader.RetryAfter = successorNodeID, nil
	}
	for _, t := range leadership.tenants {
		t.markClosed(notLeader)
	}
	for _, op := range leadership.pending.list() {
		op.refuse(notLeader)
	}
	lost := fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST,
		"node %d lost the leadership of group %d before the commit", s.nodeID, leadership.groupID)
	lost.GroupId, lost.LeaderNodeId = leadership.groupID, notLeader.LeaderNodeId
	for index := range leadership.proposals {
		leadership.proposals[index].abandon(lost)
	}
	leadership.next.abandon(notLeader)
	leadership.releaseBarriers(notLeader, func(*barrier) bool { return true })
}

// Hold proposes the commands that have been added, and then nothing until Release. A leader transfer needs that.
func (leadership *Leadership) Hold() {
	leadership.ProposeEntry()
	leadership.isHeld = true
}

// Release ends Hold.
func (leadership *Leadership) Release() { leadership.isHeld = false }

// IsBlocked implements admission.Source.
func (leadership *Leadership) IsBlocked() bool {
	return leadership.isHeld || leadership.group.IsWriteBacklogged() || leadership.hasStoppedCommitting()
}

// CheckWritable refuses a client's write, or the start of a copy, that only the disk of a recovered voter would have.
// Clients retry only if a refill can end that state without the operator.
func (leadership *Leadership) CheckWritable() *fairlogv1.Failure {
	if !leadership.group.IsReadOnly() {
		return nil
	}
	s := leadership.set
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "group %d has one voter after a recovery, and serves only reads until "+
		"another replica is refilled: start the lost nodes on empty directories, or accept writes on one disk with 'fairlog node recover %d --allow-single-voter'",
		leadership.groupID, s.nodeID)
	if !leadership.group.HasRunningPeer() {
		return failure
	}
	failure.Reason, failure.LeaderNodeId = fairlogv1.Reason_UNAVAILABLE, s.nodeID
	return failure.WithRetryAfter(s.addJitter(readOnlyRetryDelay))
}

// AppendMembers implements admission.Source.
func (leadership *Leadership) AppendMembers(members []admission.Member) []admission.Member {
	return leadership.group.AppendMembers(members)
}

// GetCredits returns the group's admission state.
func (leadership *Leadership) GetCredits() *admission.Group { return leadership.credits }

// GetPointRate returns the cost per second of the group's point appends. A tenant beyond its share takes whatever is
// left on any node, so it counts with its guaranteed rate.
func (leadership *Leadership) GetPointRate(now time.Duration) float64 {
	return leadership.pointRate.Get(now)
}

// GetSpaceLevel returns the last value of SetSpaceLevel.
func (leadership *Leadership) GetSpaceLevel() storage.SpaceLevel { return leadership.spaceLevel }

// SetSpaceLevel states the level of the disks that a commit needs, which decides the writes that are refused.
func (leadership *Leadership) SetSpaceLevel(level storage.SpaceLevel) { leadership.spaceLevel = level }

// SetMemberWithLittleSpace states whether any member's disk is at least nearly low, even if no commit needs it.
func (leadership *Leadership) SetMemberWithLittleSpace(exists bool) {
	leadership.hasMemberWithLittleSpace = exists
}

// ExpireRequests answers the requests whose deadline has passed, and extends the coverage. Call it at each tick.
func (leadership *Leadership) ExpireRequests(now time.Duration) {
	leadership.extendCoverage(now)
	leadership.locks.shrink()
	leadership.expireProposals(now)
	leadership.expireBarriers(now)
	leadership.pending.removeExpired(now, func(op *operation) { op.refuseAsExpired(now) })
}
