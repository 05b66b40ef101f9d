package pacer

import "time"

const (
	// A stall begins with a flush that takes stallDelay more than its baseline, and stallFactor times as long, beyond the
	// time that the disk needs for this node's bytes. It ends after stallGapTime without one, so a disk that stays slow
	// has had a single stall.
	stallDelay   = 8 * time.Millisecond
	stallFactor  = 3
	stallGapTime = 200 * time.Millisecond
	// The headroom settles where a stall begins about every 10 s. See journal/credits.md.
	headroomPerStall       = 0.1
	headroomDecayPerSecond = 0.01
	// maxHeadroom bounds the throughput that is lost on a disk whose stalls do not depend on its load.
	maxHeadroom = 0.4
)

// stallTracker derives a disk's headroom from how often its flushes stall.
type stallTracker struct {
	headroom     float64       // As of stallEnd.
	stallEnd     time.Duration // stallGapTime after the last delayed flush.
	lastFlushEnd time.Duration
	// transferredBytes counts what the WAL and the background jobs have completed since lastFlushEnd.
	transferredBytes int
}

// recordFlush takes writeRate, which the disk has been achieving, as a lower bound of its bandwidth.
func (t *stallTracker) recordFlush(now, flushTime, baseline time.Duration, writeRate float64) {
	serviceTime := min(flushTime, now-t.lastFlushEnd) // Without the wait for an earlier flush.
	excessTime, transferredBytes := serviceTime-max(baseline+stallDelay, stallFactor*baseline), t.transferredBytes
	t.lastFlushEnd, t.transferredBytes = now, 0
	if excessTime.Seconds()*writeRate <= float64(transferredBytes) {
		return
	}
	t.headroom = t.getHeadroom(now)
	if now-flushTime >= t.stallEnd {
		t.headroom = min(t.headroom+headroomPerStall, maxHeadroom)
	}
	t.stallEnd = now + stallGapTime
}

func (t *stallTracker) getHeadroom(now time.Duration) float64 {
	return max(0, t.headroom-headroomDecayPerSecond*max(0, now-t.stallEnd).Seconds())
}

// GetHeadroom returns the fraction by which floods should stay below their usual limits. The
// mean delay, which sets those limits, hides a device that slows down for moments and then queues all writes.
func (p *Pacer) GetHeadroom() float64 { return p.stalls.getHeadroom(p.loop.Now()) }
