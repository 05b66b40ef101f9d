package ioscheduler

// IsOverloaded reports whether the WAL exceeds the disk's budget of bytes without the floods and imports, which write
// elasticRate. wasOverloaded is the previous result.
//
// An overload refuses appends, so it starts only if the queue cannot drain by itself: bytes arrive faster than the disk's
// limit, and evenly spaced stalls that miss the latency target confirm that limit. Or the flushes keep getting longer.
// It ends once the WAL exceeds the limit without a long flush, as when a disk has recovered while it was flagged slow.
func (s *Scheduler) IsOverloaded(elasticRate float64, wasOverloaded bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, c := s.loop.Now(), &s.capacity
	s.budget.advance(now)
	if s.lastFlush-c.longFlushEnd >= averagingTime && s.budget.walBytes > (1+tolerance)*c.getLimits()[byteResource] {
		return false
	}
	isStalling := now < c.stallingUntil && c.flushes.stallTime >= delayTargetDivisor*s.window.delayTarget
	isQueueGrowing := now < c.queuedUntil || isStalling && s.budget.walArrivalRate >= c.getKnownLimit(byteResource)
	return (wasOverloaded || isQueueGrowing) && s.budget.resources[byteResource].weigh(load{bytes: s.budget.walBytes - elasticRate}) > 1
}
