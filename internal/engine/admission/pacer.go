package admission

import "time"

// inSharePacer spreads the bursts of the in-share band. Its rate has headroom above the band's recent peak. While commits
// show a queue, it is a tenth below the rate from before or the committed one. That drains a real queue, and on a longer
// path costs little until the baseline follows.
type inSharePacer struct {
	guaranteedRate float64       // Of all the scheduler's tenants.
	promptRate     Rate          // Of the point appends that have not waited, in any band.
	calmRate       float64       // promptRate before the queue.
	slowedUntil    time.Duration // It follows a queue.
	peakRate       peak
	rate, tokens   float64
	burstBytes     float64
}

func (p *inSharePacer) refill(s *Scheduler, elapsed time.Duration) {
	usedRate := p.promptRate.Get(s.now)
	if s.hasQueue {
		p.slowedUntil = s.now + rateTimeConstant
		p.rate = max(p.guaranteedRate, (1-floorFraction)*max(p.calmRate, s.commitRate), minElasticRate)
	} else {
		p.peakRate.raise(s.now, usedRate)
		p.calmRate = usedRate
		p.rate = max(p.guaranteedRate, headroomFactor*p.peakRate.rate, minElasticRate)
	}
	p.burstBytes = p.rate * s.getSeconds(shortDelay)
	seconds := min(elapsed, s.getTime(stallTime)).Seconds()
	// The appends that have arrived during a pause of this node pass at once.
	p.tokens = min(p.tokens+p.rate*seconds, max(p.tokens, p.burstBytes+maxPointBytes+usedRate*seconds))
}

// expect raises the band's rate for a share that has not been used here yet.
func (p *inSharePacer) expect(now time.Duration, rate float64) {
	p.peakRate = peak{p.peakRate.get(now) + max(rate, 0), now}
}

// getRefillTime returns when the pacer has sizeBytes.
func (p *inSharePacer) getRefillTime(now time.Duration, sizeBytes float64) time.Duration {
	return now + convertToDuration((sizeBytes-p.tokens)/p.rate)
}
