package admission

import (
	"slices"
	"time"
)

// PathDelay estimates the time from a proposal to one node's durable acknowledgment, which covers the queues of the
// network, both event loops and the disk.
//
// Its baseline is that time without over-share and bulk work. No leader can infer it, because the other leaders' queues
// look like a slow path. So it is measured in probes, during which all leaders hold that work back together.
type PathDelay struct {
	roundStart  time.Duration
	round       delaySum
	roundDelays [standingRoundCount]time.Duration // The means of the last round trips, newest first.

	// The probe lets the queue drain until sampleStart, and samples the entries that are proposed until probeEnd.
	probeStart, sampleStart, probeEnd time.Duration
	probe                             delaySum
	isSampling                        bool
	probeDelays                       [3]time.Duration // Newest first.
	baseline                          time.Duration    // The median of probeDelays, as one can meet a stall.
}

type delaySum struct {
	total       time.Duration
	sampleCount int
}

func (s *delaySum) add(delay time.Duration) {
	s.total += delay
	s.sampleCount++
}

func (s *delaySum) takeMean() time.Duration {
	mean := s.total / time.Duration(s.sampleCount)
	*s = delaySum{}
	return mean
}

// GetDelays returns the mean delay of the last round trip, and the baseline. Each is 0 until it has been measured.
func (p *PathDelay) GetDelays() (delay, baseline time.Duration) { return p.roundDelays[0], p.baseline }

// GetDelaySince returns the mean delay of the last round trip if that ended at or after since, and otherwise 0.
func (p *PathDelay) GetDelaySince(since time.Duration) time.Duration {
	if p.roundStart < since {
		return 0
	}
	return p.roundDelays[0]
}

// GetStandingDelay returns the lowest delay of the last round trips, which a single stall does not raise.
func (p *PathDelay) GetStandingDelay() time.Duration { return slices.Min(p.roundDelays[:]) }

// startProbe begins the probe that is due at start, unless it has begun. It takes at most a quarter of period.
func (p *PathDelay) startProbe(start, period time.Duration) {
	if start > p.probeStart {
		drainTime := min(slices.Max(p.roundDelays[:]), period/8)
		p.probeStart, p.sampleStart, p.probeEnd = start, start+drainTime, start+2*drainTime
		p.isSampling = true
	}
}

// recordDelay adds a sample, and reports whether it ends a round trip: whether its entry was proposed after the last one.
func (p *PathDelay) recordDelay(now, proposedAt time.Duration) (endsRound bool) {
	delay := max(now-proposedAt, 1)
	if p.isSampling && proposedAt >= p.sampleStart {
		p.recordProbeSample(delay, proposedAt >= p.probeEnd)
	}
	p.round.add(delay)
	if proposedAt < p.roundStart {
		return false
	}
	copy(p.roundDelays[1:], p.roundDelays[:])
	p.roundDelays[0], p.roundStart = p.round.takeMean(), now
	return true
}

func (p *PathDelay) recordProbeSample(delay time.Duration, isAfterProbe bool) {
	if !isAfterProbe || p.probe.sampleCount == 0 {
		p.probe.add(delay)
	}
	if !isAfterProbe {
		return
	}
	probeDelay := p.probe.takeMean()
	copy(p.probeDelays[1:], p.probeDelays[:])
	p.probeDelays[0], p.isSampling = probeDelay, false
	if p.probeDelays[1] == 0 {
		p.probeDelays[1] = probeDelay
	}
	sorted := p.probeDelays
	slices.Sort(sorted[:])
	p.baseline = min(sorted[len(sorted)/2], 2*probeDelay) // A stall can only lengthen a probe.
}
