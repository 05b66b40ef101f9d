package ioscheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	calibrationWriterCount = 4
	// calibrationPeriodCount is the number of equal periods between stalls over which a limit is measured. A measurement is
	// abandoned after twice as many stalls.
	calibrationPeriodCount = 6
	// A disk has no token bucket if it writes for maxBurstTime, or maxBurstBytes, without a stall.
	maxBurstTime  = 250 * time.Millisecond
	maxBurstBytes = 256 << 20
	// The pause after a calibration that has lowered no limit doubles from probeTime to maxCalibrationPause.
	maxCalibrationPause = 10 * time.Minute
)

// calibrationWriteBytes are the sizes of the writes that exhaust each resource.
var calibrationWriteBytes = [resourceCount]int{byteResource: OperationBytes, operationResource: vfs.BlockBytes}

// WriteFunc starts a write of sizeBytes, at most OperationBytes, that bypasses the page cache. It calls done in a later
// event of the scheduler's loop, with the times at which the system call started and ended.
type WriteFunc func(sizeBytes int, done func(start, end time.Duration, err error))

// calibration measures a disk's limits by saturating it with writes, one resource at a time. What a saturated disk
// delivers is its capacity, whatever has caused the stalls that led to the calibration.
type calibration struct {
	write       WriteFunc
	measurement *measurement // Nil unless one is running.
	pause       time.Duration
	pausedUntil time.Duration
}

// measurement is the part of a calibration for one resource.
type measurement struct {
	resourceIndex int
	isFirst       bool // It belongs to the calibration at the start.
	// byteRate is what the disk has delivered during the measurement of bytes, if that has preceded this one.
	byteRate   float64
	start      time.Duration
	startTotal load
	series     stallSeries
	allStalls  stallSeries // From the first stall to the last, whatever their intervals.
	stallCount int
	// Since the start or the last stall.
	burstStart time.Duration
	burstBytes int
}

func (m *measurement) recordStall() {
	if m.stallCount++; m.stallCount == 1 {
		m.allStalls = m.series
	}
	m.allStalls.end, m.allStalls.endTotal, m.burstStart, m.burstBytes = m.series.end, m.series.endTotal, m.series.end, 0
}

// getResult returns the rates between evenly spaced stalls. Large flushes can shift their ends, so it also accepts
// uneven ones if the disk has delivered less than the budget of its known byteLimit.
func (m *measurement) getResult(byteLimit float64) (delivered rates, isConclusive bool) {
	switch {
	case m.series.periodCount >= calibrationPeriodCount:
		return m.series.getRates(), true
	case m.resourceIndex != byteResource || m.stallCount <= calibrationPeriodCount:
		return rates{}, false
	default:
		delivered = m.allStalls.getRates()
		return delivered, !m.isFirst && delivered[byteResource] < (1-2*tolerance)*utilization*byteLimit
	}
}

// EnableCalibration lets the scheduler measure the disk with write: now, unless both limits are declared, and whenever
// flushes stall periodically below the known limits.
func (s *Scheduler) EnableCalibration(write WriteFunc) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.calibration.write = write; slices.Contains(s.capacity.declared[:], 0) {
		s.startCalibration(true)
	}
}

func (s *Scheduler) startCalibration(isFirst bool) {
	if c := &s.calibration; c.write != nil && c.measurement == nil && s.loop.Now() >= c.pausedUntil {
		s.startMeasurement(&measurement{resourceIndex: byteResource, isFirst: isFirst})
	}
}

func (s *Scheduler) startMeasurement(m *measurement) {
	s.calibration.measurement, m.start, m.burstStart, m.startTotal = m, s.loop.Now(), s.loop.Now(), s.capacity.total
	for range calibrationWriterCount {
		s.startCalibrationWrite(m)
	}
}

func (s *Scheduler) startCalibrationWrite(m *measurement) {
	sizeBytes := calibrationWriteBytes[m.resourceIndex]
	s.budget.chargeUrgent(s.loop.Now(), GetSequentialCost(sizeBytes))
	m.burstBytes += max(sizeBytes, OperationCostBytes)
	s.calibration.write(sizeBytes, func(start, end time.Duration, err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.capacity.recordCost(GetSequentialCost(sizeBytes)); s.calibration.measurement != m {
			return
		}
		if m.series.recordOperation(start, end, s.getMinStallTime(), s.capacity.total) {
			m.recordStall()
		}
		switch delivered, isConclusive := m.getResult(s.capacity.getLimits()[byteResource]); {
		// Seven long stalls would cost more than a limit that may never be reached.
		case err != nil || m.stallCount > 2*calibrationPeriodCount+1 || m.isFirst && end-start > maxBurstTime:
			s.finishCalibration(false)
		case isConclusive:
			s.finishMeasurement(m, s.chooseLimit(m, delivered))
		case end-m.burstStart > maxBurstTime || m.burstBytes > maxBurstBytes:
			s.finishMeasurement(m, s.capacity.measured[m.resourceIndex]) // The budget's growth finds a disk that has lost its limit.
		default:
			s.startCalibrationWrite(m)
		}
	})
}

// chooseLimit returns the limit of m's resource after stalls at the delivered rates. It is unchanged if the WAL may
// have emptied the bucket of the other resource.
func (s *Scheduler) chooseLimit(m *measurement, delivered rates) float64 {
	previous := s.capacity.measured[m.resourceIndex]
	isOtherLimit := s.capacity.isAtLimit(operationResource, delivered)
	if m.resourceIndex == operationResource {
		isOtherLimit = delivered[byteResource] > (1-2*tolerance)*utilization*m.byteRate
	}
	if isOtherLimit {
		return previous
	}
	return min(delivered[m.resourceIndex], cmp.Or(previous, math.Inf(1)))
}

// finishMeasurement sets the measured limit of m's resource, which is 0 without a token bucket.
func (s *Scheduler) finishMeasurement(m *measurement, limit float64) {
	index := m.resourceIndex
	isLowered := s.capacity.setMeasuredLimit(index, limit)
	if index == operationResource && isLowered {
		s.capacity.hasConfirmedOperations = false
	}
	s.budget.setLimits(s.capacity.getLimits())
	if index+1 < resourceCount && (m.isFirst || !isLowered) {
		byteRate := (s.capacity.total.bytes - m.startTotal.bytes) / (s.loop.Now() - m.start).Seconds()
		s.startMeasurement(&measurement{resourceIndex: index + 1, isFirst: m.isFirst, byteRate: byteRate})
	} else {
		s.finishCalibration(isLowered)
	}
}

func (s *Scheduler) finishCalibration(isLowered bool) {
	c := &s.calibration
	if isLowered || c.measurement.isFirst { // The stalls go on until the leaders follow the grant.
		c.pause, c.pausedUntil = 0, s.loop.Now()+averagingTime
	} else {
		c.pause = min(max(2*c.pause, probeTime), maxCalibrationPause)
		c.pausedUntil = s.loop.Now() + c.pause
	}
	c.measurement, s.capacity.flushes = nil, stallSeries{}
}
