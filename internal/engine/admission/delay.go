package admission

import (
	"math"
	"time"
)

// delayLimits decides which delays of one disk are late. Only delays that elastic work has not caused raise the limits
// beyond the latency target, so floods and imports cannot excuse their own.
type delayLimits struct {
	baseline time.Duration // The lowest delay. Only a delay that stands without elastic work raises it.
	// noiseDelay follows the highest delay without elastic work, and toleratedDelay that at half of the elastic rate.
	// otherNoiseDelay is the highest getNoiseDelay of the other leaders on the disk.
	noiseDelay, toleratedDelay, otherNoiseDelay time.Duration

	// While every delay exceeds getQueueDelay: the start and the lowest delay of this period, and the last delay of the
	// previous one. standingDelay is 0 otherwise.
	standingSince, standingDelay, previousDelay time.Duration
	lastDelay                                   time.Duration // The lowest of the last tick.
	growthCount                                 int           // The successive ticks at which lastDelay has risen.
	suspectCount                                int           // The periods in which it may have been an overload, and the baseline has not followed.

	// The successive rises of the baseline, the time of the last one, and the baseline before the first.
	riseCount                int
	risenAt, earlierBaseline time.Duration
	// Until overloadedUntil, a delay beyond the latency target is the rest of an overload, not noise or a longer path.
	overloadedUntil time.Duration
}

// getQueueDelay returns the delay that shows a queue, if no entry is faster.
func (d *delayLimits) getQueueDelay(t timing) time.Duration {
	return max(headroomFactor*t.getTime(shortDelay), scaleDuration(d.baseline, 1/(1-minorFraction)))
}

// getLateDelay returns the delay from which a single entry is late.
func (d *delayLimits) getLateDelay(t timing) time.Duration {
	return max(d.getQueueDelay(t), d.getNoiseDelay(), d.otherNoiseDelay) + t.getTime(shortDelay)
}

func (d *delayLimits) getNoiseDelay() time.Duration { return max(d.noiseDelay, d.toleratedDelay) }

func (d *delayLimits) isNoisy(t timing) bool {
	return max(d.getNoiseDelay(), d.otherNoiseDelay) > d.getQueueDelay(t)
}

// getHedgedDelay returns the most that a flush counts for if the commit has not waited for it. On a noisy path it is not late.
func (d *delayLimits) getHedgedDelay(t timing) time.Duration {
	if lateDelay := d.getLateDelay(t); lateDelay > t.getTime(maxLateTime-shortDelay/2) {
		return lateDelay
	}
	return t.latencyTarget
}

func (d *delayLimits) decayNoise(period time.Duration) {
	d.noiseDelay = scaleDuration(d.noiseDelay, math.Exp(-divideDurations(period, noiseTimeConstant)))
	d.toleratedDelay = scaleDuration(d.toleratedDelay, math.Exp(-divideDurations(period, memoryTimeConstant)))
}

// recordStandingDelay notes a tick whose lowest delay exceeds getQueueDelay. It reports false for the first one, which
// may be the end of a stall.
func (d *delayLimits) recordStandingDelay(t timing, now, delay time.Duration) (isStanding bool) {
	if d.standingDelay == 0 {
		d.standingSince, d.standingDelay, d.lastDelay, d.growthCount, d.suspectCount = now, delay, delay, 0, 0
		return false
	}
	if d.growthCount++; delay < d.lastDelay+t.getTime(shortDelay)/2 {
		d.growthCount = 0
	}
	d.standingDelay, d.lastDelay = min(d.standingDelay, delay), delay
	return true
}

// endStandingPeriod judges a delay that has stood without elastic work. Unless a queue is draining, the path has become
// longer, and the baseline follows. But beyond the latency target, a delay that keeps growing, or has come with more load and lasts,
// is an overload by in-share work.
func (d *delayLimits) endStandingPeriod(t timing, now time.Duration, hasLoadRisen bool) (isLonger, isOverloaded bool) {
	lowestDelay, isDraining := d.standingDelay, d.lastDelay < d.previousDelay-t.getTime(shortDelay)
	d.standingSince, d.standingDelay, d.previousDelay = now, d.lastDelay, d.lastDelay
	if isDraining {
		return false, false
	}
	if now-d.risenAt > noiseTimeConstant || d.baseline < d.earlierBaseline+t.getTime(shortDelay) {
		d.riseCount, d.earlierBaseline = 0, d.baseline
	}
	isGrowing := max(d.riseCount+1, d.growthCount) > confirmationCount || d.growthCount > 1 && d.lastDelay-lowestDelay > t.getTime(maxLagTime)
	isSuspect := hasLoadRisen || now < d.overloadedUntil || d.lastDelay > t.getTime(stallTime)
	if d.lastDelay < t.latencyTarget || !isGrowing && !isSuspect {
		d.baseline, d.riseCount, d.risenAt = lowestDelay, d.riseCount+1, now
		return true, false
	}
	if d.suspectCount++; !isGrowing && d.suspectCount < confirmationCount {
		return false, false
	}
	if isGrowing || now >= d.overloadedUntil {
		d.overloadedUntil = now + noiseTimeConstant
	}
	d.toleratedDelay, d.suspectCount = 0, 0
	d.baseline, d.noiseDelay, d.riseCount, d.previousDelay = d.earlierBaseline, 0, 0, time.Hour
	return false, true
}
