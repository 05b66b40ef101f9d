package admission

import "time"

// This file has the tuned numbers of the shares and the bands. journal/pacing.md has their measurements.

// Times, as multiples of the latency target.
const (
	// shortDelay is the delay that counts as no harm: the queue and the burst that the in-share band may have,
	// and the longest wait of an append that still establishes its tenant's rate.
	shortDelay = 0.2
	// overShareDelay and bulkDelay are what those bands may add to the baseline. The one with less gives way first.
	overShareDelay = 0.15
	bulkDelay      = 0.125
	// minBaseline is the least baseline, so leaders with faster paths have equal delay limits.
	minBaseline = 0.125
	// lateCommitTime leaves the rest of the target to the client and its network.
	lateCommitTime = 0.7
	// longPathLateCommitTime replaces it on a baseline above shortDelay. The windows add more to such a baseline, so late
	// commits exceed the limit by more, and pauses of processors cause fewer of them. See journal/imports-with-shards.md.
	longPathLateCommitTime = 0.5
	// maxBulkDelay is the lag of a replica, and the delay of one commit on a fast path, from which imports give way.
	maxBulkDelay = 0.5
	// minFloorDelay is the mean delay up to which the least sizes of the windows do not give way.
	minFloorDelay = 0.4
	// growthTime is the least time in which a window grows by a factor of e.
	growthTime = 1.25
	// probePeriod is the time between two measurements of a path's baseline.
	probePeriod = 25
	// maxLagTime is the longest queue that a probe drains, that a replica may have beyond the commits, and that a
	// backlogged tenant can be owed.
	maxLagTime = 2
	// longQueueTime is the delay from which a full probe waits for as long as the delay falls to drainingFactor of itself.
	longQueueTime = 1.5
	// stallTime is how long a replica, a group or a started upload may make no progress before nothing waits for it.
	stallTime = 10
	// burstTime sizes a tenant's token bucket, in time at its share.
	burstTime = 12.5
	// minInterruptionTime is the least time without an append after which a tenant's share is retained.
	minInterruptionTime = 5
)

const (
	// rateTimeConstant is the time over which a Rate and the fair rate are averaged.
	rateTimeConstant = 500 * time.Millisecond
	// memoryTime is the time in which a path forgets late commits, and a node the rates of another leader's tenants.
	memoryTime = 5 * time.Second
	// announcementPeriod is the time between two calls of TakeEstablishedShares.
	announcementPeriod = time.Second
	// maxNoiseTime is the longest time for which stalls make a path noisy, and the time in which a steady rate falls.
	maxNoiseTime = 10 * time.Second
	// noiseTimeFactor is that time as a multiple of a stall. Stalls for a hundredth of the time set the 99th percentile.
	noiseTimeFactor = 100
	// overloadedNoiseFactor: see path.updateNoise.
	overloadedNoiseFactor = 3
	// A steady rate follows a higher one in steadyRateTimeConstant, up to steadyGrowthFactor times itself.
	steadyRateTimeConstant = time.Second
	steadyGrowthFactor     = 3
	// maxInterruptionTime is the time without an append after which a tenant counts as idle, and its share is forgotten.
	maxInterruptionTime = time.Minute
	// backlogDrainFactor is the time for which a share is retained, as a multiple of the interruption. A backlog drains in
	// that time unless the tenant's rate is above 8/9 of its share.
	backlogDrainFactor = 8

	// A share above the guaranteed rate is at most each of these multiples.
	establishedRateFactor = 2
	fairRateFactor        = 8
	pointCapacityFactor   = 0.25

	// standingRoundCount is the number of round trips for which a delay must last to count as a queue.
	standingRoundCount = 3
	// probeCount is the number of probes whose median is the baseline.
	probeCount = 5
	// lowestBaselineFactor is what one probe can raise PathDelay.lowestBaseline by.
	lowestBaselineFactor = 1.05
	// lateFactor is the multiple of the highest delay in the recent probes from which a commit can be late.
	lateFactor = 1.5
	// maxPeakFactor bounds what one probe adds to that delay, so that a stall which meets it excuses no later ones.
	maxPeakFactor = 4
	// drainingFactor: see longQueueTime.
	drainingFactor = 0.7

	// inShareGain is the rate of the in-share band, as a multiple of its usual rate.
	inShareGain = 1.5
	// maxSteadyFraction is the part of that rate that the appends of steady tenants can take from the others.
	maxSteadyFraction = 0.75
	// decreaseFactor is inShareGain while the band drains its queue, and the decrease of a window after a late commit.
	decreaseFactor = 0.9
	// windowGain is the rate of the other bands in windows per round trip, and bounds the error of one round trip.
	windowGain = 1.25
	// driftExponent is the part of its error that a window corrects in a round trip, unless the error lasts.
	driftExponent = 0.125
	// minWindowBytes is the least size of a window, unless it gives way.
	minWindowBytes = 16 << 10
	// A probe multiplies windowFloor.fraction by minFloorFactor to maxFloorFactor, down to minFloorFraction.
	minFloorFactor   = 0.25
	maxFloorFactor   = 1.2
	minFloorFraction = 0.02
	// diskCreditBytes is the over-share and bulk cost by which a healthy disk may lag behind the majority.
	diskCreditBytes = 8 << 20
	// bulkToOverShareRatio is what floods leave to imports.
	bulkToOverShareRatio = 1.0 / 3
	// maxDisplacedFraction is the part of the bulk band's recent cost that point appends may take. Without it, a flood
	// that pauses once per MaxQueueTime would take all.
	maxDisplacedFraction = 0.25

	// bulkRateTimeConstant and bulkIntegralTime are the averaging and integration times of a bulkRateMeter.
	bulkRateTimeConstant = 200 * time.Millisecond
	bulkIntegralTime     = time.Second
	// bulkRateTolerance is the ratio to a neighbor's bulk rate above which a leader gives way. At 1, noise makes all give way.
	bulkRateTolerance = 1.15
	// minBulkFactor bounds bulkRateMeter.integral. The delay allowance keeps minBulkAllowanceFactor, so that a leader
	// still gets the capacity that its neighbor cannot use.
	minBulkFactor          = 0.05
	minBulkAllowanceFactor = 0.25
)

// timing converts multiples of the latency target.
type timing struct {
	latencyTarget time.Duration
	// Busy processors need a deep pipeline for their batches, so less work in flight would lower their capacity.
	hasBusyProcessors bool
}

// getShortWait returns the longest wait of an append that still establishes its tenant's rate.
func (t timing) getShortWait() time.Duration {
	if t.hasBusyProcessors { // Their rounds are longer.
		return t.getTime(2 * shortDelay)
	}
	return t.getTime(shortDelay)
}

func (t timing) getTime(multiple float64) time.Duration {
	return scaleDuration(t.latencyTarget, multiple)
}

func (t timing) getSeconds(multiple float64) float64 {
	return multiple * float64(t.latencyTarget) * (1 / float64(time.Second))
}

// getDelayLimit adds a multiple of the latency target to baseline. A baseline above shortDelay gets more in
// proportion, because it varies more.
func (t timing) getDelayLimit(baseline time.Duration, multiple float64) time.Duration {
	baseline = max(baseline, t.getTime(minBaseline))
	return baseline + scaleDuration(max(t.latencyTarget, scaleDuration(baseline, 1/shortDelay)), multiple)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(factor * float64(duration))
}

func divideDurations(dividend, divisor time.Duration) float64 {
	return float64(dividend) / float64(divisor)
}
