package wal

import (
	"slices"
	"time"
)

const (
	// A flush is slow after max(minSlowThreshold, slowFactor * baseline) for each maxBufferBytes
	// that it writes, so a backlog on a healthy disk is not slow.
	minSlowThreshold = 20 * time.Millisecond
	slowFactor       = 5
	// recoveryTime is how long flushes must be fast before the disk stops being slow.
	recoveryTime  = 200 * time.Millisecond
	probeInterval = 50 * time.Millisecond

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
	// isWaiting is true while a flush runs or waits for a segment, which began at waitStart.
	isWaiting, isProbe bool
	waitStart          time.Duration
	threshold          time.Duration
	baseline           time.Duration // A low quantile of the flush times that were not slow.

	isSlow                 bool
	slowStart, lastSlowEnd time.Duration
	hasTimer               bool

	flushCount       uint64
	samples          [flushSampleCount]time.Duration
	p50, p99         time.Duration
	percentileExpiry time.Duration
}

// IsSlow reports whether a flush exceeds the slow threshold now, or did within recoveryTime.
func (w *WAL) IsSlow() bool {
	health := &w.health
	if !health.isSlow && health.isWaiting && w.loop.Now()-health.waitStart >= health.threshold {
		health.isSlow, health.slowStart = true, health.waitStart+health.threshold
	}
	return health.isSlow
}

// GetSlowDuration returns how long IsSlow has been true without interruption.
func (w *WAL) GetSlowDuration() time.Duration {
	if !w.IsSlow() {
		return 0
	}
	return w.loop.Now() - w.health.slowStart
}

// GetHealth returns the current Health. The percentiles are up to 250 ms old.
func (w *WAL) GetHealth() Health {
	health, now := &w.health, w.loop.Now()
	if count := min(health.flushCount, flushSampleCount); count > 0 && now >= health.percentileExpiry {
		sorted := health.samples
		slices.Sort(sorted[:count])
		health.p50, health.p99, health.percentileExpiry = sorted[count/2], sorted[count*99/100], now+percentileLifetime
	}
	result := Health{
		FlushCount:    health.flushCount,
		UnsyncedBytes: w.endPosition - w.durablePosition,
		Slow:          w.IsSlow(),
		FlushP50:      health.p50,
		FlushP99:      health.p99,
	}
	if health.isWaiting {
		result.OldestFlushAge = now - health.waitStart
	}
	return result
}

// recordStall counts the wait for a segment as part of the next flush.
func (w *WAL) recordStall() { w.recordFlushStart(w.loop.Now(), 0, false) }

func (w *WAL) recordFlushStart(start time.Duration, writeBytes uint64, isProbe bool) {
	health := &w.health
	if !health.isWaiting {
		health.isWaiting, health.waitStart = true, start
	}
	health.isProbe = isProbe
	health.threshold = max(minSlowThreshold, slowFactor*health.baseline) * time.Duration(max(writeBytes, maxBufferBytes)) / maxBufferBytes
	w.scheduleHealthCheck()
}

func (w *WAL) recordFlushEnd(deviceTime time.Duration) {
	health, now := &w.health, w.loop.Now()
	flushTime := now - health.waitStart
	w.IsSlow()
	health.isWaiting = false
	if flushTime >= health.threshold {
		health.lastSlowEnd = now
	} else if now-health.lastSlowEnd >= recoveryTime {
		health.isSlow = false
	}
	w.scheduleHealthCheck()
	if health.isProbe {
		return
	}
	health.samples[health.flushCount%flushSampleCount] = flushTime
	health.flushCount++
	switch {
	case health.isSlow:
	case health.baseline == 0:
		health.baseline = min(flushTime, minSlowThreshold/slowFactor)
	case flushTime < health.baseline:
		health.baseline -= (health.baseline - flushTime) / 8
	default:
		health.baseline += min(flushTime-health.baseline, health.baseline) / 256
	}
	w.options.Pacer.RecordFlush(deviceTime, health.baseline)
}

// scheduleHealthCheck wakes the loop when the running flush becomes slow, and probes a slow disk
// that is idle.
func (w *WAL) scheduleHealthCheck() {
	health := &w.health
	if health.hasTimer || w.isStopped || w.IsSlow() == health.isWaiting {
		return
	}
	delay := probeInterval
	if health.isWaiting {
		delay = health.waitStart + health.threshold - w.loop.Now()
	}
	health.hasTimer = true
	w.loop.After(delay, func() {
		health.hasTimer = false
		if health.isSlow && !health.isWaiting && !w.isWritingAhead && !w.isStopped {
			w.startProbe()
		}
		w.scheduleHealthCheck()
	})
}
