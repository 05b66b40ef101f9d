package admission

// windowFloor scales the least sizes of a path's windows. They assume disks that deliver point_capacity, and on slower
// ones they alone build a queue. Only a probe tells that queue from a longer path, so the scale changes once per probe.
type windowFloor struct {
	fraction float64

	// Of the round trips since the last probe: their mean and lowest delays, and in how many a least size set the load.
	meanDelays, lowestDelays delaySamples
	limitedCount             int
}

func (f *windowFloor) recordRoundTrip(round *delaySamples, isLimited bool) {
	f.meanDelays.addSample(round.getMean())
	f.lowestDelays.addSample(round.lowest)
	if isLimited {
		f.limitedCount++
	}
}

// finishProbe moves fraction toward the one at which the least sizes add overShareDelay to the probe's delay.
func (f *windowFloor) finishProbe(t timing, delays *PathDelay) {
	factor, baseline := maxFloorFactor, max(delays.baseline, delays.probeDelays[0])
	// Jitter and pauses raise the mean delay of a round trip, but only a queue raises its lowest.
	if 2*f.limitedCount > f.meanDelays.sampleCount && f.lowestDelays.getMean() > baseline {
		ratio := divideDurations(max(baseline+t.getTime(overShareDelay), t.getTime(minFloorDelay)), f.meanDelays.getMean())
		factor = min(max(ratio*ratio, minFloorFactor), maxFloorFactor)
	}
	*f = windowFloor{fraction: min(max(f.fraction*factor, minFloorFraction), 1)}
}
