package admission

import "time"

// This file has every tuned number of the package. journal/shares.md has their measurements.

// Times, as multiples of the latency target.
const (
	// minBaseline is the least baseline delay. Leaders with faster paths therefore have equal delay limits.
	minBaseline = 0.125
	// maxProbedBaseline bounds the baseline that the in-share band takes from the probes.
	maxProbedBaseline = 0.25
	// probePeriod is the time between two measurements of a path's baseline.
	probePeriod = 32
	// stallTime is the age of an unacknowledged entry at which its replica counts as unreachable.
	stallTime = 10
	// burstTime sizes a tenant's token buckets, in time at their rates.
	burstTime = 12.5
	// promptTime is the longest wait of an append that counts toward its tenant's established rate.
	promptTime = 0.25
	// uploadStartTime is how long a started upload may reserve queue space without sending.
	uploadStartTime = 5
)

// queueAllowances is the delay above the baseline that each band may cause, as a multiple of the latency target.
// The band with the smallest allowance gives way first.
var queueAllowances = [bandCount]float64{InShare: 0.3, OverShare: 0.25, Bulk: 0.125}

const (
	// rateTimeConstant is the time over which a Rate and the fair rate are averaged.
	rateTimeConstant = 500 * time.Millisecond
	// A share is at most establishedRateFactor times the established rate, and fairRateFactor times the fair rate.
	establishedRateFactor = 2
	fairRateFactor        = 8

	// minWindowBytes is the least size of a window, and the unit of its additive increase.
	minWindowBytes = 16 << 10
	// standingRoundCount is the number of consecutive round trips with a high delay that shrinks a window.
	standingRoundCount   = 3
	steadyWindowFactor   = 2
	bulkToOverShareRatio = 1.0 / 3
	cutFactor            = 0.75
	// catchUpWindowBytes limits the other bands of a group while one of its replicas catches up.
	catchUpWindowBytes = 128 << 10
)

// timing converts multiples of the latency target to durations.
type timing struct{ latencyTarget time.Duration }

func (t timing) getTime(multiple float64) time.Duration {
	return time.Duration(multiple * float64(t.latencyTarget))
}

func (t timing) getSeconds(multiple float64) float64 {
	return multiple * float64(t.latencyTarget) * (1 / float64(time.Second))
}

// getDelayLimit returns the delay at which a band stops growing. A baseline above the latency target replaces that target.
func (t timing) getDelayLimit(baseline time.Duration, allowance float64) time.Duration {
	return max(baseline, t.getTime(minBaseline)) + time.Duration(allowance*float64(max(baseline, t.latencyTarget)))
}

func convertToDuration(seconds float64) time.Duration {
	return time.Duration(min(seconds, time.Hour.Seconds()) * float64(time.Second))
}
