package admission

import (
	"time"
)

const (
	minWindowBytes = 64 << 10
	maxWindowBytes = 8 << 20
	// minOverShareBytes is the least value of Scheduler.getOverShareFloor.
	minOverShareBytes = 96 << 10
	// increaseBytes is the additive increase of a disk per round trip, over all its leaders.
	increaseBytes = 24 << 10
	// targetQueueDelay is the delay above the baseline that elastic work may cause. See journal/credits.md.
	targetQueueDelay = 2500 * time.Microsecond
	// maxJitterAllowance bounds how far jitter raises the target. Other leaders' queues look like jitter too.
	maxJitterAllowance = 3 * time.Millisecond
	// Bulk work is paced at pacingGain windows per round trip, with a burst of pacingBurstTime. A whole
	// window at once would be a queue in front of the next payments.
	pacingGain      = 1.1
	pacingBurstTime = 2 * time.Millisecond
	// baselinePeriod is how long a baseline holds before a higher one can replace it.
	baselinePeriod = 5 * time.Second
	// stepConfirmationTime is how long every delay must exceed the baseline by standingDelay to count as a step in the disk's latency.
	stepConfirmationTime = 300 * time.Millisecond
)

// Window limits the elastic work that this node's leaders have outstanding on one disk. It follows
// the delay from proposal to durable acknowledgment, which covers the network, CPU and disk queues.
type Window struct {
	// Slow is set while the disk's fsync service time is far above normal.
	Slow bool
	// Contended is set while any leader has elastic work waiting for the disk.
	Contended bool
	// WeightShare is this node's fraction of the backlogged weight that feeds the disk. It scales the
	// additive increase, so the leaders' windows converge to the ratio of their weights.
	WeightShare float64
	// Headroom is the fraction by which a disk that has been stalling lowers the over-share floor. While that band
	// has work, it lowers the delay target too. Bulk work alone is left to its pacing.
	Headroom float64

	sizeBytes    float64
	outstanding  [bandCount]int // Derived from log positions at each Dispatch.
	pacingCredit float64        // Bulk cost that may be admitted as of pacedAt.
	pacedAt      time.Duration
	limited      bool // The window has held back work in this round.

	baseline      time.Duration
	periodMinimum time.Duration // Lowest delay of this period.
	quietBalance  int           // This period's samples with little load on the disk, minus the others.
	jitter        time.Duration // Moving average of the delay above the baseline while isUnloaded.
	periodEnd     time.Duration
	stepStart     time.Duration // Since when every delay has exceeded the baseline by standingDelay.
	stepMinimum   time.Duration // Lowest of those delays; 0 if the last delay was not one.
	roundStart    time.Duration
	roundDelaySum time.Duration
	roundSamples  int
	delay         time.Duration // Mean of the last round.
}

// NewWindow returns a window at its floor.
func NewWindow() *Window { return &Window{sizeBytes: minWindowBytes, WeightShare: 1} }

// GetSize returns the window in bytes of cost.
func (w *Window) GetSize() int { return int(w.sizeBytes) }

// GetDelays returns the recent delay and its baseline.
func (w *Window) GetDelays() (delay, baseline time.Duration) { return w.delay, w.baseline }

func (w *Window) countElasticBytes() int { return w.outstanding[OverShare] + w.outstanding[Bulk] }

// isUnloaded reports whether too little elastic work is outstanding to build a queue.
func (w *Window) isUnloaded() bool {
	return w.outstanding[OverShare] <= minOverShareBytes+minWindowBytes && w.outstanding[Bulk] <= 2*minWindowBytes && w.sizeBytes < 2*minWindowBytes ||
		w.countElasticBytes() == 0
}

