package admission

import (
	"slices"
	"sort"
	"time"
)

const (
	// maxInShareBytes is the hard cap on a group's uncommitted point writes.
	maxInShareBytes = 8 << 20
	// A group has a standing queue once every commit for standingInterval has taken standingDelay
	// longer than its baseline. Single slow commits are noise, which throttling would not cure.
	standingDelay    = 5 * time.Millisecond
	standingInterval = 100 * time.Millisecond
	// The baseline is the lowest delay of the fastest majority. With a replica out, or on a path with jitter, commits
	// stay above it at any load. For allowanceTime after a sign of that, a standing queue must exceed a further
	// allowance of 4 times the baseline, up to maxStandingAllowance. See journal/scale.md.
	maxStandingAllowance = 16 * time.Millisecond
	allowanceTime        = 5 * time.Second
	// overdueDelay is the age above the baseline at which an uncommitted entry shows a stall.
	overdueDelay = 30 * time.Millisecond
	// stallDelay is the age of an unacknowledged entry at which its replica counts as slow, whatever its disk reports.
	stallDelay = 200 * time.Millisecond
	// ledgerRetention is how long a committed entry stays in the ledger.
	ledgerRetention = time.Second
)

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
	// AppendMembers appends the group's replicas to members.
	AppendMembers(members []Member) []Member
	// PrefetchItems announces up to cpucache.BatchSize items, some possibly canceled, that Admit is about to receive.
	PrefetchItems(items []*Item)
	// Admit receives an item. It reports whether the item joins the group's next entry.
	Admit(item *Item) bool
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

	inShare fifo
	elastic [bandCount]fairQueue // Of OverShare and Bulk.
	uploads fairQueue

	cumulative     [bandCount]int // Includes what is admitted and not yet proposed.
	ledger         []ledgerEntry  // The first one is a base, and is committed.
	committedCount int            // Of ledger.
	baseline       time.Duration  // Of the commit delay.
	commitDelay    time.Duration  // Of the last committed entry.
	queueSince     time.Duration  // Since when each commit has been delayed; 0 if the last was not.
	allowanceUntil time.Duration

	// Valid during Dispatch.
	members []Member
	blocked bool
	hasRoom bool
}

// RecordProposal states that the entry at index holds all that the group has admitted so far.
func (g *Group) RecordProposal(now time.Duration, index uint64) {
	g.ledger = append(g.ledger, ledgerEntry{index: index, proposedAt: now, cumulative: g.cumulative})
}

// RecordCommit states that the entries up to index are committed.
func (g *Group) RecordCommit(now time.Duration, index uint64) {
	threshold := g.baseline*3/2 + standingDelay
	if now < g.allowanceUntil {
		threshold += min(4*g.baseline, maxStandingAllowance)
	}
	for g.committedCount < len(g.ledger) && g.ledger[g.committedCount].index <= index {
		if g.commitDelay = now - g.ledger[g.committedCount].proposedAt; g.commitDelay < threshold {
			g.queueSince = 0
		} else if g.queueSince == 0 {
			g.queueSince = now
		}
		g.committedCount++
	}
}

// RecordProgress states that the durable index of the replica behind window has risen from previousIndex.
func (g *Group) RecordProgress(now time.Duration, window *Window, previousIndex, durableIndex uint64) {
	if position := g.findInLedger(durableIndex); position > 0 && g.ledger[position].index > previousIndex {
		window.recordDelay(now, g.ledger[position].proposedAt)
	}
}

// findInLedger returns the position of the last entry at or below index, or 0.
func (g *Group) findInLedger(index uint64) int {
	return max(0, sort.Search(len(g.ledger), func(position int) bool { return g.ledger[position].index > index })-1)
}

func (g *Group) pushInShare(item *Item) {
	g.inShare.push(item, InShare)
	g.scheduler.pointBytes += item.Cost
}

func (g *Group) countUncommitted(band Band) int {
	return g.cumulative[band] - g.ledger[g.committedCount-1].cumulative[band]
}

func (g *Group) countUncommittedPointBytes() int {
	return g.countUncommitted(InShare) + g.inShare.queuedBytes
}

// isDelayed reports whether the oldest uncommitted entry is overdue.
func (g *Group) isDelayed(now time.Duration) bool {
	return g.committedCount < len(g.ledger) && now-g.ledger[g.committedCount].proposedAt > 2*g.baseline+overdueDelay
}

func (g *Group) hasStandingQueue(now time.Duration) bool {
	return g.queueSince > 0 && now-g.queueSince > standingInterval && g.committedCount < len(g.ledger)
}

// isCongested reports whether further point writes would add to a queue.
func (g *Group) isCongested(now time.Duration) bool {
	return g.isDelayed(now) || g.hasStandingQueue(now) || g.scheduler.pointBytes > min(g.scheduler.pointLimit, maxInShareBytes)
}

