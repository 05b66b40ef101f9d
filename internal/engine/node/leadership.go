package node

import (
	"bytes"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

const (
	// targetEntryBytes is the size at which a batch is proposed without waiting for the end of the round.
	targetEntryBytes = 256 << 10
	// commitTimeout is how long a proposal or barrier waits before its outcome is reported as unknown.
	commitTimeout = 5 * time.Second
)

// leadership is all that a leader knows beyond the applied state. It belongs to one term, and is
// dropped with it. It is the group's admission.Source.
type leadership struct {
	node      *Node
	group     *group
	term      uint64
	startedAt time.Duration
	credits   *admission.Group

	tenants      []*tenant // In order of creation.
	tenantsByLog map[uint64]*tenant
	// locks has the one operation that may decide each key. It holds the key from its lookup until it
	// is applied or refused, which makes the lookup atomic with the proposal. A hash covers the tenant ID.
	locks map[keyindex.Hash]*operation

	// The next entry: its commands, its commit time (0 until one needs it), and who waits for it.
	batch     groupstate.Batch
	batchTime int64
	next      proposal
	lastTime  int64
	proposals []proposal // Unapplied, in index order.
	barriers  []barrier

	lastUploadID uint64
	moves        map[uint64]*move // Into this group, by target log ID.
	transfer     *transfer
	settling     bool
	spaceLevel   storage.SpaceLevel
	pointRate    admission.Rate
}

// proposal is an entry with the requests that wait for it.
type proposal struct {
	index      uint64
	proposedAt time.Duration
	operations []*operation
	callbacks  []func(*fairlogv1.Failure)
}

func (g *group) startLeadership() {
	n := g.node
	l := &leadership{
		node: n, group: g, term: g.replica.GetTerm(), startedAt: n.loop.Now(), spaceLevel: g.findSpaceLevel(),
		tenantsByLog: map[uint64]*tenant{}, moves: map[uint64]*move{}, locks: map[keyindex.Hash]*operation{},
	}
	l.credits = n.scheduler.AddGroup(l, g.replica.GetLastIndex())
	g.leadership = l
	n.statistics.electionCount++
	n.balance.changedAt = l.startedAt
	n.logger.Debug("leading", "group", g.id, "term", l.term)
}

// end answers every request of the term.
func (l *leadership) end() {
	n, g := l.node, l.group
	g.leadership = nil
	n.scheduler.RemoveGroup(l.credits)
	n.balance.changedAt = n.loop.Now()
	clear(n.tenants)
	notLeader := n.refuseAsNotLeader(g.id)
	if l.transfer != nil {
		if notLeader.LeaderNodeId == 0 {
			notLeader.LeaderNodeId, notLeader.RetryAfter = metadata.GetNodeID(l.transfer.targetID), nil
		}
		l.endTransfer(nil)
	}
	for _, t := range l.tenants {
		t.close(notLeader)
	}
	lost := fairlogv1.NewUnknown(fairlogv1.Reason_LEADERSHIP_LOST, "node %d lost the leadership of group %d before the commit", n.id, g.id)
	lost.GroupId, lost.LeaderNodeId = g.id, notLeader.LeaderNodeId
	for index := range l.proposals {
		l.proposals[index].abandon(lost)
	}
	l.next.abandon(notLeader)
	for _, waiting := range l.barriers {
		waiting.done(notLeader)
	}
}

// abandon answers the requests with failure. Their keys stay locked, because the entry can still commit.
func (p *proposal) abandon(failure *fairlogv1.Failure) {
	for _, op := range p.operations {
		op.reportFailure(failure)
	}
	callbacks := p.callbacks
	p.callbacks = nil
	for _, done := range callbacks {
		done(failure)
	}
}

// checkCommitting refuses new work while the group has stopped committing, which bounds its uncommitted log.
func (l *leadership) checkCommitting() *fairlogv1.Failure {
	if len(l.proposals) == 0 || l.node.loop.Now()-l.proposals[0].proposedAt < commitTimeout {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "group %d has not committed for %v", l.group.id, commitTimeout).
		WithRetryAfter(l.node.addJitter(time.Second))
}

// IsBlocked implements admission.Source.
func (l *leadership) IsBlocked() bool {
	return l.transfer != nil || l.node.isWriteBacklogged() || l.checkCommitting() != nil
}

// AppendMembers implements admission.Source.
func (l *leadership) AppendMembers(members []admission.Member) []admission.Member {
	r := l.group.replica
	configuration := r.GetConfiguration()
	self := admission.Member{Window: l.node.self.window, IsVoter: true, DurableIndex: r.GetDurableIndex()}
	if l.node.isDiskFallingBehind() {
		self.State = admission.Behind
	}
	members = append(members, self)
	for _, follower := range r.GetFollowers() {
		p := l.node.getPeer(metadata.GetNodeID(follower.ID))
		member := admission.Member{Window: p.window, IsVoter: configuration.IsVoter(follower.ID), DurableIndex: follower.GetDurableIndex()}
		switch {
		case r.IsCurrent(follower.ID):
		case follower.IsReachable() && p.getSpaceLevel() != storage.SpaceFull:
			member.State = admission.Behind
		default:
			member.State = admission.Unreachable
		}
		members = append(members, member)
	}
	return members
}

// admittable is the Owner of an admission.Item.
type admittable interface {
	// addToBatch reports whether it added commands to its leadership's batch.
	addToBatch() bool
}

// Admit implements admission.Source.
func (l *leadership) Admit(item *admission.Item) bool {
	if !item.Owner.(admittable).addToBatch() {
		return false
	}
	if len(l.batch) >= targetEntryBytes {
		l.proposeBatch()
	}
	return true
}

// getBatchTime returns the commit time of the next entry, which is above that of every earlier one.
func (l *leadership) getBatchTime() int64 {
	if l.batchTime == 0 {
		l.lastTime = max(l.node.loop.UnixNano(), l.lastTime+1, l.group.state.LastTime+1)
		l.batchTime = l.lastTime
	}
	// A log that was activated since the batch began can be ahead of this group's clock.
	if l.batchTime <= l.group.state.LastTime {
		l.batchTime = 0
		return l.getBatchTime()
	}
	return l.batchTime
}

// whenBatchApplied calls done once the commands that are in the batch now have been applied.
func (l *leadership) whenBatchApplied(done func(*fairlogv1.Failure)) {
	l.next.callbacks = append(l.next.callbacks, done)
}

// proposeBatch proposes the batch as one entry, and reports whether there was one.
func (l *leadership) proposeBatch() bool {
	if len(l.batch) == 0 || l.transfer != nil {
		return false
	}
	r := l.group.replica
	r.Propose(bytes.Clone(l.batch))
	l.next.index, l.next.proposedAt = r.GetLastIndex(), l.node.loop.Now()
	l.credits.RecordProposal(l.next.proposedAt, l.next.index)
	l.proposals = append(l.proposals, l.next)
	l.batch, l.batchTime, l.next = l.batch[:0], 0, proposal{operations: make([]*operation, 0, len(l.next.operations))}
	return true
}

// completeProposal answers the requests of this term's entry at index, which has just been applied.
func (l *leadership) completeProposal(index uint64) {
	now := l.node.loop.Now()
	l.credits.RecordCommit(now, index)
	if len(l.proposals) == 0 || l.proposals[0].index != index {
		return
	}
	applied := l.proposals[0]
	l.proposals[0] = proposal{}
	l.proposals = l.proposals[1:]
	for batch := range slices.Chunk(applied.operations, cpucache.BatchSize) {
		prefetchOperations(batch)
		for _, op := range batch {
			op.completeApplied(now)
		}
	}
	for _, done := range applied.callbacks {
		done(nil)
	}
}

func (l *leadership) tick(now time.Duration) {
	n := l.node
	l.spaceLevel = l.group.findSpaceLevel()
	if n.self.getSpaceLevel() == storage.SpaceFull && now-n.balance.fitAt > time.Second {
		l.spaceLevel = storage.SpaceFull // The leadership could not be handed off, and the reserve must last.
	}
	if l.checkCommitting() != nil {
		timeout := fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "group %d did not commit within %v", l.group.id, commitTimeout)
		for index := 0; index < len(l.proposals) && now-l.proposals[index].proposedAt >= commitTimeout; index++ {
			l.proposals[index].abandon(timeout)
		}
	}
	if len(l.barriers) > 0 && now >= l.barriers[0].deadline {
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "group %d could not confirm its state within %v", l.group.id, commitTimeout)
		l.releaseBarriers(failure.WithRetryAfter(time.Second), func(waiting *barrier) bool { return now >= waiting.deadline })
	}
	for _, t := range l.tenants {
		t.expireOperations(now)
	}
	l.tickTransfer(now)
	l.reconcileMembers()
	if n.isTickDue(2, l.group.id) {
		l.startMoves()
	}
	if n.isTickDue(ticksPerSecond, l.group.id) && l.checkCommitting() == nil {
		l.maintainLogs()
		l.group.abandonLongReplays()
	}
}
