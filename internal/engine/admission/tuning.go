package admission

import "time"

// This file has all tuned numbers of the shares and the rates. journal/admission.md has their measurements.

// Times, as multiples of the latency target.
const (
	// lateTime is the age from which an uncommitted append is late. The rest of the target is left to the client and its network.
	lateTime = 0.6
	// queueTime is what a path whose lowest delay is near or above lateTime may add to that delay before an append is late.
	queueTime = 0.4
	// pacingTime sizes the token bucket of a pacer.
	pacingTime = 0.15
	// sampleTime is the least length of a sample of the commits, and the lag at which elastic work waits for a replica.
	sampleTime = 2
	// stallTime is how long a replica, a group or a started upload may make no progress before nothing waits for it.
	stallTime = 10
	// burstTime sizes a tenant's token bucket, in time at its share.
	burstTime = 3
)

const (
	// rateTimeConstant is the time over which a Rate is averaged.
	rateTimeConstant = 500 * time.Millisecond
	// recoveryTime is how long a backlog may be that of an interruption, and the time over which late time is remembered.
	recoveryTime = 2 * time.Second
	// retryPeriod is the mean time after which a demoted tenant is served at its share again, and the longest time for
	// which a measurement of the capacity holds while the elastic rate is at its floor.
	retryPeriod = 10 * time.Second

	// initialCapacity is the cost per second that a disk is assumed to take before anything is measured.
	initialCapacity = 64e6
	minCapacity     = initialCapacity / 64
	// utilization is the part of the measured throughput that the shares divide.
	utilization = 0.8
	// responseRate is the relative change of the elastic rate per second: its fall while late, and its highest growth.
	responseRate = 10
	// growthRate is the highest relative growth of the elastic rate per second.
	growthRate = 3
	// maxLateFraction is the late fraction of the time at which the elastic rate has almost stopped growing.
	maxLateFraction = 0.006
	// floorFraction is the least elastic rate, as a part of the capacity.
	floorFraction = 0.125
	// bulkFraction is the part of the elastic rate that imports get beside floods, and that is left during a catch-up.
	bulkFraction = 0.25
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
