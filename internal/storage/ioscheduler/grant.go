package ioscheduler

// SetLimits declares the limits of the volume.
func (s *Scheduler) SetLimits(limits Limits) { s.budget.setLimits(limits) }

// GetGrant returns the bytes per second that floods and imports may write to the WAL, or 0 if no limit is known.
// elasticRate is what they write now, from all leaders together.
func (s *Scheduler) GetGrant(elasticRate float64) float64 {
	s.budget.advance(s.loop.Now())
	s.budget.elasticRate = elasticRate
	return s.budget.getGrant()
}

// Report describes the budget. Its rates are per second.
type Report struct {
	// Source is "declared" or "measured", for the lower limit, or "unknown" without a budget.
	Source                                string
	Bytes, Operations                     uint64 // The budget. 0 is no limit.
	WALBytes, JobBytes, UsedOperationRate uint64
}

// GetReport returns the current Report. A measured limit of bytes is what the current operations leave.
func (s *Scheduler) GetReport() Report {
	b := &s.budget
	b.advance(s.loop.Now())
	usage := b.getUsage()
	report := Report{
		Source: "unknown", Bytes: uint64(utilization * float64(b.limits.BytesPerSecond)), Operations: uint64(utilization * float64(b.limits.OperationsPerSecond)),
		WALBytes: uint64(b.walBytes), JobBytes: uint64(usage.bytes - b.walBytes), UsedOperationRate: uint64(usage.operations),
	}
	if b.limits != (Limits{}) {
		report.Source = "declared"
	}
	if b.measured.rate > 0 {
		spareBytes := (b.measured.rate - usage.getLinearCost()) / getTransferLoad(1).getLinearCost()
		if measuredBytes := uint64(max(usage.bytes+spareBytes, 1)); report.Bytes == 0 || measuredBytes < report.Bytes {
			report.Source, report.Bytes = "measured", measuredBytes
		}
	}
	return report
}
