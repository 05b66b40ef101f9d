package admission

import (
	"math"
	"time"
)

// bulkRateMeter extends the weighted fair queue of bulk work across the leaders of a disk. Each measures what its
// waiting tenants get per unit of weight, and one that gives them more than a neighbor does gives way. A node's shards
// count as one leader: the lowest of many noisy rates is below all others, so they would all give way, without bound.
type bulkRateMeter struct {
	// service is the sum of cost/weight of this tick period's chunks. Scheduler.chunkTime cannot replace it, because it
	// advances only once per turn of all waiting tenants.
	service       float64
	own, siblings bulkService // Of this scheduler, and the sum of the node's others.
	neighborRate  float64
	// factor is the part of its usual bulk allowance and least window that the scheduler takes. integral accumulates the
	// logarithm of neighborRate over rate, so the two become equal whatever the ratio of the weights.
	factor, integral float64
}

// bulkService has recent means: of the service per second, of the number of waiting tenants, and of whether there is one.
type bulkService struct{ rate, waitingCount, waitingFraction float64 }

func (b bulkService) add(other bulkService) bulkService {
	return bulkService{b.rate + other.rate, b.waitingCount + other.waitingCount, b.waitingFraction + other.waitingFraction}
}

// ExchangeBulkRates tells each of a node's schedulers what the bulk work of the others gets. None may be in use.
func ExchangeBulkRates(schedulers []*Scheduler) {
	for _, s := range schedulers {
		s.bulkRate.siblings = bulkService{}
		for _, other := range schedulers {
			if other != s {
				s.bulkRate.siblings = s.bulkRate.siblings.add(other.bulkRate.own)
			}
		}
	}
}

// GetBulkRate returns the cost per second and unit of weight that the node's waiting bulk work gets, or 0 if it seldom waits.
// The caller sends it to the neighbors. It includes what the node has given up to them. Otherwise the noise of low rates
// would make each leader give way to the others, which lowers the rates further.
func (s *Scheduler) GetBulkRate() float64 {
	total := s.bulkRate.own.add(s.bulkRate.siblings)
	if total.waitingFraction < 0.5 {
		return 0
	}
	return max(total.rate/total.waitingCount/math.Exp(s.bulkRate.integral), 1)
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
	m.own.rate += gain * (m.service/period.Seconds() - m.own.rate)
	m.own.waitingCount += gain * (waitingCount - m.own.waitingCount)
	m.own.waitingFraction += gain * (min(waitingCount, 1) - m.own.waitingFraction)
	m.service = 0
	total, rateError := m.own.add(m.siblings), 1.0
	if rate := total.rate / max(total.waitingCount, 1); m.neighborRate > 0 && rate > 0 {
		rateError = min(max(math.Log(bulkRateTolerance*m.neighborRate/rate), -1), 1)
	}
	m.integral = min(max(m.integral+divideDurations(period, bulkIntegralTime)*rateError, math.Log(minBulkFactor)), 0)
	m.factor = math.Exp(min(m.integral+rateError, 0))
}
