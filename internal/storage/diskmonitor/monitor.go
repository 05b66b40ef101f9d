// Package diskmonitor estimates the service time of one disk from its WAL's flushes. It has no I/O and no clock.
package diskmonitor

import (
	"cmp"
	"time"
)

const (
	// DefaultLatencyTarget applies until the cluster's target is known.
	DefaultLatencyTarget = 20 * time.Millisecond

	// A flush is slow after the latency target, or slowFactor times the baseline, for each flushUnitBytes
	// that it writes. A backlog on a healthy disk is therefore not slow.
	slowFactor     = 5
	flushUnitBytes = 1 << 20
	// recoveryTime is how many latency targets flushes must be fast for before the disk stops being slow.
	recoveryTime = 10
	// The baseline moves by these fractions of its distance from a flush time, so it is a low quantile.
	baselineFallDivisor = 8
	baselineRiseDivisor = 256
)

// Monitor follows the oldest running flush. The zero value is ready to use. It is not safe for concurrent use.
type Monitor struct {
	latencyTarget time.Duration
	baseline      time.Duration

	isFlushing           bool
	flushStart, deadline time.Duration // The running flush is slow from deadline on.

	wasSlow     bool // At the end of the last flush.
	lastSlowEnd time.Duration
}

func (m *Monitor) getLatencyTarget() time.Duration {
	return cmp.Or(m.latencyTarget, DefaultLatencyTarget)
}

// SetLatencyTarget sets the commit latency from which the times derive.
func (m *Monitor) SetLatencyTarget(latencyTarget time.Duration) { m.latencyTarget = latencyTarget }

// RecordFlushStart states that the oldest flush began at start and waits for sizeBytes to be written.
// If a flush is running already, it keeps its start.
func (m *Monitor) RecordFlushStart(start time.Duration, sizeBytes uint64) {
	if m.isFlushing && start >= m.deadline {
		return
	}
	if !m.isFlushing {
		m.isFlushing, m.flushStart = true, start
	}
	unitCount := max(float64(sizeBytes)/flushUnitBytes, 1)
	m.deadline = m.flushStart + time.Duration(unitCount*float64(m.getUnitTimeout()))
}

// getUnitTimeout returns the time after which a flush of flushUnitBytes is slow. A baseline that has reached the
// latency target excuses nothing, or a disk that slows down gradually would never be slow.
func (m *Monitor) getUnitTimeout() time.Duration {
	if m.baseline >= m.getLatencyTarget() {
		return m.getLatencyTarget()
	}
	return max(m.getLatencyTarget(), slowFactor*m.baseline)
}

// RecordFlushEnd ends the running flush, and returns its time. A flush without writes does not change the baseline.
func (m *Monitor) RecordFlushEnd(now time.Duration, hasWritten bool) time.Duration {
	flushTime := now - m.flushStart
	if now >= m.deadline {
		m.wasSlow, m.lastSlowEnd = true, now
	} else if now-m.lastSlowEnd >= m.GetRecoveryTime() {
		m.wasSlow = false
	}
	m.isFlushing = false
	switch {
	case m.wasSlow || !hasWritten:
	case m.baseline == 0:
		m.baseline = min(flushTime, m.getLatencyTarget()/slowFactor)
	case flushTime < m.baseline:
		m.baseline -= (m.baseline - flushTime) / baselineFallDivisor
	default:
		m.baseline += min(flushTime-m.baseline, m.baseline) / baselineRiseDivisor
	}
	return flushTime
}

// GetBaseline returns the time of a flush without a queue, or 0 before the first flush.
func (m *Monitor) GetBaseline() time.Duration { return m.baseline }

// GetRecoveryTime returns how long a slow disk's flushes must be fast before it is no longer slow.
func (m *Monitor) GetRecoveryTime() time.Duration { return recoveryTime * m.getLatencyTarget() }

// GetDeadline returns the time from which the running flush is slow, and whether a flush is running.
func (m *Monitor) GetDeadline() (deadline time.Duration, isFlushing bool) {
	return m.deadline, m.isFlushing
}

// GetFlushAge returns the age of the running flush, or 0.
func (m *Monitor) GetFlushAge(now time.Duration) time.Duration {
	if !m.isFlushing {
		return 0
	}
	return now - m.flushStart
}

// IsSlow reports whether the running flush is slow, or the disk has not recovered from an earlier one.
func (m *Monitor) IsSlow(now time.Duration) bool {
	return m.wasSlow || m.isFlushing && now >= m.deadline
}
