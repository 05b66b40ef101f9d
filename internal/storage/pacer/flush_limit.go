package pacer

import "time"

const (
	// operationsPerFlush counts the write and the cache flush.
	operationsPerFlush = 2
	// maxFlushInterval bounds the latency that spacing flushes adds.
	maxFlushInterval = 2 * time.Millisecond
	// maxStalledShare is the share of time in delayed flushes that a 99th percentile tolerates.
	maxStalledShare = 0.01
)

// flushLimit spaces WAL flushes on a volume whose token bucket of operations runs out. Such a volume serves every
// flush quickly until then, and then none until the next refill, so the WAL would not slow down by itself.
// The limit falls in each second with repeated stalls, and rises slowly otherwise. If even maxFlushInterval
// does not halve the stalls, they have another cause, and no limit applies for growthTime.
type flushLimit struct {
	operationRate  float64 // Of flushes and background jobs together. 0 means unlimited.
	unlimitedShare float64 // The stalled share of the last second without a limit.
	retryTime      time.Duration

	periodStart, stalledTime   time.Duration
	stallCount, operationCount int
}

func (l *flushLimit) recordFlush(now, delay time.Duration, isStall bool) {
	if l.operationCount += operationsPerFlush; isStall {
		l.stallCount++
		l.stalledTime += delay
	}
	if elapsed := now - l.periodStart; elapsed >= time.Second {
		l.adjustRate(now, float64(l.operationCount)/elapsed.Seconds(), float64(l.stalledTime)/float64(elapsed))
		l.periodStart, l.stalledTime, l.stallCount, l.operationCount = now, 0, 0, 0
	}
}

func (l *flushLimit) adjustRate(now time.Duration, usedRate, stalledShare float64) {
	minRate := operationsPerFlush / maxFlushInterval.Seconds()
	switch {
	case l.stallCount < 2 || stalledShare <= maxStalledShare:
		if l.operationRate *= 1 + maxStalledShare; l.operationRate*rateDecrease > usedRate {
			l.operationRate = 0
		}
	case l.operationRate == 0:
		if now >= l.retryTime && usedRate > minRate {
			l.operationRate, l.unlimitedShare = usedRate*rateDecrease, stalledShare
		}
	case l.operationRate > minRate:
		l.operationRate *= rateDecrease
	case stalledShare > l.unlimitedShare/2:
		l.operationRate, l.retryTime = 0, now+growthTime
	}
}

// GetFlushInterval returns the least time between the starts of two small WAL flushes. It is 0 unless operations are scarce.
func (p *Pacer) GetFlushInterval() time.Duration {
	if p.flushLimit.operationRate == 0 {
		return 0
	}
	return min(divideByRate(operationsPerFlush, max(p.flushLimit.operationRate-p.operations.intervalRate, 1)), maxFlushInterval)
}
