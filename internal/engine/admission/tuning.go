package admission

import "time"

// This file has all tuned numbers of the shares and the rates. journal/admission.md has their measurements.

// Times, as multiples of the latency target.
const (
	// shortDelay is the delay that counts as no harm. It sizes the pacers' bursts, and the margins above the baseline.
	shortDelay = 0.2
	// maxLateTime leaves the rest of the target to the client and its network.
	maxLateTime = 0.85
	// maxLagTime is the lag from which elastic work waits for a replica, and the most that a backlogged tenant is owed.
	maxLagTime = 2
	// stallTime is how long a replica, a group or a started upload may make no progress before nothing waits for it.
	stallTime = 10
	// burstTime sizes a tenant's token bucket, in time at its share.
	burstTime = 12.5
)

const (
	// rateTimeConstant is the time over which a Rate is averaged.
	rateTimeConstant = 500 * time.Millisecond
	// usageTimeConstant is the time over which a Demand is averaged.
	usageTimeConstant = 100 * time.Millisecond
	// settlingTime is the time in which a change of load reaches the other leaders, and a burst drains.
	settlingTime = 250 * time.Millisecond
	// noiseTimeConstant is the time in which a path's noise is forgotten.
	noiseTimeConstant = 8 * time.Second
	// memoryTimeConstant is the time in which a peak rate is forgotten.
	memoryTimeConstant = time.Minute

	// initialCapacity is the cost per second that a disk is assumed to take before anything is measured.
	initialCapacity = 64e6
	// The elastic rate is at least minElasticRate, and floorFraction of the in-share rate.
	minElasticRate = 3e6
	floorFraction  = 0.1
	// headroomFactor is the ratio of a share or a limit to the rate that has been used.
	headroomFactor = 2
	// maxShareFactor bounds an established share, as a multiple of the max-min part or the guaranteed rate.
	maxShareFactor = 8
	// minorFraction is the part of the elastic rate that imports have beside floods, and that is left during a catch-up.
	// It is also the most that one tenant establishes of the capacity, and of its fair rate while others wait.
	minorFraction = 0.25

	// A late flush multiplies the elastic rate by the ratio of the late delay to its own delay, to the power of this.
	decreaseExponent = 0.3
	// The capacity grows by up to probeGrowthRate per second at the rate that was last safe, and by maxGrowthRate more far below it.
	probeGrowthRate = 0.3
	maxGrowthRate   = 1.5
	// urgentGrowthRate replaces maxGrowthRate while a growing backlog is about to be refused.
	urgentGrowthRate = 20
	// confirmationCount is the number of repetitions that tell a trend from chance.
	confirmationCount = 3

	// diskCreditBytes is the elastic cost by which a healthy disk may lag behind the majority.
	diskCreditBytes = 8 << 20
)

// timing converts multiples of the latency target.
type timing struct{ latencyTarget time.Duration }

func (t timing) getTime(multiple float64) time.Duration {
	return scaleDuration(t.latencyTarget, multiple)
}

func (t timing) getSeconds(multiple float64) float64 {
	return multiple * float64(t.latencyTarget) * (1 / float64(time.Second))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(factor * float64(duration))
}

func divideDurations(dividend, divisor time.Duration) float64 {
	return float64(dividend) / float64(divisor)
}
