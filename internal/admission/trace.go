package admission

import (
	"fmt"
	"time"
)

// Describe returns the state for a trace.
func (s *Scheduler) Describe(now time.Duration) string {
	standing, allowance := 0, 0
	var baseline time.Duration
	for _, g := range s.groups {
		if g.hasStandingQueue(now) {
			standing++
		}
		if now < g.allowanceUntil {
			allowance++
		}
		baseline = g.baseline
	}
	return fmt.Sprintf("groups=%d standing=%d allow=%d base=%.1f point=%dK limit=%dK usual=%.0fK rate=%.1fM fair=%.0fK neighbor=%.0fK backlog=%t", len(s.groups), standing, allowance, baseline.Seconds()*1e3,
		s.pointBytes>>10, s.pointLimit>>10, s.usualPointBytes/1024, s.usualPointRate/1e6, s.fairRate/1e3, s.NeighborFairRate/1e3, s.hasBacklog)
}

// Describe returns the state for a trace.
func (t *Tenant) Describe(now time.Duration) string {
	return fmt.Sprintf("drain=%.0fK uncontended=%.0fK guaranteed=%.0fK held=%t ahead=%t", t.drainRate.Get(now)/1e3, t.uncontendedRate.Get(now)/1e3, t.guaranteedRate/1e3, t.isHeldOverShare(now), t.isAheadOfNeighbors(now))
}

// Describe returns the state for a trace.
func (w *Window) Describe() string {
	return fmt.Sprintf("[%.0fK %.1f/%.1f h%.2f s%t %d,%d,%d]", w.sizeBytes/1024, w.delay.Seconds()*1e3, w.baseline.Seconds()*1e3, w.Headroom, w.Slow, w.outstanding[0]>>10, w.outstanding[1]>>10, w.outstanding[2]>>10)
}
