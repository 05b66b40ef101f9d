package admission

import (
	"math"
	"slices"
	"time"
)

// bulkRateMeter extends the weighted fair queue of bulk work across the leaders of a disk. Each measures what its
// waiting tenants get per unit of weight, and one that gives them more than a neighbor does gives way.
type bulkRateMeter struct {
	rate, waitingFraction float64 // Recent means. rate is in cost per second and unit of weight.
	startChunkTime        float64
	neighborRate          float64
	// factor is the part of its usual bulk allowance and least window that the scheduler takes. integral accumulates the
	// logarithm of neighborRate over rate, so the two become equal whatever the ratio of the weights.
	factor, integral float64
}

// GetBulkRate returns the cost per second and unit of weight that waiting bulk work gets, or 0 if it seldom waits.
// The caller sends it to the neighbors.
func (s *Scheduler) GetBulkRate() float64 {
	if s.bulkRate.waitingFraction < 0.5 {
		return 0
	}
	return max(s.bulkRate.rate/s.bulkRate.waitingFraction, 1)
}

// SetNeighborBulkRate records the lowest GetBulkRate above 0 among the neighbors, or 0.
func (s *Scheduler) SetNeighborBulkRate(rate float64) { s.bulkRate.neighborRate = rate }

func (s *Scheduler) measureBulkRate(period time.Duration) {
	m, waiting := &s.bulkRate, 0.0
	if slices.ContainsFunc(s.groups, func(g *Group) bool {
		return len(g.queues[chunkQueue]) > 0 && !g.isBlocked && !g.isStalled && !g.isGivingWay()
	}) {
		waiting = 1
	}
	gain := 1 - math.Exp(-divideDurations(period, bulkRateTimeConstant))
	m.rate += gain * ((s.chunkTime-m.startChunkTime)/period.Seconds() - m.rate)
	m.waitingFraction += gain * (waiting - m.waitingFraction)
	m.startChunkTime = s.chunkTime
	rateError := 1.0
	if m.neighborRate > 0 && m.rate > 0 {
		rateError = min(max(math.Log(bulkRateTolerance*m.neighborRate/m.rate), -1), 1)
	}
	m.integral = min(max(m.integral+divideDurations(period, bulkIntegralTime)*rateError, math.Log(minBulkFactor)), 0)
	m.factor = math.Exp(min(m.integral+rateError, 0))
}
