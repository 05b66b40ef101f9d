package admission

import "time"

// ExchangeInShareRates tells each of a node's schedulers what the in-share bands of the others commit. Their least
// rates then add up to that of one scheduler, without which no full probe would drain a queue. None may be in use.
func ExchangeInShareRates(now time.Duration, schedulers []*Scheduler) {
	totalRate := 0.0
	for _, s := range schedulers {
		totalRate += s.sumInShareRates(now)
	}
	for _, s := range schedulers {
		siblingRate := max(totalRate-s.sumInShareRates(now), 0)
		for _, p := range s.paths {
			p.inShare.siblingRate = siblingRate
		}
	}
}

func (s *Scheduler) sumInShareRates(now time.Duration) (rate float64) {
	for _, p := range s.paths {
		rate += p.inShare.commitRate.Get(now)
	}
	return rate
}
