package wal

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/diskmonitor"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

const (
	// probesPerRecovery is the number of syncs with which an idle disk shows that it is no longer slow.
	probesPerRecovery = 4

	flushSampleCount   = 512
	percentileLifetime = 250 * time.Millisecond
)

// Health describes the service time of the WAL's disk.
type Health struct {
	OldestFlushAge     time.Duration // Age of the running flush, or zero.
	FlushCount         uint64
	UnsyncedBytes      uint64
	Slow               bool
	FlushP50, FlushP99 time.Duration // Over the last 512 flushes.
}

type healthState struct {
	monitor  diskmonitor.Monitor
	isProbe  bool // The running flush writes nothing.
	hasTimer bool

	flushCount       uint64
	samples          [flushSampleCount]time.Duration
	p50, p99         time.Duration
	percentileExpiry time.Duration
}

// SetLatencyTarget sets the commit latency by which flushes count as slow, and background jobs as delaying them.
func (w *WAL) SetLatencyTarget(latencyTarget time.Duration) {
	w.options.IOScheduler.SetLatencyTarget(latencyTarget)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.health.monitor.SetLatencyTarget(latencyTarget)
}

// IsSlow reports whether a flush exceeds the slow threshold now, or did recently.
func (w *WAL) IsSlow() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isSlow()
}

func (w *sharedLog) isSlow() bool { return w.health.monitor.IsSlow(w.loop.Now()) }

// GetHealth returns the current Health. The percentiles are up to 250 ms old.
func (w *WAL) GetHealth() Health {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	health, now := &w.health, w.loop.Now()
	if count := min(health.flushCount, flushSampleCount); count > 0 && now >= health.percentileExpiry {
		sorted := health.samples
		slices.Sort(sorted[:count])
		health.p50, health.p99, health.percentileExpiry = sorted[count/2], sorted[count*99/100], now+percentileLifetime
	}
	return Health{
		OldestFlushAge: health.monitor.GetFlushAge(now),
		FlushCount:     health.flushCount,
		UnsyncedBytes:  w.GetUnsyncedBytes(),
		Slow:           health.monitor.IsSlow(now),
		FlushP50:       health.p50,
		FlushP99:       health.p99,
	}
}

// recordStall counts the wait for a segment as part of the next flush.
func (w *sharedLog) recordStall() { w.recordFlushStart(w.loop.Now(), 0, false) }

func (w *sharedLog) recordFlushStart(start time.Duration, writeBytes uint64, isProbe bool) {
	w.health.monitor.RecordFlushStart(start, writeBytes)
	w.health.isProbe = isProbe
	w.scheduleHealthCheck()
}

func (w *sharedLog) recordFlushEnd(ended *flush, sizeBytes int) {
	health := &w.health
	flushTime := health.monitor.RecordFlushEnd(w.loop.Now(), !health.isProbe)
	w.scheduleHealthCheck()
	if health.isProbe {
		return
	}
	health.samples[health.flushCount%flushSampleCount] = flushTime
	health.flushCount++
	sample := ioscheduler.Flush{
		SizeBytes: sizeBytes, DeviceTime: ended.deviceTime, HandoffTime: ended.handoffTime, Baseline: health.monitor.GetBaseline(),
	}
	w.callUnlocked(func() { w.options.IOScheduler.RecordFlush(sample) })
}

// scheduleHealthCheck wakes the loop when the running flush becomes slow, and probes a slow disk
// that is idle.
func (w *sharedLog) scheduleHealthCheck() {
	health := &w.health
	deadline, isFlushing := health.monitor.GetDeadline()
	if health.hasTimer || w.isStopped || w.isSlow() == isFlushing {
		return
	}
	delay := health.monitor.GetRecoveryTime() / probesPerRecovery
	if isFlushing {
		delay = deadline - w.loop.Now()
	}
	health.hasTimer = true
	w.loop.After(delay, func() {
		health.hasTimer = false
		if _, isFlushing := health.monitor.GetDeadline(); !isFlushing && w.isSlow() && w.writeAheadCount == 0 && !w.isStopped {
			w.startProbe()
		}
		w.scheduleHealthCheck()
	})
}
