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
	cumulative [bandCount]int
}

// Group is the admission state of a group for one leader term.
//
// It keeps no balance that needs a matching return. What a replica has outstanding is the cumulative
// cost at the last index minus that at its durable index, so dropping the Group strands nothing.
type Group struct {
	scheduler *Scheduler
	source    Source

	queues           [queueKindCount]tenantQueue
	isCandidate      [queueKindCount]bool // The group is in Scheduler.candidates.
	limitedTenants   tenantQueue          // Over their limit_rate, by the time at which they no longer are.
	queuedChunkBytes int

	cumulative     [bandCount]int // Includes what is admitted and not yet proposed.
	ledger         []ledgerEntry  // The first one is a base, and is committed.
	committedCount int            // Of ledger.

	// As of the last Scheduler.StartRound.
	members       []Member
	isBlocked     bool
	hasLateMember bool // A replica that is neither slow nor stalled lags by more than maxLagTime.
	isStalled     bool // Its oldest uncommitted entry has reached stallTime.
}

// RecordAdmission states that a dequeued item has joined the group's next entry.
func (g *Group) RecordAdmission(item *Item) {
	g.cumulative[item.band] += item.Cost
	if item.band == InShare {
		g.scheduler.inShare.addOutstanding(item.Cost)
		g.scheduler.inShareRate.Add(g.scheduler.now, item.Cost)
		return
	}
	for index := range g.members {
		if member := &g.members[index]; member.State == Current {
			member.Window.bands[item.band].recordAdmission(g.scheduler, item.Cost)
		}
	}
}

// RecordProposal states that the entry at index holds all that the group has admitted so far.
func (g *Group) RecordProposal(now time.Duration, index uint64) {
	g.ledger = append(g.ledger, ledgerEntry{index: index, proposedAt: now, cumulative: g.cumulative})
}

// RecordCommit states that the entries up to index are committed.
func (g *Group) RecordCommit(now time.Duration, index uint64) {
	for g.committedCount < len(g.ledger) && g.ledger[g.committedCount].index <= index {
		g.scheduler.inShare.recordCommit(g.scheduler.timing, now, g.ledger[g.committedCount].proposedAt)
		g.committedCount++
	}
	g.pruneLedger(now)
}

func (g *Group) pruneLedger(now time.Duration) {
	for g.committedCount > 1 && now-g.ledger[1].proposedAt > ledgerRetention {
		g.ledger = g.ledger[1:]
		g.committedCount--
	}
}

// RecordProgress states that the durable index of the replica behind window has risen from previousIndex.
func (g *Group) RecordProgress(now time.Duration, window *Window, previousIndex, durableIndex uint64) {
	for _, entry := range g.ledger[g.findInLedger(previousIndex)+1:] {
		if entry.index > durableIndex {
			return
		}
		window.recordAcknowledgment(g.scheduler, now, entry.proposedAt)
	}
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

// countOutstanding adds what the group has outstanding to its replicas' windows.
func (g *Group) countOutstanding(now time.Duration) {
	s, committed := g.scheduler, g.committedCount-1
	if g.isStalled = g.getAgeAfter(now, committed) > s.getTime(stallTime)+s.inShare.baseline; !g.isStalled {
		s.commitLag = max(s.commitLag, g.getAgeAfter(now, committed))
		s.inShare.addOutstanding(g.cumulative[InShare] - g.ledger[committed].cumulative[InShare])
	}
	g.hasLateMember = false
	for index := range g.members {
		member := &g.members[index]
		if member.State != Current {
			continue
		}
		durable := g.findInLedger(member.DurableIndex)
		lag := g.getAgeAfter(now, durable) - member.Window.baseline
		if lag > s.getTime(stallTime) {
			member.State = Unreachable
			continue
		}
		// A replica that the commits wait for is not late, because its window already limits the bands.
		lagBehindCommits := g.getAgeAfter(now, durable) - g.getAgeAfter(now, committed)
		isLate := min(lag, lagBehindCommits) > s.getTime(maxLagTime) && !member.Window.Slow
		g.hasLateMember = g.hasLateMember || isLate
		for band := OverShare; band < bandCount; band++ {
			member.Window.bands[band].addOutstanding(g.cumulative[band] - g.ledger[durable].cumulative[band])
		}
	}
}

// canServe reports whether the first tenant of the queue of kind, if there is one, may be served now.
func (g *Group) canServe(kind queueKind) bool {
	queue := g.queues[kind]
	switch {
	case len(queue) == 0 || g.isBlocked || kind == promotionQueue && queue[0].tag > g.scheduler.promotionTime:
		return false
	case g.scheduler.policy == None || kind >= firstUploadQueue:
		return true
	case kind == chunkQueue:
		return g.hasSpareRoom(Bulk)
	default:
		return kind == promotionQueue && queue[0].tenant.canUseInShareBand() || g.hasSpareRoom(OverShare)
	}
}

// hasInShareRoom reports whether the group commits, and less than maxBytes of in-share appends are outstanding.
func (g *Group) hasInShareRoom(maxBytes float64) bool {
	s := g.scheduler
	return !g.isBlocked && !g.isStalled && float64(s.inShare.outstandingBytes) < maxBytes
}

// hasSpareRoom reports whether band has room on a majority. It also waits for the probe of every healthy replica, and
// is not far ahead of any, since another group's majority may depend on that disk.
func (g *Group) hasSpareRoom(band Band) bool {
	s, isCatchingUp, margin := g.scheduler, g.scheduler.isCatchingUp[band], 0
	for _, member := range g.members {
		switch window := member.Window; {
		case member.State == Current && !window.Slow && window.isPausedByProbe(s.now, band):
			return false
		case !member.IsVoter:
		case member.State == Current && window.hasRoom(s, band, isCatchingUp):
			margin++
		default:
			margin--
		}
	}
	return margin > 0 && !g.hasLateMember
}

// isCatchingUp reports whether band gives way to a replica that is behind. Only bulk work does so for a slow one.
func (g *Group) isCatchingUp(band Band) bool {
	for index := range g.members {
		if member := &g.members[index]; member.State == Behind && (band == Bulk || !member.Window.Slow) {
			return true
		}
	}
	return false
}

// schedule puts entry in the queue of kind with tag.
func (g *Group) schedule(kind queueKind, entry *queueEntry, tag float64) {
	if entry.moveTo(&g.queues[kind], tag) {
		g.scheduler.addCandidate(kind, g)
	}
}
