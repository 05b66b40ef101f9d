package admission

import (
	"math"
	"time"
)

// demand is the point cost per second that a tenant asks for. That of a tenant which waits is unlimited.
type demand struct {
	rate, weight, guaranteedRate float64
	isWaiting                    bool
}

// noteDemand makes the next Tick consider the tenant's demand.
func (t *Tenant) noteDemand() {
	if s := t.group.scheduler; !t.isNoted {
		s.notedTenants, t.isNoted = append(s.notedTenants, t), true
	}
}

// noteWaitingTenants notes those that wait for a band, and demotes those that the level has overtaken meanwhile.
func (g *Group) noteWaitingTenants(load *Load) {
	if !g.isOpen() {
		return
	}
	for _, queue := range g.queues[:chunkQueue] {
		for _, entry := range queue {
			entry.tenant.noteDemand()
		}
	}
	for _, entry := range g.queues[chunkQueue] {
		load.BulkWeight += entry.tenant.weight
	}
}

// takeDemands returns those of the noted tenants. The others have written nothing since the last Tick.
func (s *Scheduler) takeDemands(now time.Duration) []demand {
	s.demands = s.demands[:0]
	for _, t := range s.notedTenants {
		t.isNoted = false
		isWaiting := t.group.isOpen() && !t.points.IsEmpty() && !t.isArrival && !t.isOverLimit()
		if t.refillBuckets(); isWaiting && (t.pointEntry.queue != nil) != t.IsBacklogged() {
			t.schedulePoints()
		}
		if isWaiting && s.now-t.points.GetFirst().ArrivedAt > s.getLateDelay() {
			s.waitedAt = now
		} else {
			isWaiting = isWaiting && t.pointEntry.queue != nil
		}
		s.demands = append(s.demands, demand{t.pointRate.Get(now), t.weight, t.guaranteedRate, isWaiting})
	}
	clear(s.notedTenants)
	s.notedTenants = s.notedTenants[:0]
	return s.demands
}

// findShareLevel divides the capacity by weighted max-min fairness among this scheduler's tenants and those of others.
// It moves the demands that the level limits from the InShareRate of own to its PointWeight.
//
// It starts with all demands limited, which is a lower bound. Each pass then releases those under the level, which raises it.
func (s *Scheduler) findShareLevel(demands []demand, own *Load, others Load) (level float64) {
	capacity, pointRate := s.capacity.rate, own.InShareRate
	if !s.capacity.isMeasured {
		level = unlimitedRate
	}
	for previousCount := -1; previousCount != len(demands); {
		previousCount = len(demands)
		limited := demands[:0]
		own.InShareRate, own.PointWeight, own.GuaranteedRate = pointRate, 0, 0
		for _, d := range demands {
			if d.isWaiting || d.rate > max(d.weight*level, d.guaranteedRate) {
				limited = append(limited, d)
				own.InShareRate, own.PointWeight, own.GuaranteedRate = own.InShareRate-d.rate, own.PointWeight+d.weight, own.GuaranteedRate+d.guaranteedRate
			}
		}
		if level == 0 {
			previousCount = -1
		}
		demands, own.InShareRate = limited, max(own.InShareRate, 0)
		spareRate := max(capacity-own.InShareRate-others.InShareRate, floorFraction*capacity)
		level = max(level, spareRate/max(own.PointWeight+others.PointWeight, 1))
	}
	return level
}

// updateInShareRate gives the in-share band its usual rate, and a part of the spare capacity.
func (s *Scheduler) updateInShareRate() {
	capacity := s.capacity.rate
	spareRate := max(capacity-s.total.InShareRate, floorFraction*capacity)
	s.inShareRate = (capacity-spareRate)*divideWeight(s.own.InShareRate, s.total.InShareRate, 0) +
		spareRate*s.elastic.parts[InShare]
	s.contendedLevel.Store(math.Float64bits(min(s.total.PointWeight, 1) * spareRate / max(s.total.PointWeight, 1)))
}

// divideWeight returns the part that weight is of totalWeight, or idlePart if weight is 0.
func divideWeight(weight, totalWeight, idlePart float64) float64 {
	if weight == 0 {
		return idlePart
	}
	return weight / totalWeight
}
