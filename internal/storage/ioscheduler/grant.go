package ioscheduler

import "math"

// SetLimits declares the limits of the volume.
func (s *Scheduler) SetLimits(limits Limits) {
	s.budget.limits = limits
	s.budget.updatePrices()
}

// GetGrant returns the bytes per second that floods and imports may write to the WAL, or 0 if no limit is known.
// elasticRate is what they write now, from all leaders together.
func (s *Scheduler) GetGrant(elasticRate float64) float64 {
	s.advanceBudget(s.loop.Now())
	return s.budget.getGrant(elasticRate)
}

// Report describes the budget. Its rates are per second.
type Report struct {
	// Source is "declared" or "measured", for the lower limit of bytes, or "unknown" without a budget.
	Source                                string
	Bytes, Operations                     uint64 // The budget. 0 is no limit.
	WALBytes, JobBytes, UsedOperationRate uint64
}

// GetReport returns the current Report.
func (s *Scheduler) GetReport() Report {
	s.advanceBudget(s.loop.Now())
	b := &s.budget
	usage, bytePrice := b.getUsage(), b.resources[byteResource].price.bytes
	getRate := func(price float64) uint64 {
		if price == 0 {
			return 0
		}
		return uint64(math.Round(1 / price))
	}
	report := Report{
		Source: "unknown", Bytes: getRate(bytePrice), Operations: getRate(b.resources[operationResource].price.operations),
		WALBytes: uint64(b.walBytes), JobBytes: uint64(usage.bytes - b.walBytes), UsedOperationRate: uint64(usage.operations),
	}
	if bytePrice > getPrice(float64(b.limits.BytesPerSecond)) {
		report.Source = "measured"
	} else if b.limits != (Limits{}) {
		report.Source = "declared"
	}
	return report
}
