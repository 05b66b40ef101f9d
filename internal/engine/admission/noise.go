package admission

import (
	"slices"
	"time"
)

// pathNoise detects the delay of a path that no tenant causes. While that alone breaks the latency target, holding the
// load that the path has been carrying protects nobody, and only turns the delay into a backlog. See journal/noisy-paths.md.
type pathNoise struct {
	lastCommitAt, lastDelay time.Duration
	overloadedUntil         time.Duration // Until then, the probes can still meet the rest of a long queue.
	peakDelay               time.Duration // Since the last timely commit.
	endTime                 time.Duration // The path is noisy before this time.
}

// detectStall adds the sample of one entry. A queue raises the delay gradually, but a stall of a link, a processor or a
// disk is a gap that follows a timely commit.
func (p *path) detectStall(t timing, now, proposedAt time.Duration) {
	n := &p.noise
	gap, lastDelay := now-max(n.lastCommitAt, proposedAt), n.lastDelay
	n.lastCommitAt, n.lastDelay = now, now-proposedAt
	timelyDelay := p.lowestBaseline + t.getTime(maxLagTime)
	if n.peakDelay = max(n.peakDelay, n.lastDelay); n.lastDelay <= timelyDelay {
		// No steady tenant was held, so a delay that has ended was no overload.
		if p.isNoisy && n.peakDelay < p.getMaxSteadyLag(now)/2 {
			n.recordStall(t, now, n.peakDelay-timelyDelay)
		}
		n.peakDelay = 0
	}
	if gap <= t.latencyTarget || lastDelay == 0 || lastDelay > timelyDelay {
		return
	}
	// The flushes of a queue are up to its delay apart, and one flush can carry both windows.
	windowBytes := float64(p.windows[OverShare].outstandingBytes + p.windows[Bulk].outstandingBytes)
	windowTime := convertToDuration(windowBytes / (p.windowRate.Get(proposedAt) + p.inShare.commitRate.Get(proposedAt) + 1))
	queueDelay := max(lastDelay, windowTime)
	if mean := p.getHighestMean(); mean > timelyDelay { // The leaders may have released what they held for that queue.
		queueDelay = max(queueDelay, mean)
	}
	n.recordStall(t, now, gap-queueDelay)
}

func (n *pathNoise) recordStall(t timing, now, stall time.Duration) {
	if stall > t.latencyTarget {
		n.endTime = max(n.endTime, min(max(n.endTime, now)+noiseTimeFactor*stall, now+maxNoiseTime))
	}
}

// detectLongPath ends a probe whose fastest commit took lowestDelay. A full probe holds the load to point_capacity, which
// the path is assumed to carry. If two probes stay above the highest provenDelay, that delay is no queue of the shares.
func (p *path) detectLongPath(s *Scheduler, now, lowestDelay time.Duration) {
	hasHeldLoad := p.inShare.isFullProbe && !p.isNoisy && p.inShare.usualRate+p.inShare.siblingRate > s.pointCapacity/leadersPerDisk
	if delay := min(lowestDelay, p.probeDelays[1]); hasHeldLoad && now >= p.noise.overloadedUntil && delay > s.getTime(maxLagTime) {
		p.noise.recordStall(s.timing, now, delay)
	}
}

// detectSecondSlowReplica follows a commit that a slow disk has completed. If another replica is timely under the same
// load, that load has not caused the delay.
func (g *Group) detectSecondSlowReplica(now time.Duration) {
	s, noise := g.scheduler, &g.path.noise
	isTimely := func(member Member) bool {
		delay, _ := member.Window.GetDelays()
		return max(delay, g.GetLag(now, member.DurableIndex)) <= s.latencyTarget
	}
	if noise.lastDelay > s.getTime(minInterruptionTime) && slices.ContainsFunc(g.members, isTimely) {
		noise.endTime = now + 2*maxNoiseTime
	}
}

// updateNoise starts a round. A queue that approaches getMaxSteadyLag can be an overload, so it ends the noise sooner.
func (p *path) updateNoise(t timing, now, elapsed time.Duration) {
	if p.isNoisy && p.rounds[0].getMean() > p.getMaxSteadyLag(now)/2 {
		if p.noise.endTime -= overloadedNoiseFactor * elapsed; p.rounds[0].getMean() > t.getTime(stallTime) {
			p.noise.overloadedUntil = now + maxNoiseTime
		}
	}
	if p.inShare.hasOverloadedDisk { // The load has caused the stalls.
		p.noise.endTime = 0
	}
	p.isNoisy = now < p.noise.endTime
}

// getMaxSteadyLag returns the age of the oldest uncommitted entry from which steady tenants wait too. It is in
// proportion to the recent stalls, so one short stall excuses no long queue.
func (p *path) getMaxSteadyLag(now time.Duration) time.Duration {
	return p.lowestBaseline + scaleDuration(MaxQueueTime, min(divideDurations(max(p.noise.endTime-now, 0), maxNoiseTime), 1))
}
