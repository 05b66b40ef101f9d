package ioscheduler

import "time"

// SetLimits declares the limits of the volume.
func (s *Scheduler) SetLimits(limits Limits) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limits = limits
	s.budget.setLimits(limits)
}

// GetGrant returns the bytes per second that floods and imports may write to the WAL, or 0 if no limit is known.
// elasticRate is what they write now, from all leaders together.
func (s *Scheduler) GetGrant(elasticRate float64) float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.advance(s.loop.Now())
	return s.budget.getGrant(elasticRate)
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
	operationCount := float64(flushOperationCount)
	if hasNewBlocks {
		operationCount = newBlockFlushOperationCount
	}
	return s.budget.chargeFlush(s.loop.Now(), sizeBytes, operationCount)
}

// Report describes the budget. Its rates are per second.
type Report struct {
	Source                                string // "declared", or "unknown" without a budget.
	Bytes, Operations                     uint64 // The budget. 0 is no limit.
	WALBytes, JobBytes, UsedOperationRate uint64
}

// GetReport returns the current Report.
func (s *Scheduler) GetReport() Report {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.advance(s.loop.Now())
	usage := s.budget.getUsage()
	report := Report{
		Source: "unknown", Bytes: uint64(utilization * float64(s.limits.BytesPerSecond)), Operations: uint64(utilization * float64(s.limits.OperationsPerSecond)),
		WALBytes: uint64(s.budget.walBytes), JobBytes: uint64(usage.bytes - s.budget.walBytes), UsedOperationRate: uint64(usage.operations),
	}
	if s.limits != (Limits{}) {
		report.Source = "declared"
	}
	return report
}
