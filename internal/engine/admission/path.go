package admission

import (
	"math"
	"slices"
	"time"
)

// path controls the load that this node's leaders put on one set of replicas. It follows the delay until a majority
// has flushed an entry, which is what tenants see, and which depends on no single replica. This package calls that a commit.
type path struct {
	PathDelay
	replicas []*Window

	inShare  inSharePacer
	noise    pathNoise
	windows  [bandCount]window // Of OverShare and Bulk.
	floor    windowFloor
	siblings siblingPaths
	uses     [bandCount]windowUse // As of the last ExchangeWindowUse.
	// bulkBandRate is the cost that the bulk window admits, and displacedRate that of the point appends in it.
	bulkBandRate, displacedRate Rate
	windowRate                  Rate // The cost that both windows admit.
	// steadyRate is the cost per second that the in-share band has been committing since before any current backlog.
	steadyRate float64
	// longestPause is the longest time between two of the scheduler's rounds in this round trip.
	longestPause time.Duration
	// Since the last probe: the delays of all commits, and the calls of resizeWindows.
	periodDelays delaySamples
	resizeCount  int

	// As of the last Scheduler.StartRound.
	groupCount int
	commitLag  time.Duration // The age of the oldest uncommitted entry of the groups that are not stalled.
	// isCatchingUp covers all groups, since those that have caught up would take the capacity that the others leave.
	isCatchingUp    bool
	hasQueuedChunks bool
	isNoisy         bool // See pathNoise.
	unappliedBytes  int  // Over-share and bulk cost that a majority has flushed, and the leader has not applied.
	lacksDiskCredit bool // unappliedBytes or a replica's laggingBytes has reached diskCreditBytes.
}

// Window is what a node knows of one replica's disk.
type Window struct {
	PathDelay
	// NodeID identifies the disk among the schedulers of a node, each of which has its own Window for it.
	NodeID uint32
	// Slow is set while the disk's fsync service time is far above normal.
	Slow bool
	// IsBackgroundStarved is set while the node's reads for a catch-up, or its work that frees disk space, are behind.
	IsBackgroundStarved bool
	// IsCatchUpStalled is set while a catch-up from the node's disk gains too little on the logs.
	IsCatchUpStalled bool
	// ThrottleRate is the rate of the node's Throttle, or 0.
	ThrottleRate float64
	// Grant is this node's part of the disk.
	Grant Grant

	pacers    [bandCount]grantPacer // Of OverShare and Bulk.
	sizeBytes int                   // Of the last path that has used the disk.
	// laggingBytes is the over-share and bulk cost that a majority has flushed and this disk has not, as of the last
	// Scheduler.StartRound. It is 0 for a disk that is slow, stalled or catching up, so that none can stop the others.
	laggingBytes int
}

// NewWindow returns the window of an idle disk.
func NewWindow() *Window { return &Window{} }

// GetSize returns the larger of the over-share and bulk windows, in bytes of cost.
func (w *Window) GetSize() int { return w.sizeBytes }

// getPath returns the path to members, which it creates at the first call.
func (s *Scheduler) getPath(members []Member) *path {
	if index := slices.IndexFunc(s.paths, func(p *path) bool { return p.hasMembers(members) }); index >= 0 {
		return s.paths[index]
	}
	idle := window{sizeBytes: initialWindowBytes / float64(s.shardCount), minBytes: minWindowBytes, maxBytes: maxWindowBytes}
	p := &path{windows: [bandCount]window{OverShare: idle, Bulk: idle}, floor: windowFloor{fraction: 1}}
	for _, member := range members {
		p.replicas = append(p.replicas, member.Window)
	}
	s.paths = append(s.paths, p)
	return p
}

func (p *path) hasMembers(members []Member) bool {
	for _, member := range members {
		if !slices.Contains(p.replicas, member.Window) {
			return false
		}
	}
	return len(members) == len(p.replicas)
}

