package admission

import "time"

// leadersPerDisk is the number of nodes that write to a disk: those of one group's replicas.
const leadersPerDisk = 3

// inSharePacer limits the rate of the in-share band on one path. It is no window, so a stall or a longer path makes no
// tenant wait. What exceeds the rate passes the over-share window, ahead of all other work.
//
// The rate is at least the leader's part of point_capacity. Above that the shares can add up to more than the capacity,
// so it follows the rate of the recent in-share commits, and exceeds that only while no queue stands.
type inSharePacer struct {
	commitRate Rate
	// usualRate is commitRate, but follows it only at the probes while commits are delayed, which lowers commitRate.
	usualRate float64
	// siblingRate is the commitRate of the node's other shards.
	siblingRate float64
	// saturatedUntil is one probe period after the last delayed commit, and queuedUntil is memoryTime after the last queue.
	saturatedUntil, queuedUntil time.Duration

	// provenDelay is a delay that is known to be no queue of this band. A path that stays above it gets a full probe,
	// which holds this band back too. The other probes can only lower it.
	provenDelay time.Duration
	isFullProbe bool // Of the current or last probe.
	hasDrained  bool // A commit since that probe took at most provenDelay.
	// lowestDelay is that of the last round trip. A queue raises it, unlike a stall, jitter or a pause of a processor.
	lowestDelay time.Duration

	// hasOverloadedDisk shows a queue that no delay does, because a throttled disk is fast between its stalls.
	hasOverloadedDisk bool

	// As of the last refillTokens.
	rate, tokens float64
	refilledAt   time.Duration
	// steadyBytes is the cost of steady tenants that the tokens have not paid. Those tenants do not wait for them.
	steadyBytes float64
}

func (p *inSharePacer) getProvenDelay(t timing) time.Duration {
	if t.hasBusyProcessors {
		return max(p.provenDelay, t.latencyTarget)
	}
	return max(p.provenDelay, t.getTime(shortDelay))
}

func (p *inSharePacer) isDelayed(t timing, commitLag time.Duration) bool {
	return commitLag > t.getDelayLimit(p.getProvenDelay(t), shortDelay)
}

func (p *inSharePacer) startProbe(t timing, delays *PathDelay, commitLag time.Duration) {
	// A standing queue does not drain by itself. On a path whose probes exceed the target, a delay that has is noise.
	isNoise := p.hasDrained && delays.peakDelay > t.latencyTarget
	p.isFullProbe = !isNoise && (p.isDelayed(t, commitLag) || delays.getStandingDelay() > p.getProvenDelay(t))
	p.usualRate, p.hasDrained = p.commitRate.Get(p.refilledAt), false
}

// recordDelay adds the delay of a commit between two probes.
func (p *inSharePacer) recordDelay(t timing, delay time.Duration) {
	p.hasDrained = p.hasDrained || delay <= p.getProvenDelay(t)
}

// endOutage restores the rates from before a time without commits, which says nothing about the capacity.
func (p *inSharePacer) endOutage(now time.Duration) {
	p.commitRate.updatedAt = now
	p.usualRate = max(p.usualRate, p.commitRate.Get(now))
}

func (p *inSharePacer) finishProbe(t timing, delays *PathDelay) {
	if p.isFullProbe {
		p.provenDelay = min(delays.probeDelays[0], t.getTime(maxLagTime))
	}
	p.provenDelay = min(p.provenDelay, 2*max(delays.baseline, delays.probeDelays[0]))
}

// refillTokens starts a round. commitLag is the age of the oldest uncommitted entry.
func (p *inSharePacer) refillTokens(s *Scheduler, commitLag time.Duration, isProbing bool) {
	isDelayed := p.isDelayed(s.timing, commitLag)
	if isDelayed || p.hasOverloadedDisk {
		p.saturatedUntil = s.now + s.getTime(probePeriod)
	}
	if !isDelayed {
		p.usualRate = p.commitRate.Get(p.refilledAt)
	}
	hasQueue := isDelayed && p.lowestDelay > p.getProvenDelay(s.timing)
	if hasQueue {
		p.queuedUntil = s.now + memoryTime
	}
	gain, leastRate := p.getGain(hasQueue, isProbing), s.pointCapacity/leadersPerDisk
	if gain < inShareGain { // Without a queue, a step in load can fall on any one shard.
		leastRate *= max(p.usualRate/(p.usualRate+p.siblingRate+1), 1/float64(s.shardCount))
	}
	p.rate = max(gain*p.usualRate, leastRate)
	// The bucket also holds the tokens of a pause between rounds, whose appends arrive together.
	elapsed := min(s.now-p.refilledAt, s.getTime(stallTime)).Seconds()
	paidBytes := min(p.steadyBytes, maxSteadyFraction*p.rate*elapsed)
	p.steadyBytes = min(p.steadyBytes-paidBytes, p.rate*s.getSeconds(shortDelay))
	p.tokens = min(p.tokens+p.rate*elapsed-paidBytes, p.rate*s.getSeconds(shortDelay)+p.usualRate*elapsed)
	p.refilledAt = s.now
}

// getGain returns the band's rate as a multiple of its usual rate.
func (p *inSharePacer) getGain(hasQueue, isProbing bool) float64 {
	switch {
	case p.isFullProbe && isProbing:
		return 0
	case p.isFullProbe && hasQueue, p.hasOverloadedDisk: // The delay is far above that of the probe, so it is a queue.
		return decreaseFactor
	case hasQueue: // A queue does not grow at this rate, and another cause of the delay costs nothing.
		return 1
	default:
		return inShareGain
	}
}

// getRefillTime returns the time from which the tokens cover cost.
func (p *inSharePacer) getRefillTime(cost int) time.Duration {
	return p.refilledAt + convertToDuration((float64(cost)-p.tokens)/p.rate) + 1
}

// getGrowthRate returns the rate that the over-share band keeps, which is 0 while this band drains its own queue.
// A node's shards divide the least rate, although p.rate is all of it while no queue stands.
func (p *inSharePacer) getGrowthRate(s *Scheduler) float64 {
	if p.rate <= p.usualRate {
		return 0
	}
	return max(min(p.rate-p.usualRate, (inShareGain-1)*p.usualRate), s.pointCapacity/leadersPerDisk/float64(s.shardCount))
}
