package admission

import (
	"slices"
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
	index        uint64
	proposedAt   time.Duration
	cumulative   [bandCount]int
	inShareBytes int // Of this entry, in any band.
}

// Group is the admission state of a group for one leader term.
//
// It keeps no balance that needs a matching return. What is outstanding is the cumulative
// cost at the last index minus that at an index that replicas have flushed, so dropping the Group strands nothing.
type Group struct {
	scheduler *Scheduler
	source    Source

	queues           [queueKindCount]tenantQueue
	isCandidate      [queueKindCount]bool // The group is in Scheduler.candidates.
	limitedTenants   tenantQueue          // Over their limit_rate or their Throttle, by the time at which they no longer are.
	queuedChunkBytes int
	interruptedTime  time.Duration // The total time for which it was blocked or lagged by maxLagTime, or its node ran no round.
	outageTime       time.Duration // The total time for which it was blocked, or its entries waited without any commit.
	lastCommitAt     time.Duration
	lastCommitDelay  time.Duration

	cumulative     [bandCount]int // Includes what is admitted and not yet proposed.
	inShareBytes   int            // Of the next entry.
	ledger         []ledgerEntry  // The first one is a base, and is committed.
	flushedCount   int            // The entries of ledger that are durable on a majority. Invariant: committedCount <= flushedCount.
	committedCount int            // Those that the leader has also applied.

	// As of the last Scheduler.StartRound.
	members            []Member
	path               *path
	isBlocked          bool
	needsSlowDisk      bool    // Every majority has a slow disk.
	starvesBackground  bool    // A reachable member has Window.IsBackgroundStarved.
	stallsCatchUp      bool    // Likewise for Window.IsCatchUpStalled.
	isStalled          bool    // Its oldest uncommitted entry has reached stallTime.
	holdsSteadyTenants bool    // The path is not noisy, or that entry has reached path.getMaxSteadyLag.
	throttleRate       float64 // The lowest Window.ThrottleRate of the reachable members, or 0.
	// The highest lag of a replica that is neither slow nor stalled: beyond the commits, and also beyond twice its baseline.
	memberLag, unusualMemberLag time.Duration
}

// RecordAdmission states that a dequeued item has joined the group's next entry.
func (g *Group) RecordAdmission(item *Item) {
	g.cumulative[item.band] += item.Cost
	if item.isInShare || item.band == InShare {
		g.inShareBytes += item.Cost
	}
	if item.grantBand != InShare {
		g.chargeGrants(item.grantBand, item.Cost)
	}
	if item.band == Bulk {
		g.path.bulkBandRate.Add(g.scheduler.now, item.Cost)
	}
	switch {
	case item.band == InShare && item.isSteady:
		g.path.inShare.steadyBytes += float64(item.Cost)
	case item.band == InShare:
		g.path.inShare.tokens -= float64(item.Cost)
	default:
		g.path.windowRate.Add(g.scheduler.now, item.Cost)
		g.path.windows[item.band].recordAdmission(g.scheduler, item.Cost)
	}
}

