package admission

import (
	"sort"
	"time"
)

// ledgerRetention is how long a committed entry stays in the ledger.
const ledgerRetention = time.Second

// MemberState is how a replica follows its leader.
type MemberState uint8

// The states.
const (
	Current     MemberState = iota // It has been sent every entry, and has the inherited log.
	Behind                         // It answers, but is probing or has unsent entries.
	Unreachable                    // It does not answer, or cannot store entries.
)

// Member is one replica of a group, the leader included.
type Member struct {
	Window       *Window
	State        MemberState
	IsVoter      bool
	DurableIndex uint64
}

// Source describes a group to the scheduler.
type Source interface {
	// IsBlocked reports whether the group can take no proposal now.
	IsBlocked() bool
	// AppendMembers appends the group's replicas to members, the leader first.
	AppendMembers(members []Member) []Member
}

// ledgerEntry is the cumulative cost of each band up to a Raft index.
type ledgerEntry struct {
	index      uint64
	proposedAt time.Duration
	arrivedAt  time.Duration // Of its oldest undelayed append; otherwise proposedAt.
	cumulative [bandCount]int
}

// Group is the admission state of a group for one leader term.
//
// It keeps no balance that needs a matching return. What is outstanding is the cumulative
// cost at the last index minus that at an index that replicas have flushed, so dropping the Group strands nothing.
type Group struct {
	scheduler *Scheduler
	source    Source

	queues                             [queueKindCount]tenantQueue
	isCandidate                        [queueKindCount]bool // The group is in Scheduler.candidates.
	sleepingTenants                    tenantQueue          // By the time at which limit_rate, or the guaranteed rate of a demoted tenant, covers the next append.
	queuedPointBytes, queuedChunkBytes int

	cumulative     [bandCount]int // Includes what is admitted and not yet proposed.
	longestAge     time.Duration  // Of the undelayed appends of the next entry, as of their round.
	ledger         []ledgerEntry  // The first one is a base, and is committed.
	flushedCount   int            // The entries of ledger that are durable on a majority. Invariant: committedCount <= flushedCount.
	committedCount int            // Those that the leader has also applied.

	// As of the last Scheduler.StartRound.
	members       []Member
	isBlocked     bool
	isStalled     bool // Its oldest uncommitted entry has reached stallTime.
	hasLateMember bool // A replica that is neither slow nor stalled is sampleTime behind the commits.
}

// RecordAdmission states that a dequeued item has joined the group's next entry.
func (g *Group) RecordAdmission(item *Item) {
	s, cost := g.scheduler, float64(item.Cost)
	g.cumulative[item.band] += item.Cost
	s.outstandingBytes[item.band] += item.Cost
	if item.isUndelayed {
		g.longestAge = max(g.longestAge, s.now-item.ArrivedAt)
	}
	if item.band != InShare {
		s.pacers[item.band].tokens -= cost
		g.chargeGrants(item.band, item.Cost)
		return
	}
	if inShare := &s.pacers[InShare]; inShare.tokens >= cost { // Otherwise it has passed on the growth credit.
		inShare.tokens -= cost
	}
	if overShare := &s.pacers[OverShare]; !item.isOverShare {
		s.recentInShareBytes += cost
	} else if overShare.tokens > -overShare.rate*s.getSeconds(pacingTime) { // A guaranteed rate counts as elastic work.
		overShare.tokens -= cost
	}
}

// RecordProposal states that the entry at index holds all that the group has admitted so far.
func (g *Group) RecordProposal(now time.Duration, index uint64) {
	g.ledger = append(g.ledger, ledgerEntry{index: index, proposedAt: now, arrivedAt: now - g.longestAge, cumulative: g.cumulative})
	g.longestAge = 0
}

// RecordCommit states that the leader has applied the entries up to index. RecordProgress has refilled their credit
// by then, unless the majority needed a replica that is catching up, or the voters are changing.
func (g *Group) RecordCommit(now time.Duration, index uint64) {
	g.releaseCredit(now, index)
	for g.committedCount < g.flushedCount && g.ledger[g.committedCount].index <= index {
		g.committedCount++
	}
	g.pruneLedger(now)
}

// releaseCredit refills the credits by the entries up to index, which a majority has flushed, and samples their delay.
func (g *Group) releaseCredit(now time.Duration, index uint64) {
	for ; g.flushedCount < len(g.ledger) && g.ledger[g.flushedCount].index <= index; g.flushedCount++ {
		s, entry, previous := g.scheduler, &g.ledger[g.flushedCount], &g.ledger[g.flushedCount-1]
		pointBytes := entry.cumulative[InShare] - previous.cumulative[InShare] + entry.cumulative[OverShare] - previous.cumulative[OverShare]
		if totalBytes := pointBytes + entry.cumulative[Bulk] - previous.cumulative[Bulk]; totalBytes > 0 {
			s.sustainedRate.Add(now, pointBytes)
			s.recentCommitBytes += float64(totalBytes)
			s.sampleCommit(max(now-entry.arrivedAt, 1), pointBytes, totalBytes)
			s.recordLateTime(now, entry.arrivedAt)
		}
	}
}

func (g *Group) pruneLedger(now time.Duration) {
	for g.committedCount > 1 && now-g.ledger[1].proposedAt > ledgerRetention {
		g.ledger = g.ledger[1:]
		g.committedCount--
		g.flushedCount--
	}
}

