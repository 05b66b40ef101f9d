package admission

import (
	"math"
	"time"
)

// Window limits the over-share and bulk work that this node's leaders have outstanding on one disk.
type Window struct {
	PathDelay
	// Slow is set while the disk's fsync service time is far above normal.
	Slow bool
	// Headroom is the fraction by which a disk that has been stalling lowers the over-share band's load.
	Headroom float64

	bands [bandCount]bandWindow // Of OverShare and Bulk.
}

// NewWindow returns the window of an idle disk.
func NewWindow() *Window {
	return &Window{bands: [bandCount]bandWindow{OverShare: newBandWindow(), Bulk: newBandWindow()}}
}

// GetSize returns the larger of the over-share and bulk windows, in bytes of cost.
func (w *Window) GetSize() int {
	return int(max(w.bands[OverShare].sizeBytes, w.bands[Bulk].sizeBytes))
}

func (w *Window) recordAcknowledgment(s *Scheduler, now, proposedAt time.Duration) {
	isProbeRound := w.roundStart < w.probeEnd
	if !w.recordDelay(now, proposedAt) || isProbeRound {
		return
	}
	// These bands must give way before the in-share band does. A disk that commits do not wait for keeps its distance.
	maxLimit := s.getDelayLimit(s.inShare.getBaseline(s.timing), queueAllowances[OverShare]) + max(0, w.baseline-s.inShare.baseline)
	allowances := queueAllowances
	allowances[OverShare] *= s.getYieldFactor() * (1 - w.Headroom) * (1 - w.Headroom)
	for band := OverShare; band < bandCount; band++ {
		w.bands[band].resize(w.roundDelays[0], min(s.getDelayLimit(w.baseline, allowances[band]), maxLimit))
	}
}

// hasRoom reports whether one more item fits in band.
func (w *Window) hasRoom(now time.Duration, band Band, isCatchingUp bool) bool {
	sizeBytes := w.bands[band].sizeBytes
	switch {
	case now < w.probeEnd:
		sizeBytes = minWindowBytes
	case isCatchingUp:
		sizeBytes = min(sizeBytes, catchUpWindowBytes)
	case band == Bulk:
		sizeBytes = max(sizeBytes, bulkToOverShareRatio*float64(w.bands[OverShare].outstandingBytes))
	}
	return float64(w.bands[band].outstandingBytes) < sizeBytes
}

const (
	// idleWindowBytes is the load that any disk is assumed to take without a queue.
	idleWindowBytes = 2 * minWindowBytes
	// maxWindowBytes bounds the memory of uncommitted entries.
	maxWindowBytes = 16 << 20
)

// bandWindow is the delay controller of one band.
type bandWindow struct {
	sizeBytes        float64
	outstandingBytes int // Derived from log positions at each Scheduler.StartRound.
	peakBytes        int // The highest outstandingBytes of this round trip.
}

func newBandWindow() bandWindow { return bandWindow{sizeBytes: idleWindowBytes} }

func (b *bandWindow) addOutstanding(cost int) {
	b.outstandingBytes += cost
	b.peakBytes = max(b.peakBytes, b.outstandingBytes)
}

// resize moves the size halfway to the load at which the delay would reach delayLimit if all of it were queueing.
// An unused window therefore stays small enough for any burst that fills it.
func (b *bandWindow) resize(delay, delayLimit time.Duration) {
	usedBytes := min(float64(max(b.peakBytes, idleWindowBytes)), b.sizeBytes)
	desiredBytes := usedBytes * float64(delayLimit) / float64(delay)
	if delay < delayLimit {
		desiredBytes += minWindowBytes // The additive increase makes the windows of a disk's leaders converge.
	}
	b.sizeBytes = min(max(math.Sqrt(b.sizeBytes*desiredBytes), minWindowBytes), 2*b.sizeBytes, maxWindowBytes)
	b.peakBytes = 0
}
