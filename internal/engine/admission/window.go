package admission

import (
	"math"
	"time"
)

const (
	// idleWindowBytes is the load that any path is assumed to take without a queue.
	idleWindowBytes = 2 * minWindowBytes
	// initialWindowBytes is the size on a new path, whose first load is often the backlog of an election.
	initialWindowBytes = 2 * maxPointBytes
	// maxWindowBytes bounds the memory of uncommitted entries.
	maxWindowBytes = 16 << 20
)

// window limits the uncommitted cost of the over-share or the bulk band on one path, and spreads it over the round
// trip: a disk that gets a whole window at once idles during its sync.
type window struct {
	sizeBytes, minBytes float64
	outstandingBytes    int // Derived from log positions at each Scheduler.StartRound.
	peakBytes           int // The highest outstandingBytes of this round trip.
	// maxBytes falls with each late commit. The size controls the mean delay, and this bound controls its tail.
	maxBytes      float64
	timeSinceLate time.Duration

	// yieldedFraction lowers the least size and the additive increase. Pacing makes a size below one item effective.
	yieldedFraction float64
	// floorReduction lowers minWindowBytes, also as the unit of the additive increase. See windowFloor.
	floorReduction float64

	nanosecondsPerByte float64
	pacedUntil         time.Duration
}

func (w *window) addOutstanding(cost int) {
	w.outstandingBytes += cost
	w.peakBytes = max(w.peakBytes, w.outstandingBytes)
}

// recordAdmission keeps the unused time of at most one short round trip.
func (w *window) recordAdmission(s *Scheduler, cost int) {
	w.addOutstanding(cost)
	start := min(max(w.pacedUntil, s.now-s.getTime(minBaseline)), s.now)
	w.pacedUntil = start + time.Duration(float64(cost)*w.nanosecondsPerByte)
}

// isAtMinimum reports whether the window was in use in this round trip, at about its least size.
func (w *window) isAtMinimum() bool {
	return w.sizeBytes <= 1.5*w.minBytes && float64(w.peakBytes) >= w.minBytes/2
}

// adjustBound ends a round trip. The bound grows the faster, the longer no commit has been late.
func (w *window) adjustBound(isLate bool, lateDecrease float64, roundTime time.Duration) {
	if isLate {
		w.maxBytes, w.timeSinceLate = min(w.maxBytes, w.sizeBytes)*lateDecrease, 0
	} else {
		w.timeSinceLate += roundTime
		w.maxBytes *= 1 + divideDurations(roundTime, memoryTime)*divideDurations(w.timeSinceLate, rateTimeConstant)
	}
	w.maxBytes = max(min(w.maxBytes, maxWindowBytes), w.minBytes)
}

// resize ends a round trip, and moves the size toward the one at which the mean delay is delayLimit.
func (w *window) resize(t timing, delays *PathDelay, delayLimit time.Duration, minBytes float64) {
	delay := delays.rounds[0].getMean()
	ratio := divideDurations(delayLimit, delay)
	// One round trip can meet a stall or a pause of the other leaders, so only a lasting error moves the size fast.
	factor := math.Pow(min(max(ratio, 1/windowGain), windowGain), driftExponent)
	if standingDelay, highestMean := delays.getStandingDelay(), delays.getHighestMean(); standingDelay > delayLimit {
		factor = max(math.Sqrt(divideDurations(delayLimit, standingDelay)), 0.5)
	} else if highestMean < delayLimit {
		// A disk with a token bucket shows no delay until its tokens are spent, so the growth per time is bounded.
		factor = min(math.Sqrt(divideDurations(delayLimit, highestMean)), 1+divideDurations(delay, t.getTime(growthTime)))
	}
	// The additive increase makes the windows of a disk's leaders converge.
	unitBytes := minWindowBytes * (1 - w.floorReduction)
	sizeBytes := w.sizeBytes*factor + driftExponent*unitBytes*(1-w.yieldedFraction)
	// An unused window drifts down to the load at which the delay would reach its limit if all of it were queueing.
	safeBytes := float64(max(w.peakBytes, idleWindowBytes)) * max(ratio, windowGain)
	sizeBytes = min(sizeBytes, max(safeBytes, w.sizeBytes*math.Pow(windowGain, -driftExponent)))

	w.minBytes = max(minBytes, unitBytes) * (1 - w.yieldedFraction)
	w.sizeBytes, w.peakBytes = max(min(sizeBytes, w.maxBytes), w.minBytes), 0
	w.nanosecondsPerByte = float64(min(delay, delayLimit)) / (windowGain * w.sizeBytes)
}

// reduceSize scales the size by delayLimit / delay, which is below 1, but at most halves it. It scales the least size too,
// which dates from the last resize.
func (w *window) reduceSize(delay, delayLimit time.Duration) {
	factor := max(divideDurations(delayLimit, delay), 0.5)
	w.minBytes = max(w.minBytes*factor, min(w.minBytes, minWindowBytes))
	w.sizeBytes = max(w.sizeBytes*factor, w.minBytes)
	w.nanosecondsPerByte = float64(delayLimit) / (windowGain * w.sizeBytes)
}
