package pacer

import (
	"math"
	"time"
)

const (
	// operationsPerFlush counts the write and the cache flush.
	operationsPerFlush = 2
	// maxFlushInterval bounds the latency that spacing flushes adds.
	maxFlushInterval = 2 * time.Millisecond
	// maxStalledShare is the share of time in delayed flushes that a 99th percentile tolerates.
	maxStalledShare = 0.01
)

// stallLimit learns the rate of one resource, for the WAL and the background jobs together, above which the disk
// stalls. A volume with a token bucket serves everything quickly until that is empty, and then nothing until the
// next refill. The WAL would not slow down by itself, and a budget would find the limit again every second.
//
// The limit falls in each second with repeated stalls, but below a rate that had none only if they persist. It
// rises by a hundredth in each second without stalls. If even the lowest rate does not halve the stalls, they have
// another cause, and no limit applies for growthTime unless they double.
type stallLimit struct {
	rate           float64 // 0 means unlimited.
	provenRate     float64
	referenceShare float64 // The stalled share of the second before the limit last began or ended.
	retryTime      time.Duration
	wasStalled     bool // In the last second.
	isConfirmed    bool // By stalls in two consecutive seconds.

	periodStart, stalledTime time.Duration
	stallCount, usage        int
}

// recordFlush counts a flush as a stall if delay exceeds threshold. A limit below minRate has no further effect.
func (l *stallLimit) recordFlush(now, delay, threshold time.Duration, minRate float64) {
	if delay > threshold {
		l.stallCount++
		l.stalledTime += delay
	}
	elapsed := now - l.periodStart
	if elapsed < time.Second {
		return
	}
	usedRate, stalledShare := float64(l.usage)/elapsed.Seconds(), float64(l.stalledTime)/float64(elapsed)
	if l.stallCount > 1 && stalledShare > maxStalledShare {
		l.lowerRate(now, usedRate, stalledShare, minRate)
	} else {
		l.raiseRate(usedRate)
	}
	l.periodStart, l.stalledTime, l.stallCount, l.usage = now, 0, 0, 0
}

func (l *stallLimit) raiseRate(usedRate float64) {
	l.wasStalled = false
	l.provenRate = max(l.provenRate, usedRate)
	if l.rate *= 1 + maxStalledShare; l.rate > 2*usedRate {
		l.rate = 0
	}
}

func (l *stallLimit) lowerRate(now time.Duration, usedRate, stalledShare, minRate float64) {
	margin, isPersistent := math.Sqrt(rateDecrease), l.wasStalled
	l.isConfirmed = isPersistent || l.isConfirmed && l.rate != 0
	if l.wasStalled = true; isPersistent {
		l.provenRate = min(l.provenRate*margin, usedRate)
	}
	loweredRate := max(usedRate, l.provenRate) * margin
	switch {
	case l.rate == 0:
		if (now >= l.retryTime || stalledShare > 2*l.referenceShare) && usedRate > minRate {
			l.rate, l.referenceShare = loweredRate, stalledShare
		}
	case !isPersistent && l.rate <= l.provenRate:
	case l.rate > minRate:
		l.rate = min(loweredRate, l.rate*margin)
	case stalledShare > l.referenceShare/2:
		l.rate, l.referenceShare, l.retryTime = 0, stalledShare, now+growthTime
	}
}

// GetFlushInterval returns the least time between the starts of two small WAL flushes. It is 0 unless operations are scarce.
func (p *Pacer) GetFlushInterval() time.Duration {
	if p.operations.limit.rate == 0 {
		return 0
	}
	return min(divideByRate(operationsPerFlush, max(p.operations.limit.rate-p.operations.intervalRate, 1)), maxFlushInterval)
}
