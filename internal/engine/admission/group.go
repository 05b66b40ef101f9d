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
	index      uint64
	proposedAt time.Duration
	cumulative [bandCount]int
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
	limitedTenants   tenantQueue          // Over their limit_rate, by the time at which they no longer are.
	queuedChunkBytes int
	guaranteedRate   float64 // Of its tenants.

	// As of the last Scheduler.Tick, on the disk that has least. A level is a cost per second and unit of weight.
	peakRate        float64 // What all leaders have written.
	fairLevel       float64 // What the elastic rate gives a tenant that waits, or unlimitedRate if none does.
	isLateAtFloor   bool    // Flushes have just been late without elastic work.
	isMostlyInShare bool    // In-share work exceeds the elastic rate, so lowering that rate may not end late commits.
	isNoisy         bool    // Flushes miss the latency target without elastic work.
	isSuppressed    bool    // Late commits keep the elastic rate far below peakRate.
	peakLevel       float64 // peakRate for the weights that wait, or unlimitedRate. Late commits do not lower it.

	cumulative     [bandCount]int // Includes what is admitted and not yet proposed.
	ledger         []ledgerEntry  // The first one is a base, and is committed.
	flushedCount   int            // The entries of ledger that are durable on a majority. Invariant: committedCount <= flushedCount.
	committedCount int            // Those that the leader has also applied.

	// lateTime is the total time in which an entry has been older than the baseline explains, and appends have arrived.
	lateTime  time.Duration
	lastDelay time.Duration // Of the last entry that a majority has flushed.

	// As of the last Scheduler.readGroups.
	members       []Member
	isBlocked     bool
	isStalled     bool          // Its oldest uncommitted entry has reached stallTime.
	needsSlowDisk bool          // No majority is both reachable and not slow.
	commitLag     time.Duration // The age of its oldest unflushed entry.
	isLate        bool          // Its oldest unflushed entry is older than the baseline explains.
	hasLongQueue  bool          // hasQueue, by more than elastic work keeps.
	hasQueue      bool          // Entries are outstanding, and lastDelay shows a queue.
	hasLateMember bool          // A replica that is neither slow nor stalled is maxLagTime behind the commits.
}

// RecordAdmission states that a dequeued item has joined the group's next entry.
func (g *Group) RecordAdmission(item *Item) {
	s := g.scheduler
	g.cumulative[item.band] += item.Cost
	if item.band == InShare {
		s.inShare.tokens -= float64(item.Cost)
	}
	for _, member := range g.members {
		l := &member.Window.lanes[item.band]
		if member.State != Unreachable {
			l.admittedBytes += item.Cost
		}
		if item.band != InShare && g.isLimitedBy(member) {
			l.bucket.spent += float64(item.Cost)
			l.outstandingBytes += item.Cost
		}
	}
}

// isLimitedBy is false for a disk that is slow or does not answer, so that none can stop the others.
func (g *Group) isLimitedBy(member Member) bool {
	return member.State != Unreachable && (!member.Window.Slow || g.needsSlowDisk)
}

