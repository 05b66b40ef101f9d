package ioscheduler

import "time"

// SetLimits declares the limits of the volume.
func (s *Scheduler) SetLimits(limits Limits) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.capacity.declared = rates{byteResource: float64(limits.BytesPerSecond), operationResource: float64(limits.OperationsPerSecond)}
	s.budget.setLimits(s.capacity.getLimits())
}

// GetGrant returns the bytes per second that floods and imports may write to the WAL, or 0 if no limit is known.
// elasticRate is what they write now, from all leaders together.
func (s *Scheduler) GetGrant(elasticRate float64) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.advance(s.loop.Now())
	return s.budget.getGrant(elasticRate, s.calibration.measurement != nil)
}

// ChargeUrgent counts I/O that an append waits for, and that therefore is no job.
func (s *Scheduler) ChargeUrgent(cost Cost) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.chargeUrgent(s.loop.Now(), cost)
}

// StartFlush counts a WAL flush of sizeBytes, and returns the least time until the start of the next one.
func (s *Scheduler) StartFlush(sizeBytes int, hasNewBlocks bool) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	operationCount := flushOperationCount
	if hasNewBlocks {
		operationCount = newBlockFlushOperationCount
	}
	s.capacity.recordCost(Cost{sizeBytes / 2, operationCount + sizeBytes/OperationBytes})
	interval := s.budget.chargeFlush(s.loop.Now(), sizeBytes, float64(operationCount))
	if s.capacity.hasConfirmedOperations {
		return interval
	}
	var declaredInterval time.Duration
	if declared := s.capacity.declared[operationResource]; declared > 0 {
		declaredInterval = time.Duration(float64(interval) * s.capacity.getLimits()[operationResource] / declared)
	}
	return max(min(interval, s.window.delayTarget), declaredInterval) // A measurement that is too low must not delay the payments.
}

// Report describes the budget. Its rates are per second.
type Report struct {
	Source                                string // "measured" if any limit is, otherwise "declared", or "unknown" without a budget.
	Bytes, Operations                     uint64 // The budget. 0 is no limit.
	WALBytes, JobBytes, UsedOperationRate uint64
}

// GetReport returns the current Report.
func (s *Scheduler) GetReport() Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.advance(s.loop.Now())
	usage, limits := s.budget.getUsage(), s.capacity.getLimits()
	report := Report{
		Source: "unknown", Bytes: uint64(utilization * limits[byteResource]), Operations: uint64(utilization * limits[operationResource]),
		WALBytes: uint64(s.budget.walBytes), JobBytes: uint64(usage.bytes - s.budget.walBytes), UsedOperationRate: uint64(usage.operations),
	}
	if limits != s.capacity.declared {
		report.Source = "measured"
	} else if limits != (rates{}) {
		report.Source = "declared"
	}
	return report
}
