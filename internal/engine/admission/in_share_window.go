package admission

import (
	"slices"
	"time"
)

// inShareWindow limits the in-share appends that this node's leaders have proposed and not committed. Its PathDelay is
// that of the commits, so it depends on no single replica. It holds at least the largest append.
type inShareWindow struct {
	PathDelay
	bandWindow
	// testedLimit allows for a delay that a cut has shown the band not to cause. Probes do not pause this band, so their
	// baseline would rise without bound under a queue of in-share appends that grows slowly.
	testedLimit    time.Duration
	newTenantBytes int // Admitted in this round trip.
	cut            windowCut
}

// windowCut is a series of round trips in which the window shrinks, and the other bands are held at their minimum.
type windowCut struct {
	isActive     bool
	startedAt    time.Duration
	initial      bandWindow
	initialDelay time.Duration
}

func (w *inShareWindow) getDelayLimit(t timing) time.Duration {
	return max(t.getDelayLimit(min(w.baseline, t.getTime(maxProbedBaseline)), queueAllowances[InShare]), w.testedLimit)
}

// recordCommit resizes the window once per round trip.
func (w *inShareWindow) recordCommit(t timing, now, proposedAt time.Duration) {
	if !w.recordDelay(now, proposedAt) {
		return
	}
	w.newTenantBytes = 0
	if hasProbedSinceCut := !w.isSampling && w.sampleStart > w.cut.startedAt; hasProbedSinceCut {
		w.testedLimit = min(w.testedLimit, t.getDelayLimit(slices.Max(w.probeDelays[:]), queueAllowances[InShare]))
	}
	delayLimit, standingDelay := w.getDelayLimit(t), w.GetStandingDelay()
	isHalved := w.peakBytes <= w.cut.initial.peakBytes/2 || w.sizeBytes <= maxPointBytes
	hasRisen := scaleDuration(standingDelay, cutFactor) > w.cut.initialDelay
	switch {
	case standingDelay <= delayLimit:
		w.cut.isActive = false
		w.resize(min(w.roundDelays[0], delayLimit), delayLimit)
		w.sizeBytes = max(w.sizeBytes, maxPointBytes)
	case !w.cut.isActive: // For one round trip, only the other bands give way.
		w.startCut(now)
	case isHalved && !hasRisen && standingDelay > scaleDuration(w.cut.initialDelay, cutFactor):
		w.undoCut(t)
	default:
		if isHalved || hasRisen {
			w.startCut(now)
		}
		// A gradual cut would let the other leaders fill the queue as fast as it drains.
		w.sizeBytes, w.peakBytes = max(w.sizeBytes*cutFactor, maxPointBytes), 0
	}
}

func (w *inShareWindow) startCut(now time.Duration) {
	w.cut = windowCut{isActive: true, startedAt: now, initial: w.bandWindow, initialDelay: w.GetStandingDelay()}
}

// undoCut ends a cut that has halved the load and left the delay, which throttling therefore does not cure.
// A delay just above the limit can be another leader's queue, so the limit rises in proportion to the excess.
func (w *inShareWindow) undoCut(t timing) {
	delayLimit, standingDelay := w.getDelayLimit(t), w.GetStandingDelay()
	w.testedLimit = min(t.getDelayLimit(standingDelay, queueAllowances[InShare]), delayLimit+excessGain*(standingDelay-delayLimit))
	initialBytes := max(w.cut.initial.sizeBytes, float64(w.cut.initial.peakBytes))
	w.sizeBytes = min(initialBytes*float64(w.testedLimit)/float64(delayLimit), maxWindowBytes)
	w.cut.isActive = false
}