// RecordProposal states that the entry at index holds all that the group has admitted so far.
func (g *Group) RecordProposal(now time.Duration, index uint64) {
	g.ledger = append(g.ledger, ledgerEntry{index: index, proposedAt: now, cumulative: g.cumulative})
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
		entry := &g.ledger[g.flushedCount]
		previous := &g.ledger[g.flushedCount-1]
		g.lastDelay, g.commitLag, g.isLate = now-entry.proposedAt, 0, false
		g.scheduler.committedBytes += entry.cumulative[InShare] - previous.cumulative[InShare] + entry.cumulative[OverShare] - previous.cumulative[OverShare]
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
	isMeasured := false
	for index := range g.members {
		if member := &g.members[index]; member.Window == window {
			member.DurableIndex, isMeasured = durableIndex, member.State == Current && g.isLimitedBy(*member)
		}
	}
	for position := g.findInLedger(previousIndex) + 1; position < len(g.ledger) && g.ledger[position].index <= durableIndex; position++ {
		delay := max(now-g.ledger[position].proposedAt, 1)
		window.totalDelay, window.delayCount = window.totalDelay+delay, window.delayCount+1
		// A disk that the commit has not waited for counts too, or throttled volumes would stall in turn until two overlap.
		if position < g.flushedCount {
			delay = min(delay, max(g.lastDelay, window.capacity.getHedgedDelay(g.scheduler.timing)))
		}
		if isMeasured {
			window.recordFlush(g.scheduler.timing, now, delay)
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

// readSource brings the group's state up to date, and adds what it has outstanding to its members' windows.
func (g *Group) readSource(now time.Duration) {
	s := g.scheduler
	g.isBlocked, g.members = g.source.IsBlocked(), g.source.AppendMembers(g.members[:0])
	queueDelays := make([]time.Duration, 0, 8)
	var isCatchingUp, starvesCatchUp bool
	fastMargin := 0
	for index, member := range g.members {
		w := member.Window
		if !w.isListed {
			s.windows, w.isListed = append(s.windows, w), true
		}
		queueDelays = append(queueDelays, w.capacity.getQueueDelay(s.timing))
		starvesCatchUp = starvesCatchUp || w.IsCatchUpStarved && member.State != Unreachable
		isCatchingUp = isCatchingUp || member.State == Behind && (!w.Slow || index == 0) // The leader's own backlog would block the group.
		if member.IsVoter && !w.Slow && member.State != Unreachable {
			fastMargin++
		} else if member.IsVoter {
			fastMargin--
		}
	}
	slices.Sort(queueDelays)
	queueDelay := queueDelays[len(queueDelays)/2]
	g.needsSlowDisk, g.hasQueue = fastMargin <= 0, g.flushedCount < len(g.ledger) && g.lastDelay > queueDelay
	g.hasLongQueue = g.hasQueue && g.lastDelay > queueDelay+s.getTime(shortDelay)
	if g.isStalled = g.getAgeAfter(now, g.committedCount-1) > s.getTime(stallTime)+queueDelay; !g.isStalled {
		s.unappliedBytes += g.countLaggingBytes(g.committedCount - 1)
	}
	g.commitLag = g.getAgeAfter(now, g.flushedCount-1)
	g.hasLateMember, g.isLate = false, g.commitLag > queueDelay-s.getTime(shortDelay)
	for _, member := range g.members {
		w := member.Window
		w.isCatchingUp, w.starvesCatchUp = w.isCatchingUp || isCatchingUp, w.starvesCatchUp || starvesCatchUp
		w.needsSlowDisk = w.needsSlowDisk || g.needsSlowDisk && w.Slow && member.State != Unreachable
		if !g.isStalled && g.isLimitedBy(member) {
			g.readProgress(now, member)
		}
	}
}

func (g *Group) readProgress(now time.Duration, member Member) {
	s, w, flushed := g.scheduler, member.Window, &g.ledger[g.flushedCount-1]
	position := max(g.findInLedger(member.DurableIndex), g.flushedCount-1)
	w.commitLag = max(w.commitLag, g.getAgeAfter(now, position))
	for band := OverShare; band < bandCount; band++ {
		w.lanes[band].outstandingBytes += g.cumulative[band] - g.ledger[position].cumulative[band]
	}
	if member.State == Current && member.DurableIndex < flushed.index && !w.Slow {
		if lag := g.GetLag(now, member.DurableIndex) - max(g.commitLag, g.lastDelay); lag < s.getTime(stallTime) {
			g.hasLateMember = g.hasLateMember || lag > s.getTime(maxLagTime)
			w.laggingBytes += g.countLaggingBytes(g.findInLedger(member.DurableIndex))
		}
	}
}

// countLaggingBytes returns the elastic cost after position in the ledger that a majority has flushed.
func (g *Group) countLaggingBytes(position int) int {
	from, to := &g.ledger[position].cumulative, &g.ledger[g.flushedCount-1].cumulative
	return to[OverShare] - from[OverShare] + to[Bulk] - from[Bulk]
}

// observeBacklogs adds the backlogs of the group's tenants to its disks.
func (g *Group) observeBacklogs(now time.Duration) {
	for _, entry := range slices.Clone(g.queues[inShareQueue]) {
		if entry.tenant.IsBacklogged() { // It would keep its position behind all steady writers.
			entry.tenant.schedulePoints()
		}
	}
	backlogBytes, steadyBytes := 0, 0
	for _, entry := range g.queues[pointQueue] {
		entry.tenant.observeBacklog(now)
		if backlogBytes += entry.tenant.points.SizeBytes; entry.tenant.KeepsWindow() {
			steadyBytes += entry.tenant.points.SizeBytes
		}
	}
	for _, member := range g.members {
		member.Window.backlogBytes += backlogBytes
		member.Window.steadyBacklogBytes += steadyBytes
	}
}

// addWaitingWeights adds the weights of the tenants that wait now to the demands on the group's disks.
func (g *Group) addWaitingWeights() {
	if g.isBlocked || g.isStalled {
		return
	}
	for _, kind := range []queueKind{inShareQueue, pointQueue, chunkQueue} {
		weight := 0.0
		for _, entry := range g.queues[kind] {
			weight += entry.tenant.weight
		}
		for _, member := range g.members {
			member.Window.lanes[kind.getBand()].waitingWeight += weight
		}
	}
}

func (g *Group) updateLevels(now time.Duration) {
	g.peakRate, g.fairLevel, g.peakLevel = unlimitedRate, unlimitedRate, unlimitedRate
	g.isSuppressed, g.isLateAtFloor, g.isMostlyInShare, g.isNoisy = false, false, false, false
	for _, member := range g.members {
		if w := member.Window; g.isLimitedBy(member) {
			g.isLateAtFloor = g.isLateAtFloor || now-w.capacity.lateAtFloorAt < usageTimeConstant
			g.isSuppressed = g.isSuppressed || w.isSuppressed(g.scheduler.timing, now)
			g.isMostlyInShare = g.isMostlyInShare || w.getUsage().inShareRate > w.getElasticRate()
			g.isNoisy = g.isNoisy || max(w.capacity.noiseDelay, w.capacity.otherNoiseDelay) > g.scheduler.latencyTarget
			weight, peakRate := w.getPointWeight(), w.peakRate.get(now)
			level := w.getElasticRate() / max(weight, 1)
			g.peakRate = min(g.peakRate, peakRate)
			if weight > 0 {
				g.fairLevel, g.peakLevel = min(g.fairLevel, level), min(g.peakLevel, max(peakRate, initialCapacity)/weight)
			}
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
	default:
		return !g.isStalled && (kind <= promotionQueue && g.hasInShareRoom(kind) || g.hasElasticRoom(kind.getBand()))
	}
}

// hasInShareRoom reports whether the in-share band may take the first append of inShareQueue or promotionQueue.
// The guaranteed rates may exceed the disks, so backlogged tenants give way to a queue.
func (g *Group) hasInShareRoom(kind queueKind) bool {
	t := g.queues[kind][0].tenant
	isGivingWay := kind == promotionQueue && g.hasLongQueue && t.shareRate == t.guaranteedRate
	return g.scheduler.inShare.tokens >= g.getRequiredTokens(kind) && !isGivingWay
}

// getRequiredTokens makes backlogged tenants leave tokens to the next arrivals.
func (g *Group) getRequiredTokens(kind queueKind) float64 {
	tokens := float64(g.queues[kind][0].tenant.points.GetFirst().Cost)
	if kind == promotionQueue {
		tokens += g.scheduler.inShare.burstBytes / 2
	}
	return tokens
}

func (g *Group) hasElasticRoom(band Band) bool {
	s := g.scheduler
	for _, member := range g.members {
		if w := member.Window; g.isLimitedBy(member) && (w.getReleaseTime(s.timing, band) > s.now || !w.hasCredit(s.timing, band)) {
			return false
		}
	}
	return !g.hasLateMember && s.unappliedBytes < diskCreditBytes // The next commit may depend on a late replica.
}

// getReleaseTime returns the time until which pacing holds the first tenant of the queue of kind.
func (g *Group) getReleaseTime(kind queueKind) (releaseTime time.Duration) {
	s := g.scheduler
	if kind <= promotionQueue {
		releaseTime = s.inShare.getRefillTime(s.now, g.getRequiredTokens(kind))
		if kind == promotionQueue {
			releaseTime = max(releaseTime, s.now+convertToDuration(g.queues[kind][0].tag-s.promotionTime))
		}
		return releaseTime
	}
	for _, member := range g.members {
		if g.isLimitedBy(member) {
			releaseTime = max(releaseTime, member.Window.getReleaseTime(s.timing, kind.getBand()))
		}
	}
	return releaseTime
}

// schedule puts entry in the queue of kind with tag.
func (g *Group) schedule(kind queueKind, entry *queueEntry, tag float64) {
	if entry.moveTo(&g.queues[kind], tag) {
		g.scheduler.addCandidate(kind, g)
	}
}