// RecordProposal states that the entry at index holds all that the group has admitted so far.
func (g *Group) RecordProposal(now time.Duration, index uint64) {
	g.ledger = append(g.ledger, ledgerEntry{index: index, proposedAt: now, cumulative: g.cumulative, inShareBytes: g.inShareBytes})
	g.inShareBytes = 0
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

// releaseCredit refills the windows by the entries up to index, which a majority has flushed, and samples their delay.
func (g *Group) releaseCredit(now time.Duration, index uint64) {
	for ; g.flushedCount < len(g.ledger) && g.ledger[g.flushedCount].index <= index; g.flushedCount++ {
		if entry := &g.ledger[g.flushedCount]; g.path != nil {
			gap, minGap := now-max(g.lastCommitAt, entry.proposedAt), g.scheduler.getTime(minInterruptionTime)
			if gap > minGap+g.path.baseline {
				g.outageTime += gap
			}
			// The flushes of a queue are up to its delay apart. Omitting those gaps would multiply the rate that feeds it.
			if gap > minGap+max(g.path.baseline, g.lastCommitDelay) {
				g.path.inShare.endOutage(now)
			}
			g.lastCommitDelay = now - entry.proposedAt
			g.path.recordCommit(g.scheduler, now, entry)
		}
		g.lastCommitAt = now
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
	flushedCount := g.flushedCount
	if g.releaseCredit(now, g.findMajorityIndex()); window.Slow && g.flushedCount > flushedCount {
		g.detectSecondSlowReplica(now)
	}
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

// readSource brings the group's state up to date, and adds what it has outstanding to its path.
func (g *Group) readSource(elapsed time.Duration) {
	s := g.scheduler
	g.isBlocked, g.members = g.source.IsBlocked(), g.source.AppendMembers(g.members[:0])
	if g.path == nil || !g.path.hasMembers(g.members) {
		g.path = s.getPath(g.members)
	}
	g.path.groupCount++
	g.path.hasQueuedChunks = g.path.hasQueuedChunks || len(g.queues[chunkQueue]) > 0
	flushed := g.flushedCount - 1
	commitLag := g.getAgeAfter(s.now, flushed)
	if g.isStalled = g.getAgeAfter(s.now, g.committedCount-1) > s.getTime(stallTime)+g.path.baseline; !g.isStalled {
		g.path.commitLag = max(g.path.commitLag, commitLag)
		for band := OverShare; band < bandCount; band++ {
			g.path.windows[band].addOutstanding(g.cumulative[band] - g.ledger[flushed].cumulative[band])
		}
		g.path.unappliedBytes += g.countLaggingBytes(g.committedCount - 1)
	}
	if g.isBlocked || g.isStalled || commitLag > s.getTime(maxLagTime) || elapsed > s.getTime(stallTime) {
		g.interruptedTime += elapsed
	}
	if g.isBlocked {
		g.outageTime += elapsed
	}
	g.readMembers(commitLag)
	g.readThrottleRate()
}

func (g *Group) readMembers(commitLag time.Duration) {
	s, slowMargin := g.scheduler, 0
	g.memberLag, g.unusualMemberLag, g.starvesBackground, g.stallsCatchUp = 0, 0, false, false
	for index, member := range g.members {
		g.starvesBackground = g.starvesBackground || member.Window.IsBackgroundStarved && member.State != Unreachable
		g.stallsCatchUp = g.stallsCatchUp || member.Window.IsCatchUpStalled && member.State != Unreachable
		if member.IsVoter && member.Window.Slow {
			slowMargin++
		} else if member.IsVoter {
			slowMargin--
		}
		switch {
		case member.Window.Slow && (index > 0 || member.State != Behind): // The leader's own backlog would block the group.
		case member.State == Behind:
			g.path.isCatchingUp = true
		case member.State == Current && member.DurableIndex < g.ledger[g.flushedCount-1].index:
			// No probe drains this replica's queue, so its baseline may include it.
			baseline := min(member.Window.baseline, g.path.baseline+s.getTime(maxLagTime)/2)
			age := g.GetLag(s.now, member.DurableIndex)
			if lag := age - max(baseline, commitLag); lag < s.getTime(stallTime) {
				g.memberLag = max(g.memberLag, lag)
				g.unusualMemberLag = max(g.unusualMemberLag, age-max(2*member.Window.baseline, commitLag))
				member.Window.laggingBytes += g.countLaggingBytes(g.findInLedger(member.DurableIndex))
			}
		}
	}
	g.needsSlowDisk = slowMargin >= 0
	for _, member := range g.members {
		g.path.inShare.hasOverloadedDisk = g.path.inShare.hasOverloadedDisk || member.Window.Grant.IsOverloaded && g.isLimitedByGrant(member, OverShare)
	}
}

// countLaggingBytes returns the over-share and bulk cost after position in the ledger that a majority has flushed.
func (g *Group) countLaggingBytes(position int) int {
	from, to := &g.ledger[position].cumulative, &g.ledger[g.flushedCount-1].cumulative
	return to[OverShare] - from[OverShare] + to[Bulk] - from[Bulk]
}

// isGivingWay reports whether the condition of the replicas, not the capacity, limits floods.
func (g *Group) isGivingWay() bool {
	return g.needsSlowDisk || g.starvesBackground || g.stallsCatchUp || g.isThrottled() || g.path != nil && g.path.isCatchingUp
}

// canServe reports whether the first tenant of the queue of kind, if there is one, may be served now.
func (g *Group) canServe(kind queueKind) bool {
	queue := g.queues[kind]
	switch {
	case len(queue) == 0 || g.isBlocked || kind == promotionQueue && queue[0].tag > g.scheduler.promotionTime:
		return false
	case g.scheduler.policy == None || kind >= firstUploadQueue:
		return true
	case kind == steadyQueue:
		return !g.holdsSteadyTenants && queue[0].tag <= float64(g.scheduler.now)
	case queue[0].tenant.mayUseInShareBand(kind):
		return true
	default:
		return g.getGrantTime(kind) <= g.scheduler.now && (g.hasWindowRoom(kind, kind.getBand()) || g.canDisplaceChunks(kind))
	}
}

// canDisplaceChunks reports whether the bulk window may take a point append that is no flood, ahead of the chunks.
// Imports keep the delay near the limit of the over-share window, which therefore cannot grow when a burst starts.
func (g *Group) canDisplaceChunks(kind queueKind) bool {
	isEligible := kind == inShareQueue || kind != chunkQueue && !g.scheduler.hasLastingBacklog()
	return isEligible && g.path.hasQueuedChunks && g.hasWindowRoom(kind, Bulk) &&
		g.path.displacedRate.Get(g.scheduler.now) < maxDisplacedFraction*g.path.bulkBandRate.Get(g.scheduler.now)
}

// chooseWindow returns the band whose window takes the next point append of the queue of kind, which canServe.
func (g *Group) chooseWindow(kind queueKind) Band {
	if !g.hasWindowRoom(kind, OverShare) && g.canDisplaceChunks(kind) {
		return Bulk
	}
	return OverShare
}

// hasWindowRoom reports whether the window of band may take an item from the queue of kind.
func (g *Group) hasWindowRoom(kind queueKind, band Band) bool {
	w := &g.path.windows[band]
	return !g.isStalled && g.scheduler.now >= w.pacedUntil && float64(w.outstandingBytes) < g.getWindowBytes(kind, band)
}

// getWindowBytes returns the part of the window of band that the queue of kind may use now.
func (g *Group) getWindowBytes(kind queueKind, band Band) float64 {
	isFlood := kind == pointQueue && g.scheduler.hasLastingBacklog()
	switch w := &g.path.windows[band]; {
	case g.scheduler.now < g.path.probeEnd:
		return g.getProbeWindowBytes(kind)
	case kind >= pointQueue && (g.hasLateMember(kind) || g.path.lacksDiskCredit): // The next commit may depend on that replica.
		return 0
	case kind != chunkQueue && !isFlood: // Only floods and imports give way.
		return w.sizeBytes
	case kind == chunkQueue && (g.stallsCatchUp || g.isThrottled()) && !g.hasUrgentChunk(), isFlood && g.stallsCatchUp:
		return 0 // One item in flight can be all that the disk has left. The probes still admit a few.
	case g.needsSlowDisk: // A probe cannot tell the queue of a shared device from a long path.
		return minWindowBytes / float64(g.scheduler.shardCount)
	case g.starvesBackground: // The least windows of a narrow disk's leaders add up to all of its spare bandwidth.
		return min(minWindowBytes/float64(g.scheduler.shardCount), w.minBytes)
	case g.path.isCatchingUp:
		return w.minBytes
	default:
		return w.sizeBytes
	}
}

// hasUrgentChunk reports whether the next chunk of any tenant has Item.IsUrgent.
func (g *Group) hasUrgentChunk() bool {
	return slices.ContainsFunc(g.queues[chunkQueue], func(entry *queueEntry) bool { return entry.tenant.chunks.GetFirst().IsUrgent })
}

// hasLateMember reports whether the queue of kind waits for a replica. Without floods, imports wait first and a new
// backlog last, so that the lag which imports cause does not hold a burst back.
func (g *Group) hasLateMember(kind queueKind) bool {
	switch s := g.scheduler; {
	case s.hasLastingBacklog():
		return g.memberLag > s.getTime(maxLagTime)
	case kind == chunkQueue:
		return g.memberLag > s.getTime(maxLagTime) || g.unusualMemberLag > s.getTime(maxBulkDelay)
	default:
		return g.memberLag > 2*s.getTime(maxLagTime)
	}
}

// getProbeWindowBytes is getWindowBytes during a probe. On a slow disk, one item of each leader is a queue that would
// become the baseline and excuse late commits. Floods and imports then only supply the samples of an idle path.
func (g *Group) getProbeWindowBytes(kind queueKind) float64 {
	isBackground := kind == chunkQueue || kind != inShareQueue && g.scheduler.hasLastingBacklog()
	if isBackground && (g.path.commitLag > 0 && g.path.isSlow(g.scheduler.timing) || !g.path.hasProbeTurn(g.scheduler)) {
		return 0
	}
	return minWindowBytes * g.path.siblings.getFraction(kind.getBand())
}

// getReleaseTime returns the time until which pacing holds the first tenant of the queue of kind.
func (g *Group) getReleaseTime(kind queueKind) time.Duration {
	if kind == steadyQueue {
		return time.Duration(g.queues[kind][0].tag)
	}
	if kind == inShareQueue {
		return g.path.inShare.getRefillTime(g.queues[kind][0].tenant.points.GetFirst().Cost)
	}
	return max(g.path.windows[kind.getBand()].pacedUntil, g.getGrantTime(kind))
}

// schedule puts entry in the queue of kind with tag.
func (g *Group) schedule(kind queueKind, entry *queueEntry, tag float64) {
	if entry.moveTo(&g.queues[kind], tag) {
		g.scheduler.addCandidate(kind, g)
	}
}
