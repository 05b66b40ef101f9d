package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// PathDelay estimates the time from a proposal to its commit, or to one node's durable acknowledgment. That covers the
// queues of the network, the event loops and the disks.
//
// Its baseline is that time without over-share and bulk work. No leader can infer it, because the other leaders' queues
// look like a slow path. So it is measured in probes, during which all leaders hold that work back together.
type PathDelay struct {
	roundStart time.Duration
	round      delaySamples
	rounds     [standingRoundCount]delaySamples // The last round trips, newest first.

	// The probe lets the queue drain until sampleStart, and samples the entries that are proposed until probeEnd.
	probeStart, sampleStart, probeEnd time.Duration
	probe                             delaySamples
	isSampling                        bool
	probeDelays                       [probeCount]time.Duration // Newest first.
	peakDelay                         time.Duration             // The highest delay in a probe. It decays.
	highestDelay                      time.Duration             // peakDelay without the bound of maxPeakFactor.
	sampleStartLag                    time.Duration             // The age of the oldest uncommitted entry at sampleStart; 0 once the queue has drained.
	finishedProbeCount                int                       // Up to probeCount.
	baseline                          time.Duration
	lowestBaseline                    time.Duration // The lowest delay of the probes. It rises too slowly to follow a queue.
}

type delaySamples struct {
	total, lowest, highest time.Duration
	sampleCount            int
}

func (s *delaySamples) addSample(delay time.Duration) {
	if s.sampleCount == 0 || delay < s.lowest {
		s.lowest = delay
	}
	s.total, s.highest = s.total+delay, max(s.highest, delay)
	s.sampleCount++
}

func (s *delaySamples) getMean() time.Duration { return s.total / time.Duration(max(s.sampleCount, 1)) }

// GetDelays returns the mean delay of the last round trip, and the baseline. Each is 0 until it has been measured.
func (p *PathDelay) GetDelays() (delay, baseline time.Duration) {
	return p.rounds[0].getMean(), p.baseline
}

// GetDelaySince returns the mean delay of the last round trip if that ended at or after since, and otherwise 0.
func (p *PathDelay) GetDelaySince(since time.Duration) time.Duration {
	if p.roundStart < since {
		return 0
	}
	return p.rounds[0].getMean()
}

// getStandingDelay returns the lowest delay of the last round trips, which neither jitter nor a stall raises.
func (p *PathDelay) getStandingDelay() time.Duration {
	lowest := p.rounds[0].lowest
	for _, round := range p.rounds[1:] {
		lowest = min(lowest, round.lowest)
	}
	return lowest
}

func (p *PathDelay) getHighestMean() (highest time.Duration) {
	for index := range p.rounds {
		highest = max(highest, p.rounds[index].getMean())
	}
	return highest
}

// startProbe begins the probe that is due at start, unless it has begun.
func (p *PathDelay) startProbe(t timing, start time.Duration) {
	if start > p.probeStart || p.finishedProbeCount == 0 {
		drainTime := min(max(p.rounds[0].highest, p.baseline), t.getTime(maxLagTime))
		p.probeStart, p.sampleStart, p.probeEnd = start, start+drainTime, start+2*drainTime
		p.isSampling = true
		decay := math.Exp(-divideDurations(t.getTime(probePeriod), 2*memoryTime))
		p.peakDelay, p.highestDelay = scaleDuration(p.peakDelay, decay), scaleDuration(p.highestDelay, decay)
	}
}

// extendProbe postpones the samples while an entry from before the probe is outstanding. Otherwise a queue that is too
// long for the probe would raise the baseline, and that the queue, without bound.
func (p *PathDelay) extendProbe(now, oldestProposedAt time.Duration) {
	if p.isSampling && oldestProposedAt < p.probeStart && now > p.sampleStart {
		p.sampleStart, p.probeEnd = now, now+p.probeEnd-p.sampleStart
	}
}

// repeatSamples discards the samples of a full probe and takes them again, if a long queue was still draining meanwhile.
// The in-share band keeps its least rate, so such a queue outlasts the entries from before the probe.
func (p *PathDelay) repeatSamples(t timing, now, commitLag time.Duration) {
	switch {
	case !p.isSampling:
	case now <= p.sampleStart:
		p.sampleStartLag = commitLag
	case now < p.probeEnd:
	case p.sampleStartLag > t.getTime(longQueueTime) && commitLag < scaleDuration(p.sampleStartLag, drainingFactor),
		commitLag > t.getTime(maxLagTime) && commitLag < p.sampleStartLag-t.getTime(shortDelay):
		p.sampleStart, p.probeEnd = now, now+p.probeEnd-p.sampleStart
		p.probe, p.sampleStartLag = delaySamples{}, commitLag
	default:
		p.sampleStartLag = 0
	}
}

// recordDelay adds a sample. If its entry was proposed after the last round trip, it ends the next one, and
// recordDelay returns the duration of that. Otherwise it returns 0.
func (p *PathDelay) recordDelay(now, proposedAt time.Duration) (roundTime time.Duration) {
	delay := max(now-proposedAt, 1)
	if p.isSampling && proposedAt >= p.sampleStart {
		p.recordProbeSample(delay, proposedAt >= p.probeEnd)
	}
	p.round.addSample(delay)
	if proposedAt < p.roundStart {
		return 0
	}
	roundTime = max(now-p.roundStart, 1)
	copy(p.rounds[1:], p.rounds[:])
	p.rounds[0], p.round, p.roundStart = p.round, delaySamples{}, now
	return roundTime
}

func (p *PathDelay) recordProbeSample(delay time.Duration, isAfterProbe bool) {
	if !isAfterProbe || p.probe.sampleCount == 0 {
		p.probe.addSample(delay)
	}
	if !isAfterProbe {
		return
	}
	p.peakDelay = max(min(p.probe.highest, maxPeakFactor*p.highestDelay), p.peakDelay)
	p.highestDelay = max(p.probe.highest, p.highestDelay)
	copy(p.probeDelays[1:], p.probeDelays[:])
	p.probeDelays[0], p.probe, p.isSampling = p.probe.getMean(), delaySamples{}, false
	p.finishedProbeCount = min(p.finishedProbeCount+1, probeCount)
	sorted := p.probeDelays
	slices.Sort(sorted[:p.finishedProbeCount])
	p.baseline = min(sorted[(p.finishedProbeCount-1)/2], 2*p.probeDelays[0]) // A stall can only lengthen a probe.
	p.lowestBaseline = min(cmp.Or(scaleDuration(p.lowestBaseline, lowestBaselineFactor), p.baseline), p.baseline, p.probeDelays[0])
}
