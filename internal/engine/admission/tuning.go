package admission

import "time"

// This file has the tuned numbers of the shares and the windows. journal/shares.md has their measurements.

// Times, as multiples of the latency target.
const (
	// minBaseline is the least baseline delay, so leaders with faster paths have equal delay limits. It is also the
	// longest wait that counts as none.
	minBaseline = 0.125
	// maxProbedBaseline bounds the baseline that the in-share band takes from the probes.
	maxProbedBaseline = 2 * minBaseline
	// maxUsableBaseline is the baseline above which the target is out of reach.
	maxUsableBaseline = 0.35
	// probePeriod is the time between two measurements of a path's baseline.
	probePeriod = 32
	// stallTime is how long a replica, a group or a started upload may make no progress before nothing waits for it.
	stallTime = 10
	// maxLagTime is how far the over-share and bulk bands may be ahead of a replica that commits do not wait for.
	maxLagTime = 2
	// burstTime sizes a tenant's token buckets, in time at their rates.
	burstTime = 12.5
	// steadyBurstTime is the lead over its share up to which a tenant is not bursting.
	steadyBurstTime = 3
)

// queueAllowances is the delay above the baseline that each band may cause, as a multiple of the latency target.
// The band with the smallest allowance gives way first.
var queueAllowances = [bandCount]float64{InShare: 0.35, OverShare: 0.15, Bulk: 0.125}

const (
	// rateTimeConstant is the time over which a Rate and the fair rate are averaged.
	rateTimeConstant = 500 * time.Millisecond
	// A share above the guaranteed rate is at most each of these multiples.
	establishedRateFactor = 2
	fairRateFactor        = 8
	pointCapacityFactor   = 0.25
	// busyRateFactor is the fraction of the fair rate above which a tenant can be what fills the in-share window.
	busyRateFactor = 0.75

	// minWindowBytes is the least size of a window, and its additive increase.
	minWindowBytes = 16 << 10
	// catchUpWindowBytes limits the over-share and bulk bands of a group while a replica catches up.
	catchUpWindowBytes = 128 << 10
	// standingRoundCount is the number of round trips for which a delay must last to count as a queue.
	// It is also the number of probes whose median is the baseline.
	standingRoundCount = 3
	// cutFactor is the decrease of the in-share window per round trip, and the most that one late round trip takes
	// from the load that another window aims for.
	cutFactor = 0.75
	// goodputSlope extends the target that the allowances are fractions of, per unit of baseline above maxUsableBaseline.
	goodputSlope = 8
	// excessGain raises the in-share delay limit, as a multiple of the excess that a cut has not cured.
	excessGain = 4
	// unusedWindowFactor is the decrease per round trip of an over-share or bulk window that is not used.
	unusedWindowFactor = 0.95
	// steadyWindowFactor extends the in-share window for steady tenants, so that a short stall does not stop them.
	steadyWindowFactor = 2
	// pacingGain is the rate of the over-share and bulk bands, in windows per round trip.
	pacingGain = 1.25
	// bulkToOverShareRatio is what floods leave to imports.
	bulkToOverShareRatio = 1.0 / 3
)

// timing converts multiples of the latency target.
type timing struct{ latencyTarget time.Duration }

func (t timing) getTime(multiple float64) time.Duration {
	return scaleDuration(t.latencyTarget, multiple)
}

func (t timing) getSeconds(multiple float64) float64 {
	return multiple * float64(t.latencyTarget) * (1 / float64(time.Second))
}

// getDelayLimit returns the mean delay at which a band with allowance stops growing. The p99 latency is about twice that
// mean, so a longer baseline leaves less of the target to a queue. Once the target is out of reach, the queue grows
// instead, because it keeps the goodput on a path with jitter.
func (t timing) getDelayLimit(baseline time.Duration, allowance float64) time.Duration {
	baseline = max(baseline, t.getTime(minBaseline))
	usableBaseline := min(baseline, t.getTime(maxUsableBaseline))
	remainingTarget := t.latencyTarget - 2*(usableBaseline-t.getTime(minBaseline))
	extension := min(goodputSlope*(baseline-usableBaseline), t.getTime(steadyBurstTime))
	return baseline + scaleDuration(remainingTarget+extension, allowance)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(factor * float64(duration))
}
