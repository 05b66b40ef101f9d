package admission

import "fmt"

// DescribeState returns one line for the flag -states.
func (s *Scheduler) DescribeState() string {
	return fmt.Sprintf("C=%.0f m=%v R=%.0f/%.0f E=%.1f M=%.4f S=%.0f pt=%.0f tot=%.0f W=%.0f/%.0f B=%.0f lvl=%.3g in=%.0f parts=%.2f path=%v low=%v stand=%v nd=%v",
		s.capacity.rate/1e6, s.capacity.isMeasured, s.elastic.rate/1e6, min(s.total.RateLimit/1e6, 9999), s.getElasticRate()/1e6, s.elastic.lateFraction, s.total.InShareRate/1e6, s.total.PointRate/1e6, s.total.TotalRate/1e6,
		s.own.PointWeight, s.total.PointWeight, s.total.BulkWeight, s.shareLevel/1e6, s.inShareRate/1e6, s.elastic.parts[1:], s.capacity.pathDelay, s.capacity.finished[0].getStandingDelay(s.own.SustainedRate).Round(1e5), s.capacity.measuredDelay, s.elastic.noiseDelay)
}