// startRound starts the probes that are due, and refills the in-share band.
func (p *path) startRound(s *Scheduler, elapsed time.Duration) {
	p.longestPause = max(p.longestPause, elapsed)
	probeStart := s.now - s.GetProbeClock(s.now)%s.getTime(probePeriod)
	if probeStart > p.probeStart {
		p.inShare.startProbe(s.timing, &p.PathDelay, p.commitLag)
	}
	p.startProbe(s.timing, probeStart)
	p.extendProbe(s.now, s.now-p.commitLag)
	// The pacing stops while the path waits for its turn, or all shards would send a chunk at the end of the probe.
	if bulk := &p.windows[Bulk]; s.now < p.probeEnd && bulk.pacedUntil > max(s.now-elapsed, 0) && !p.hasProbeTurn(s) {
		bulk.pacedUntil += min(elapsed, s.now-p.probeStart)
	}
	if p.inShare.isFullProbe {
		p.repeatSamples(s.timing, s.now, p.commitLag)
	}
	p.lacksDiskCredit = p.unappliedBytes >= diskCreditBytes
	for _, replica := range p.replicas {
		p.lacksDiskCredit = p.lacksDiskCredit || replica.laggingBytes >= diskCreditBytes
		replica.startProbe(s.timing, probeStart)
		replica.sizeBytes = int(max(p.windows[OverShare].sizeBytes, p.windows[Bulk].sizeBytes))
	}
	p.inShare.refillTokens(s, p.commitLag, s.now < p.probeEnd)
	timeConstant := memoryTime
	if s.lowestFairRate < unlimitedRate { // The first tenants of a step in load must not hold the others back.
		timeConstant = 2 * maxNoiseTime
	}
	p.steadyRate += (p.inShare.commitRate.Get(s.now) - p.steadyRate) * divideDurations(elapsed, elapsed+timeConstant)
	p.updateNoise(s.timing, s.now, elapsed)
}

// recordCommit adds the sample of one entry, and resizes the windows once per round trip.
func (p *path) recordCommit(s *Scheduler, now time.Duration, entry *ledgerEntry) {
	p.inShare.commitRate.Add(now, entry.inShareBytes)
	p.detectStall(s.timing, now, entry.proposedAt)
	isProbeRound, wasSampling := p.roundStart < p.probeEnd, p.isSampling
	lowestProbeDelay := p.probe.lowest
	roundTime := p.recordDelay(now, entry.proposedAt)
	p.periodDelays.addSample(now - entry.proposedAt)
	if !wasSampling {
		p.inShare.recordDelay(s.timing, now-entry.proposedAt)
	} else if !p.isSampling {
		p.detectLongPath(s, now, lowestProbeDelay)
		p.inShare.finishProbe(s.timing, &p.PathDelay)
		p.floor.finishProbe(s.timing, &p.PathDelay)
		p.drainLongQueue(s.timing)
	}
	if roundTime == 0 {
		return
	}
	p.inShare.lowestDelay = p.rounds[0].lowest
	p.adjustBounds(s, p.rounds[0].highest-max(p.longestPause, now-s.now), roundTime)
	p.longestPause = 0
	if !isProbeRound {
		p.resizeWindows(s)
		p.resizeCount++
	}
}

// drainLongQueue ends a probe period. A long queue lengthens the probes, until too few round trips lie between them for
// resizeWindows to see it. The windows then shrink by the period's mean delay.
func (p *path) drainLongQueue(t timing) {
	delay, delayLimit := p.periodDelays.getMean(), t.getDelayLimit(p.probeDelays[0], overShareDelay)
	if longDelay := p.probeDelays[0] + t.getTime(longQueueTime); p.resizeCount < standingRoundCount && delay > longDelay {
		for band := OverShare; band < bandCount; band++ {
			p.windows[band].reduceSize(delay, min(delayLimit, longDelay))
		}
	}
	p.periodDelays, p.resizeCount = delaySamples{}, 0
}

// isSlow reports whether the least sizes have given way, or the probes raise the delay from which a commit is late.
func (p *path) isSlow(t timing) bool {
	return p.floor.fraction < 1 || p.getLateDelay(t) > t.getTime(lateCommitTime)
}

func (p *path) getLateDelay(t timing) time.Duration {
	multiple := lateCommitTime
	if p.baseline > t.getTime(shortDelay) {
		multiple = longPathLateCommitTime
	}
	return max(t.getTime(multiple), scaleDuration(p.peakDelay, lateFactor))
}

// adjustBounds makes floods, and the imports beside them, give way after a late commit. delay is the highest of the
// round trip, without the pauses of this node.
func (p *path) adjustBounds(s *Scheduler, delay, roundTime time.Duration) {
	// Less load cures neither a delay that the probes have too, nor the pauses of processors, which are what delays
	// commits on a path with the least baseline.
	isLate := delay > p.getLateDelay(s.timing) && p.baseline > s.getTime(minBaseline)
	for band := OverShare; band < bandCount; band++ {
		switch w := &p.windows[band]; {
		case s.hasLastingBacklog():
			w.adjustBound(isLate, decreaseFactor, roundTime)
		case band == Bulk && p.baseline <= s.getTime(minBaseline):
			// No disk limits imports here, so they cause those pauses, this node's included, at a low mean delay.
			w.adjustBound(p.rounds[0].highest > s.getTime(maxBulkDelay), 0.5, roundTime)
			w.maxBytes = max(w.maxBytes, initialWindowBytes)
		default:
			w.maxBytes = maxWindowBytes
		}
	}
}