// recordDelay adjusts the window once per round trip: at the first acknowledgment of an entry that
// was proposed after the last adjustment.
func (w *Window) recordDelay(now, proposedAt time.Duration) {
	delay := max(now-proposedAt, 1)
	w.updateBaseline(now, delay)
	w.roundDelaySum += delay
	w.roundSamples++
	if proposedAt < w.roundStart {
		return
	}
	w.delay = w.roundDelaySum / time.Duration(w.roundSamples)
	// Delay that remains without an elastic queue would otherwise hold the window at its floor. See journal/scale.md.
	if w.isUnloaded() {
		w.jitter += (min(w.delay-w.baseline, 2*w.baseline) - w.jitter) / 32
	}
	allowance := max(targetQueueDelay, w.baseline/4, min(2*w.jitter, maxJitterAllowance))
	if w.outstanding[OverShare] > 0 {
		allowance = time.Duration(float64(allowance) * (1 - w.Headroom) * (1 - w.Headroom))
	}
	switch excess := w.delay - w.baseline - allowance; {
	case excess > 0:
		w.sizeBytes *= max(0.5, 1-0.8*float64(excess)/float64(w.delay))
	case w.limited && excess < -allowance/2:
		w.sizeBytes += w.WeightShare * (increaseBytes + w.sizeBytes/8)
	case w.limited:
		w.sizeBytes += w.WeightShare * increaseBytes
	}
	w.sizeBytes = min(max(w.sizeBytes, minWindowBytes), maxWindowBytes)
	w.roundStart, w.roundDelaySum, w.roundSamples, w.limited = now, 0, 0, false
}

// updateBaseline lets the baseline fall at once. It rises to a period's lowest delay only if the
// period had little load, or if that delay is more than a window at its target would cause.
// Otherwise the leaders' targets would climb on each other's queues.
func (w *Window) updateBaseline(now, delay time.Duration) {
	if w.baseline == 0 || delay < w.baseline {
		w.baseline = delay
	}
	if w.periodMinimum == 0 || delay < w.periodMinimum {
		w.periodMinimum = delay
	}
	switch {
	case delay < w.baseline+standingDelay:
		w.stepMinimum = 0
	case w.stepMinimum == 0:
		w.stepStart, w.stepMinimum = now, delay
	default:
		w.stepMinimum = min(w.stepMinimum, delay)
	}
	if w.Contended || w.countElasticBytes() > 0 || w.outstanding[InShare] > minPointLimit/2 {
		w.quietBalance--
	} else {
		w.quietBalance++
	}
	if now >= w.periodEnd {
		if w.quietBalance > 0 || w.periodMinimum > w.baseline+targetQueueDelay*3/4 {
			w.baseline = min(w.periodMinimum, 2*w.baseline+time.Millisecond)
		}
		w.periodMinimum, w.quietBalance, w.periodEnd = 0, 0, now+baselinePeriod
	}
}

// adoptDelayStep raises the baseline to a delay that has outlasted the window's shrinking, on a disk that commits do not wait for.
// One that is slower than before, but not flagged slow, would otherwise hold all elastic work at the floor for several periods.
func (w *Window) adoptDelayStep(now, commitDelay time.Duration) {
	if w.stepMinimum > commitDelay+targetQueueDelay && w.stepMinimum < overdueDelay && now-w.stepStart > stepConfirmationTime && !w.Slow {
		w.baseline, w.periodMinimum, w.stepMinimum = w.stepMinimum, w.stepMinimum, 0
	}
}

// hasRoom reports whether one more item of class fits. atFloor sizes the window at its minimum.
func (w *Window) hasRoom(class elasticClass, atFloor bool, overShareFloor int) bool {
	size := int(w.sizeBytes)
	if atFloor {
		size = minWindowBytes
	}
	overShare, bulk := w.outstanding[OverShare], w.outstanding[Bulk]
	if class != overSharePoint && w.pacingCredit <= 0 && bulk > 0 {
		w.limited = w.limited || !atFloor
		return false
	}
	var hasRoom bool
	switch class {
	case bulkFloor:
		return bulk < size/4
	case overSharePoint:
		hasRoom = overShare < max(size-min(bulk, size/4), overShareFloor)
	case bulkRemainder:
		hasRoom = overShare+bulk < size
	}
	w.limited = w.limited || !hasRoom && !atFloor
	return hasRoom
}

// refillPacing adds the credit for the time since the last call.
func (w *Window) refillPacing(now time.Duration) {
	rate := pacingGain * w.sizeBytes / max(w.delay, time.Microsecond).Seconds()
	w.pacingCredit = min(max(w.pacingCredit, -minWindowBytes)+rate*(now-w.pacedAt).Seconds(), rate*pacingBurstTime.Seconds())
	w.pacedAt = now
}

func (w *Window) recordAdmission(band Band, cost int) {
	w.outstanding[band] += cost
	if band == Bulk {
		w.pacingCredit -= float64(cost)
	}
}
