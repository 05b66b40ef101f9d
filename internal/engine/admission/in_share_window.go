package admission

import (
	"slices"
	"time"
)

// inShareWindow limits the in-share appends that this node's leaders have proposed and not committed. Its PathDelay is
// that of the commits, so it depends on no single replica.
type inShareWindow struct {
	PathDelay
	bandWindow
	// testedBaseline is a delay that a cut has shown the band not to cause. Probes do not pause this band, so their
	// baseline would rise without bound under a queue of in-share appends that grows slowly.
	testedBaseline time.Duration
	cut            windowCut
}

// windowCut is a series of round trips in which a window shrinks.
type windowCut struct {
	isActive     bool
	startedAt    time.Duration
	initial      bandWindow
	initialDelay time.Duration
}

func (w *inShareWindow) getBaseline(t timing) time.Duration {
	return max(min(w.baseline, t.getTime(maxProbedBaseline)), w.testedBaseline)
}

func (w *inShareWindow) getDelayLimit(t timing) time.Duration {
	return t.getDelayLimit(w.getBaseline(t), queueAllowances[InShare])
}

// recordCommit resizes the window once per round trip. It undoes a cut that has halved the load and left the delay,
// since throttling does not cure that delay.
func (w *inShareWindow) recordCommit(t timing, now, proposedAt time.Duration) {
	if !w.recordDelay(now, proposedAt) {
		return
	}
	cut := &w.cut
	if hasProbedSinceCut := !w.isSampling && w.sampleStart > cut.startedAt; hasProbedSinceCut {
		w.testedBaseline = min(w.testedBaseline, slices.Max(w.probeDelays[:]))
	}
	delayLimit, standingDelay := w.getDelayLimit(t), w.GetStandingDelay()
	isHalved := w.peakBytes <= cut.initial.peakBytes/2 || w.sizeBytes <= idleWindowBytes
	switch {
	case standingDelay <= delayLimit:
		cut.isActive = false
		w.resize(min(w.roundDelays[0], delayLimit), delayLimit)
		return
	case cut.isActive && isHalved && standingDelay > time.Duration(cutFactor*float64(cut.initialDelay)):
		// A delay just above the limit can be another leader's queue, so the margin is at most the excess.
		margin := t.getDelayLimit(standingDelay, queueAllowances[InShare]) - standingDelay
		w.testedBaseline, cut.isActive = standingDelay-max(0, margin-2*(standingDelay-delayLimit)), false
		w.sizeBytes = min(cut.initial.sizeBytes*float64(w.getDelayLimit(t))/float64(delayLimit), maxWindowBytes)
		return
	case !cut.isActive || isHalved:
		*cut = windowCut{isActive: true, startedAt: now, initial: w.bandWindow, initialDelay: standingDelay}
	}
	// A gradual cut would let the other leaders fill the queue as fast as it drains.
	w.sizeBytes, w.peakBytes = max(w.sizeBytes*cutFactor, idleWindowBytes), 0
}