// isLoadedByShares reports whether the shares use so much of the path that a probe drains only a part of the windows'
// queue, or cannot tell it from noise. The baseline then includes that queue, and the windows must not follow it.
func (p *path) isLoadedByShares(s *Scheduler) bool {
	hasLongBaseline := s.hasLastingBacklog() && p.lowestBaseline > s.getTime(shortDelay)
	return (p.isNoisy || hasLongBaseline) && p.steadyRate > max(p.windowRate.Get(s.now)/2, s.pointCapacity/leadersPerDisk/float64(s.shardCount)/2)
}

func (p *path) resizeWindows(s *Scheduler) {
	overShare, bulk := &p.windows[OverShare], &p.windows[Bulk]
	hasFloods := s.hasLastingBacklog()
	p.floor.recordRoundTrip(&p.rounds[0], hasFloods && overShare.isAtMinimum() || bulk.isAtMinimum())
	maxBaseline, maxLeastTime := time.Hour, s.getTime(maxLagTime)
	if p.isLoadedByShares(s) {
		maxBaseline = max(p.lowestBaseline, s.getTime(minBaseline))
		if maxLeastTime = min(maxLeastTime, maxBaseline); hasFloods { // The least sizes alone must not be a queue.
			maxLeastTime = s.getTime(minBaseline)
		}
	}
	// However noisy the delay, tenants whose load fits must be able to grow.
	minBytes := p.inShare.getGrowthRate(s) * min(max(p.baseline, s.getTime(minBaseline)), maxLeastTime).Seconds()
	minBulkBytes := bulkToOverShareRatio * max(float64(overShare.peakBytes), p.floor.fraction*minBytes)
	bulk.floorReduction, overShare.floorReduction = 1-p.floor.fraction*p.siblings.getFraction(Bulk), 0
	if hasFloods {
		minBytes, overShare.floorReduction = p.floor.fraction*minBytes, 1-p.floor.fraction*p.siblings.getFraction(OverShare)
		minBulkBytes = (minBulkBytes + bulkToOverShareRatio*p.siblings.uses[OverShare].sizeBytes) * p.siblings.getFraction(Bulk)
	}
	// A large bulk window may add less delay, or it would starve a leader whose path is slightly longer.
	sizeFactor := math.Sqrt(math.Sqrt(min(maxGrantBytes/bulk.sizeBytes, 1)))
	// It counts from the lowest probe, so imports give way first on a path whose delay varies.
	lowestDelay := slices.Min(p.probeDelays[:])
	allowance := bulkDelay * sizeFactor * max(s.bulkRate.factor, minBulkAllowanceFactor)
	bulk.yieldedFraction = 1 - s.bulkRate.factor
	bulkLimit := s.getDelayLimit(lowestDelay, allowance)
	if !hasFloods && bulk.maxBytes < maxWindowBytes { // After a late commit, the allowance does not count from minBaseline.
		bulkLimit -= max(s.getTime(minBaseline)-p.baseline, 0)
	}
	bulk.resize(s.timing, &p.PathDelay, min(bulkLimit, maxBaseline+s.getTime(allowance)), minBulkBytes)
	// The baseline takes three probes to follow a step. Until then the backlogs get what the in-share band leaves of its rate.
	// They get no more than that band commits, since on a slow disk its rate is not capacity, and the delay may be a queue.
	// Beside floods it is one, and they would take that rate too.
	if delay := min(p.inShare.provenDelay, p.getStandingDelay()); delay > s.latencyTarget && !hasFloods {
		minBytes = max(minBytes, min(p.inShare.rate-p.inShare.usualRate, p.inShare.usualRate)*min(delay, maxBaseline).Seconds())
	}
	// The delay of busy processors or a noisy path is far above the baseline. A step in load keeps its least rate.
	if !hasFloods && (p.isNoisy || s.hasBusyProcessors && s.now >= p.inShare.queuedUntil) {
		minBytes = max(minBytes, p.inShare.getGrowthRate(s)*min(p.getHighestMean(), maxLeastTime).Seconds())
	}
	// Where the shares use most of a path, a probe drains only a part of the floods' queue. If their allowance grew
	// with the baseline without bound, each would raise the other.
	scaledBaseline := p.baseline
	if hasFloods {
		scaledBaseline = min(scaledBaseline, s.getTime(lateCommitTime))
	}
	allowance = overShareDelay * s.getNeighborFactor()
	delayLimit := s.getDelayLimit(scaledBaseline, allowance) + p.baseline - scaledBaseline
	overShare.resize(s.timing, &p.PathDelay, min(delayLimit, maxBaseline+s.getTime(allowance)), minBytes)
}