// RecordProgress states that the durable index of the replica behind window has risen from previousIndex.
func (g *Group) RecordProgress(now time.Duration, window *Window, previousIndex, durableIndex uint64) {
	for _, entry := range g.ledger[g.findInLedger(previousIndex)+1:] {
		if entry.index > durableIndex {
			break
		}
		window.recordDelay(now, entry.proposedAt)
	}
	for index := range g.members {
		if g.members[index].Window == window {
			g.members[index].DurableIndex = durableIndex
		}
	}
	g.releaseCredit(now, g.findMajorityIndex())
}

// findMajorityIndex returns the highest index that is durable on a majority of the voters.
func (g *Group) findMajorityIndex() (highest uint64) {
	for _, candidate := range g.members {
		margin := 0
		for _, member := range g.members {
			if member.IsVoter && member.DurableIndex >= candidate.DurableIndex {
				margin++
			} else if member.IsVoter {
				margin--
			}
		}
		if margin > 0 {
			highest = max(highest, candidate.DurableIndex)
		}
	}
	return highest
}

// findInLedger returns the position of the last entry at or below index, or 0.
func (g *Group) findInLedger(index uint64) int {
	return max(0, sort.Search(len(g.ledger), func(position int) bool { return g.ledger[position].index > index })-1)
}

// GetLag returns the age of the oldest entry above durableIndex, or 0 if there is none.
func (g *Group) GetLag(now time.Duration, durableIndex uint64) time.Duration {
	return g.getAgeAfter(now, g.findInLedger(durableIndex))
}

func (g *Group) getAgeAfter(now time.Duration, position int) time.Duration {
	if position+1 == len(g.ledger) {
		return 0
	}
	return now - g.ledger[position+1].proposedAt
}

// readSource brings the group's state up to date, and adds what it has outstanding to the scheduler's.
func (g *Group) readSource() {
	s, flushed := g.scheduler, g.flushedCount-1
	g.isBlocked = g.source.IsBlocked()
	if g.isStalled = g.getAgeAfter(s.now, g.committedCount-1) > s.getTime(stallTime)+s.capacity.pathDelay; !g.isStalled {
		for band := range bandCount {
			s.outstandingBytes[band] += g.cumulative[band] - g.ledger[flushed].cumulative[band]
		}
		s.unappliedBytes += g.countLaggingBytes(g.committedCount - 1)
		s.lacksDiskCredit = s.lacksDiskCredit || s.unappliedBytes >= diskCreditBytes
	}
	g.hasLateMember = false
	for index, member := range g.members {
		member.Window.sizeBytes = int(s.getCreditBytes(OverShare))
		s.starvesCatchUp = s.starvesCatchUp || member.Window.IsCatchUpStarved && member.State != Unreachable
		switch {
		case member.Window.Slow && (index > 0 || member.State != Behind): // The leader's own backlog would block the group.
		case member.State == Behind:
			s.isCatchingUp = true
		case member.State == Current && member.DurableIndex < g.ledger[flushed].index:
			if lag := g.GetLag(s.now, member.DurableIndex) - g.getAgeAfter(s.now, flushed); lag < s.getTime(stallTime) {
				g.hasLateMember = g.hasLateMember || lag > s.getTime(sampleTime)
				member.Window.laggingBytes += g.countLaggingBytes(g.findInLedger(member.DurableIndex))
				s.lacksDiskCredit = s.lacksDiskCredit || member.Window.laggingBytes >= diskCreditBytes
			}
		}
	}
}

// countLaggingBytes returns the over-share and bulk cost after position in the ledger that a majority has flushed.
func (g *Group) countLaggingBytes(position int) int {
	from, to := &g.ledger[position].cumulative, &g.ledger[g.flushedCount-1].cumulative
	return to[OverShare] - from[OverShare] + to[Bulk] - from[Bulk]
}

// isOpen reports whether the group can take any work.
func (g *Group) isOpen() bool { return !g.isBlocked && !g.isStalled }

// canServe reports whether the first tenant of the queue of kind, if there is one, may be served now.
func (g *Group) canServe(kind queueKind) bool {
	s, queue := g.scheduler, g.queues[kind]
	switch {
	case len(queue) == 0 || g.isBlocked:
		return false
	case s.policy == None || kind >= firstUploadQueue:
		return true
	case kind == inShareQueue:
		return queue[0].tenant.hasInShareRoom()
	default:
		band := kind.getBand()
		return !g.isStalled && !g.hasLateMember && !s.lacksDiskCredit && g.getGrantTime(kind) <= s.now &&
			s.pacers[band].tokens >= 0 && float64(s.outstandingBytes[band]) <= s.getCreditBytes(band)
	}
}

// getCreditBytes returns the cost that an elastic band may have outstanding, so that a stall stops it.
func (s *Scheduler) getCreditBytes(band Band) float64 {
	return s.pacers[band].rate * s.getLateDelay().Seconds()
}

// getReleaseTime returns the time until which pacing holds the first tenant of the queue of kind.
func (g *Group) getReleaseTime(kind queueKind) time.Duration {
	s, cost := g.scheduler, 0.0
	if kind == inShareQueue {
		cost = float64(g.queues[kind][0].tenant.points.GetFirst().Cost)
	}
	return max(s.now+s.pacers[kind.getBand()].getDelay(cost), g.getGrantTime(kind))
}

// schedule puts entry in the queue of kind with tag.
func (g *Group) schedule(kind queueKind, entry *queueEntry, tag float64) {
	if entry.moveTo(&g.queues[kind], tag) {
		g.scheduler.addCandidate(kind, g)
	}
}
