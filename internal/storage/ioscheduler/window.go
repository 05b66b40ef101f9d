package ioscheduler

import (
	"math"
	"time"
)

const (
	// delayTargetDivisor is the latency target over window.delayTarget.
	delayTargetDivisor = 5
	// The window doubles in doublingTime without delay. It is steady while the mean excess of the delay over its
	// target, weighted by time, is toleratedExcess of that target. Commits arrive evenly in time, so this bounds their tail.
	doublingTime    = 500 * time.Millisecond
	toleratedExcess = 0.1
	// maxPenalty bounds how long one stall of another cause keeps the window small.
	maxPenalty    = 4 * doublingTime
	minWindowSize = 1.0 / 16
	// maxHandoffWeight bounds the part of the mean handoff time that one flush determines, as after a pause of the process.
	maxHandoffWeight = 1.0 / 64
	// baselineRiseTime is long, so that a standing queue does not pass for a slower disk.
	baselineRiseTime = 40 * time.Second
)

// window is the room for background jobs in the device's queue.
type window struct {
	// size is in operations of OperationBytes. Below 1, it is the part of their rate that postponable jobs keep.
	size        float64
	suspension  time.Duration // The time for which size does not grow.
	delayTarget time.Duration // For the time of a flush above baseline.
	baseline    time.Duration
	// processorExcess is the mean excess that handoffs would have as a flush's delay, over about a second. A lack of
	// processor time delays them as it does system calls, and postponing disk work would not help.
	processorExcess float64
	handoffTime     time.Duration // The mean over the flushes of about a second.
}

func (w *window) recordBaseline(elapsed, baseline time.Duration) {
	if w.baseline == 0 || baseline < w.baseline {
		w.baseline = baseline
	}
	w.baseline += time.Duration(float64(baseline-w.baseline) * min(float64(elapsed)/float64(baselineRiseTime), 1))
}

func (w *window) recordHandoff(elapsed, handoffTime time.Duration) {
	w.handoffTime += time.Duration(float64(handoffTime-w.handoffTime) * min(elapsed.Seconds(), maxHandoffWeight))
	w.processorExcess = w.processorExcess*math.Exp(-elapsed.Seconds()) + w.weighExcess(elapsed, w.baseline+handoffTime).Seconds()
}

// weighExcess returns the excess of a flush times the part of elapsed that it took.
func (w *window) weighExcess(elapsed, flushTime time.Duration) time.Duration {
	return time.Duration(min(float64(min(elapsed, flushTime))*w.getExcess(flushTime), toleratedExcess*float64(maxPenalty)))
}

// getExcess returns by how many times its target the delay of a flush exceeds that target.
func (w *window) getExcess(flushTime time.Duration) float64 {
	target := w.delayTarget
	if w.size > 1 { // A deeper queue gains little once it delays anything.
		target /= 2
	}
	return max(float64(flushTime-w.baseline)/float64(max(target, w.baseline))-1, 0)
}

// isQueued reports whether a flush has had a long delay that a lack of processor time does not explain.
func (w *window) isQueued(flushTime time.Duration) bool {
	return flushTime-w.baseline > max(3*w.delayTarget/2, w.baseline) && w.handoffTime < w.delayTarget
}

// adjustSize accounts for a flush that ended elapsed after the previous one. A size above 1 decays unless isFull.
func (w *window) adjustSize(elapsed, flushTime time.Duration, isFull bool) {
	excessLimit := toleratedExcess
	if w.size <= 1 {
		excessLimit += 2 * w.processorExcess // A thread waits for a processor after its write and after its sync.
	}
	// A penalty is a time of growth. One flush at most halves the window, and the rest of its penalty suspends growth.
	penalty := time.Duration(float64(w.weighExcess(elapsed, flushTime)) / excessLimit)
	shrinkTime, growthTime := min(penalty, doublingTime), max(elapsed-w.suspension, 0)
	w.suspension = min(max(w.suspension-elapsed, 0)+penalty-shrinkTime, maxPenalty)
	maxSize := float64(maxJobCount)
	if !isFull {
		if maxSize = max(w.size, 1); w.size > 1 {
			growthTime = -elapsed
		}
	}
	w.size = min(max(w.size*math.Exp2(float64(growthTime-shrinkTime)/float64(doublingTime)), minWindowSize), maxSize)
}
