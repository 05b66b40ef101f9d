package admission

import (
	"math"
	"slices"
	"time"
)

// Window limits the over-share and bulk work that this node's leaders have outstanding on one disk.
type Window struct {
	PathDelay
	// Slow is set while the disk's fsync service time is far above normal.
	Slow bool

	bands [bandCount]pacedWindow // Of OverShare and Bulk.
}

// NewWindow returns the window of an idle disk.
func NewWindow() *Window {
	idle := pacedWindow{bandWindow: bandWindow{sizeBytes: idleWindowBytes}}
	return &Window{bands: [bandCount]pacedWindow{OverShare: idle, Bulk: idle}}
}

// GetSize returns the larger of the over-share and bulk windows, in bytes of cost.
func (w *Window) GetSize() int {
	return int(max(w.bands[OverShare].sizeBytes, w.bands[Bulk].sizeBytes))
}

func (w *Window) recordAcknowledgment(s *Scheduler, now, proposedAt time.Duration) {
	isProbeRound := w.roundStart < w.probeEnd
	if w.recordDelay(now, proposedAt) && !isProbeRound {
		overShareBytes := w.bands[OverShare].peakBytes
		w.resizeBand(s, &w.bands[OverShare], s.getDelayLimit(w.baseline, w.getOverShareAllowance(s)), 0)
		w.resizeBand(s, &w.bands[Bulk], w.getBulkDelayLimit(s), bulkToOverShareRatio*float64(overShareBytes))
	}
}

// getOverShareAllowance rises to that of the in-share band as the disks' part of the delay falls from a half to none.
// A paced disk is busy with a short queue, but processors need a long one for their batches and to outlast their pauses.
func (w *Window) getOverShareAllowance(s *Scheduler) float64 {
	diskFraction := float64(s.localPath.GetStandingDelay()) / float64(max(w.GetStandingDelay(), 1))
	factor := 1 + max(0, 1-2*diskFraction)*(queueAllowances[InShare]/queueAllowances[OverShare]-1)
	return min(factor*s.getOverShareAllowance(), queueAllowances[InShare])
}

// getBulkDelayLimit counts from the lowest probe, so imports give way on a path whose delay varies.
// A window above one upload's grant has a lower limit, or it would starve a leader whose path is slightly longer.
func (w *Window) getBulkDelayLimit(s *Scheduler) time.Duration {
	baseline := max(slices.Min(w.probeDelays[:]), s.getTime(minBaseline))
	sizeFactor := math.Sqrt(math.Sqrt(min(maxGrantBytes/w.bands[Bulk].sizeBytes, 1)))
	return baseline + scaleDuration(max(s.latencyTarget, baseline), sizeFactor*queueAllowances[Bulk])
}

func (w *Window) resizeBand(s *Scheduler, band *pacedWindow, delayLimit time.Duration, minBytes float64) {
	delay := w.roundDelays[0]
	// A disk with a token bucket shows no delay until its tokens are spent, so the size doubles at most once per
	// latency target. Under the delay limit it falls slowly, so that it outlasts a pause of the load.
	maxBytes := band.sizeBytes * (1 + float64(max(delay, s.getTime(minBaseline)))/float64(s.latencyTarget))
	if delay < delayLimit && !s.inShare.cut.isActive {
		minBytes = max(minBytes, band.sizeBytes*unusedWindowFactor)
	}
	band.resize(max(min(delay, scaleDuration(delayLimit, 1/cutFactor)), w.GetStandingDelay()), delayLimit)
	band.sizeBytes = max(min(band.sizeBytes, maxBytes), minBytes)
	band.nanosecondsPerByte = float64(min(delay, delayLimit)) / (pacingGain * band.sizeBytes)
}

func (w *Window) isPausedByProbe(now time.Duration, band Band) bool {
	return now < w.probeEnd && w.bands[band].outstandingBytes >= minWindowBytes
}

// hasRoom reports whether band may take one more item now.
func (w *Window) hasRoom(s *Scheduler, band Band, isCatchingUp bool) bool {
	window := &w.bands[band]
	sizeBytes := window.sizeBytes
	if s.now < w.probeEnd || s.inShare.cut.isActive {
		sizeBytes = minWindowBytes
	} else if isCatchingUp {
		sizeBytes = min(sizeBytes, s.getCatchUpLimit(band))
	}
	return float64(window.outstandingBytes) < sizeBytes && !window.isPacing(s.now)
}

// getCatchUpLimit returns the largest window of band while a replica catches up. That of the over-share band grows with
// the commit delay outside the local disk: an election backlogs the busiest payers, and a long path must not starve them.
func (s *Scheduler) getCatchUpLimit(band Band) float64 {
	if band == Bulk {
		return catchUpWindowBytes
	}
	remoteDelay := s.inShare.GetStandingDelay() - s.localPath.GetStandingDelay()
	return catchUpWindowBytes * max(1, float64(remoteDelay)/float64(s.getTime(minBaseline)))
}

// pacedWindow spreads a window over its round trip. A disk that gets a whole window at once idles during its sync.
type pacedWindow struct {
	bandWindow
	nanosecondsPerByte float64
	pacedUntil         time.Duration
}

// recordAdmission keeps the unused time of at most one short round trip.
func (p *pacedWindow) recordAdmission(s *Scheduler, cost int) {
	p.addOutstanding(cost)
	start := min(max(p.pacedUntil, s.now-s.getTime(minBaseline)), s.now)
	p.pacedUntil = start + time.Duration(float64(cost)*p.nanosecondsPerByte)
}

func (p *pacedWindow) isPacing(now time.Duration) bool {
	return now < p.pacedUntil && p.outstandingBytes > 0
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

func (b *bandWindow) addOutstanding(cost int) {
	b.outstandingBytes += cost
	b.peakBytes = max(b.peakBytes, b.outstandingBytes)
}

// resize moves the size halfway to the load at which the delay would reach delayLimit if all of it were queueing.
// An unused window therefore stays small enough for any burst that fills it.
func (b *bandWindow) resize(delay, delayLimit time.Duration) {
	usedBytes := min(float64(max(b.peakBytes, idleWindowBytes)), b.sizeBytes)
	// The additive increase makes the windows of a disk's leaders converge.
	desiredBytes := usedBytes*float64(delayLimit)/float64(delay) + minWindowBytes
	b.sizeBytes = min(max(math.Sqrt(b.sizeBytes*desiredBytes), minWindowBytes), maxWindowBytes)
	b.peakBytes = 0
}
