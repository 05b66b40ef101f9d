package admission

import (
	"math"
	"time"
)

// bulkRateMeter extends the weighted fair queue of bulk work across the leaders of a disk. Each measures what its
// waiting tenants get per unit of weight, and one that gives them more than a neighbor does gives way.
type bulkRateMeter struct {
	// service is the sum of cost/weight of this tick period's chunks. Scheduler.chunkTime cannot replace it, because it
	// advances only once per turn of all waiting tenants.
	service float64
	// Recent means: of service per second, of the number of waiting tenants, and of whether there is one.
	serviceRate, waitingCount, waitingFraction float64
	neighborRate                               float64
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
	return max(s.bulkRate.serviceRate/s.bulkRate.waitingCount, 1)
}

// SetNeighborBulkRate records the lowest GetBulkRate above 0 among the neighbors, or 0.
func (s *Scheduler) SetNeighborBulkRate(rate float64) { s.bulkRate.neighborRate = rate }

func (s *Scheduler) measureBulkRate(period time.Duration) {
	m, waitingCount := &s.bulkRate, 0.0
	for _, g := range s.groups {
		if !g.isBlocked && !g.isStalled && !g.isGivingWay() {
			waitingCount += float64(len(g.queues[chunkQueue]))
		}
	}
	gain := 1 - math.Exp(-divideDurations(period, bulkRateTimeConstant))
	m.serviceRate += gain * (m.service/period.Seconds() - m.serviceRate)
	m.waitingCount += gain * (waitingCount - m.waitingCount)
	m.waitingFraction += gain * (min(waitingCount, 1) - m.waitingFraction)
	m.service = 0
	rateError := 1.0
	if rate := m.serviceRate / max(m.waitingCount, 1); m.neighborRate > 0 && rate > 0 {
		rateError = min(max(math.Log(bulkRateTolerance*m.neighborRate/rate), -1), 1)
	}
	m.integral = min(max(m.integral+divideDurations(period, bulkIntegralTime)*rateError, math.Log(minBulkFactor)), 0)
	m.factor = math.Exp(min(m.integral+rateError, 0))
}
