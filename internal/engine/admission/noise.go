package admission

import (
	"slices"
	"time"
)

// pathNoise detects the delay of a path that no tenant causes. While that alone breaks the latency target, holding the
// load that the path has been carrying protects nobody, and only turns the delay into a backlog. See journal/noisy-paths.md.
type pathNoise struct {
	lastCommitAt, lastDelay time.Duration
	endTime                 time.Duration // The path is noisy before this time.
}

// detectStall adds the sample of one entry. A queue raises the delay gradually, but a stall of a link, a processor or a
// disk is a gap that follows a timely commit.
func (p *path) detectStall(t timing, now, proposedAt time.Duration) {
	n := &p.noise
	gap, lastDelay := now-max(n.lastCommitAt, proposedAt), n.lastDelay
	n.lastCommitAt, n.lastDelay = now, now-proposedAt
	timelyDelay := p.lowestBaseline + t.getTime(maxLagTime)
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
	if stall := gap - queueDelay; stall > t.latencyTarget {
		n.endTime = max(n.endTime, min(max(n.endTime, now)+noiseTimeFactor*stall, now+maxNoiseTime))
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
func (p *path) updateNoise(now, elapsed time.Duration) {
	if p.isNoisy && p.rounds[0].getMean() > p.getMaxSteadyLag(now)/2 {
		p.noise.endTime -= overloadedNoiseFactor * elapsed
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