// refreshMembers adds what the group has outstanding to its replicas' windows.
func (g *Group) refreshMembers(now time.Duration) {
	for position := range g.members {
		member := &g.members[position]
		if member.State != Current {
			continue
		}
		durable := g.findInLedger(member.DurableIndex)
		if durable+1 < len(g.ledger) && now-g.ledger[durable+1].proposedAt > stallDelay+2*member.Window.baseline && durable+1 < g.committedCount {
			member.State = Unreachable
			continue
		}
		for band, cumulative := range g.cumulative {
			member.Window.outstanding[band] += cumulative - g.ledger[durable].cumulative[band]
		}
	}
}

// checkRoom reports whether an elastic item of class may be proposed. It needs room on a majority,
// and on every healthy replica, since a group elsewhere may depend on that disk. A replica that is
// behind holds the group at the floor, so that it can catch up.
func (g *Group) checkRoom(class elasticClass) bool {
	// The floor drains the tenants that a stall has backlogged, so like in-share work it does not wait for the slowest replica.
	if class == overSharePoint && g.hasMajority(func(w *Window) bool { return w.outstanding[OverShare] < g.scheduler.getOverShareFloor(w) }) {
		return true
	}
	atFloor := slices.ContainsFunc(g.members, func(member Member) bool {
		return member.State == Behind && (class != overSharePoint || !member.Window.Slow)
	})
	hasRoom := func(w *Window) bool { return w.hasRoom(class, atFloor, g.scheduler.getOverShareFloor(w)) }
	allHaveRoom := true
	for _, member := range g.members { // Every window is asked, because each records that it was the limit.
		if member.State == Current && !hasRoom(member.Window) && !member.Window.Slow {
			allHaveRoom = false
		}
	}
	return allHaveRoom && g.hasMajority(hasRoom)
}

// hasMajority reports whether a majority of the voters is current and has a window that satisfies condition.
func (g *Group) hasMajority(condition func(*Window) bool) bool {
	margin := 0
	for _, member := range g.members {
		switch {
		case !member.IsVoter:
		case member.State == Current && condition(member.Window):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

func (g *Group) admit(item *Item) {
	// The cost is counted first, because Admit can propose the entry that holds the item.
	band, cost := item.band, item.Cost
	g.cumulative[band] += cost
	if !g.source.Admit(item) {
		g.cumulative[band] -= cost
		return
	}
	if band == InShare {
		g.scheduler.admittedInShareBytes += cost
	}
	for _, member := range g.members {
		if member.State == Current {
			member.Window.recordAdmission(band, cost)
		}
	}
}

// tick prunes the ledger, updates the baseline, and serves the guaranteed rate of backlogged tenants.
// It returns the group's backlogged weight.
func (g *Group) tick(now, period time.Duration) (weight float64) {
	for g.committedCount > 1 && now-g.ledger[1].proposedAt > ledgerRetention {
		g.ledger = g.ledger[1:]
		g.committedCount--
	}
	var baselines []time.Duration
	g.members = g.source.AppendMembers(g.members[:0])
	for _, member := range g.members {
		if !member.IsVoter {
			continue
		}
		if g.committedCount > 1 { // commitDelay is recent.
			member.Window.adoptDelayStep(now, g.commitDelay)
		}
		baselines = append(baselines, member.Window.baseline)
		if member.State != Current || member.Window.Slow || g.scheduler.hasBacklog && member.Window.sizeBytes == minWindowBytes {
			g.allowanceUntil = now + allowanceTime
		}
	}
	// A delay that rises at the usual load comes from the path.
	if g.queueSince > 0 && now-g.queueSince > standingInterval/2 && g.scheduler.isLoadUsual {
		g.allowanceUntil = now + allowanceTime
	}
	if slices.Sort(baselines); len(baselines) > 0 {
		g.updateBaseline(now, baselines[len(baselines)/2])
	}
	for _, backlogged := range g.elastic[OverShare].flows {
		tenant := backlogged.tenant
		weight += tenant.weight
		// The fair queue usually gives it more. Only the shortfall passes the window.
		shortfall := int((tenant.guaranteedRate - tenant.drainRate.Get(now)) * period.Seconds())
		for shortfall > 0 && !backlogged.isEmpty() && !g.isCongested(now) {
			shortfall -= backlogged.peek().Cost
			g.pushInShare(backlogged.pop())
		}
	}
	for _, backlogged := range g.elastic[Bulk].flows {
		weight += backlogged.tenant.weight
	}
	return weight
}

// updateBaseline follows the windows' baselines, which also rise with an in-share queue that grows slowly. Under in-share load,
// it accepts a rise only once throttling has failed to cure it. Such a queue would otherwise never count as standing.
func (g *Group) updateBaseline(now, majorityBaseline time.Duration) {
	s := g.scheduler
	isLightlyLoaded := s.usualPointRate*majorityBaseline.Seconds() < minOverShareBytes
	if g.baseline == 0 || majorityBaseline < g.baseline || isLightlyLoaded || now-s.backlogSince > baselinePeriod {
		g.baseline = majorityBaseline
	}
}

// GetLag returns the age of the oldest entry above durableIndex, or 0 if there is none.
func (g *Group) GetLag(now time.Duration, durableIndex uint64) time.Duration {
	if next := g.findInLedger(durableIndex) + 1; next < len(g.ledger) {
		return now - g.ledger[next].proposedAt
	}
	return 0
}
