package admission

import "time"

const (
	// bulkGrantFraction is the part of a disk's grant that imports have beside floods.
	bulkGrantFraction = 0.25
	// idleGrantFraction is the part of an equal division that a leader has without a backlog, beyond the disk's grant.
	idleGrantFraction = 1.0 / 16
	// idleWeight is added to each weight, so that leaders without a backlog divide the grant equally.
	idleWeight = 0.001
)

// Demand is what one scheduler's leaders ask of one disk for elastic work: floods and imports.
type Demand struct {
	// The weights of the tenants whose point appends and chunks wait, averaged over time.
	PointWeight, BulkWeight float64
	// Rate is the elastic cost per second that they write to the disk.
	Rate float64
}

// Grant is the elastic cost per second that one scheduler's leaders may write to one disk. The zero value is no limit.
type Grant struct {
	PointRate, BulkRate float64
	// IsOverloaded is set while the work within the shares alone makes the disk stall at its limit.
	IsOverloaded bool
}

// DivideGrant divides a disk's cost per second for elastic work by weight, and returns the part of each of demands.
// A totalRate of 0 is no limit.
func DivideGrant(totalRate float64, demands []Demand) []Grant {
	var pointWeight, bulkWeight float64
	for _, demand := range demands {
		pointWeight, bulkWeight = pointWeight+demand.PointWeight+idleWeight, bulkWeight+demand.BulkWeight+idleWeight
	}
	// A sum below 1, the least weight of a tenant, means that the class waits for only a part of the time.
	pointClaim, bulkClaim := (1-bulkGrantFraction)*min(pointWeight, 1), bulkGrantFraction*min(bulkWeight, 1)
	grants, idleRate := make([]Grant, len(demands)), totalRate*idleGrantFraction/float64(len(demands))
	for index, demand := range demands {
		grants[index] = Grant{
			PointRate: max(totalRate*pointClaim/(pointClaim+bulkClaim)*(demand.PointWeight+idleWeight)/pointWeight, idleRate*(1-bulkGrantFraction)),
			BulkRate:  max(totalRate*bulkClaim/(pointClaim+bulkClaim)*(demand.BulkWeight+idleWeight)/bulkWeight, idleRate*bulkGrantFraction),
		}
	}
	return grants
}

// Add returns the demand of the schedulers of d and other together.
func (d Demand) Add(other Demand) Demand {
	return Demand{PointWeight: d.PointWeight + other.PointWeight, BulkWeight: d.BulkWeight + other.BulkWeight, Rate: d.Rate + other.Rate}
}

// DivideNodeGrant sets the Grant of the windows that the schedulers of one node have for one disk. grant is the disk's
// answer to the sum of their demands.
func DivideNodeGrant(now time.Duration, grant Grant, windows []*Window) {
	var total Demand
	for _, w := range windows {
		total = total.Add(w.GetDemand(now))
	}
	count := float64(len(windows))
	getFraction := func(weight, totalWeight float64) float64 {
		return max((weight+idleWeight)/(totalWeight+count*idleWeight), idleGrantFraction/count)
	}
	for _, w := range windows {
		demand := w.GetDemand(now)
		w.Grant = Grant{
			PointRate: grant.PointRate * getFraction(demand.PointWeight, total.PointWeight),
			BulkRate:  grant.BulkRate * getFraction(demand.BulkWeight, total.BulkWeight),

			IsOverloaded: grant.IsOverloaded,
		}
	}
}

// grantPacer holds one band's work for one disk to its part of the Grant.
type grantPacer struct {
	bucket       Bucket
	admittedRate Rate
	weight       Rate // Weight times milliseconds of waiting.
}

// GetDemand returns what this scheduler's leaders ask of the disk.
func (w *Window) GetDemand(now time.Duration) Demand {
	point, bulk := &w.pacers[OverShare], &w.pacers[Bulk]
	return Demand{
		PointWeight: point.weight.Get(now) / 1000, BulkWeight: bulk.weight.Get(now) / 1000,
		Rate: point.admittedRate.Get(now) + bulk.admittedRate.Get(now),
	}
}

func (w *Window) getGrantedRate(band Band) float64 {
	if band == Bulk {
		return w.Grant.BulkRate
	}
	return w.Grant.PointRate
}

// recordBacklog adds the weights that wait now to the demands on the group's disks, as of the last period.
func (g *Group) recordBacklog(now, period time.Duration) {
	for _, kind := range []queueKind{pointQueue, chunkQueue} {
		weight := 0.0
		for _, entry := range g.queues[kind] {
			weight += entry.tenant.weight
		}
		for _, member := range g.members {
			member.Window.pacers[kind.getBand()].weight.Add(now, int(weight*period.Seconds()*1000))
		}
	}
}

// chargeGrants spends the cost of an item from pointQueue or chunkQueue.
func (g *Group) chargeGrants(band Band, cost int) {
	for _, member := range g.members {
		pacer, rate := &member.Window.pacers[band], member.Window.getGrantedRate(band)
		if member.State == Current {
			pacer.admittedRate.Add(g.scheduler.now, cost)
		}
		if g.isLimitedByGrant(member, band) {
			pacer.bucket.refill(g.scheduler.now, rate)
			pacer.bucket.spent += float64(cost)
		}
	}
}

// isLimitedByGrant is false for a disk that does not answer, or is slow and not needed, so that none can stop the others.
func (g *Group) isLimitedByGrant(member Member, band Band) bool {
	return member.Window.getGrantedRate(band) > 0 && (!member.Window.Slow || g.needsSlowDisk) && member.State != Unreachable
}

// getGrantTime returns the time from which the grants of the group's disks pay for an item from the queue of kind.
func (g *Group) getGrantTime(kind queueKind) (grantTime time.Duration) {
	if kind < pointQueue && !g.path.inShare.hasOverloadedDisk { // It is within its tenant's share.
		return 0
	}
	for _, member := range g.members {
		if band := kind.getBand(); g.isLimitedByGrant(member, band) {
			bucket := &member.Window.pacers[band].bucket
			debtTime := time.Duration(bucket.spent / member.Window.getGrantedRate(band) * float64(time.Second))
			grantTime = max(grantTime, bucket.updatedAt+debtTime-g.scheduler.getTime(shortDelay))
		}
	}
	return grantTime
}

// getGrantedFairRate returns the lowest cost per second and unit of weight that a disk grants to waiting point appends,
// and whether the shares overload a disk. The rate is unlimitedRate unless they do, or point appends mostly wait.
func (s *Scheduler) getGrantedFairRate(now time.Duration) (rate float64, isOverloaded bool) {
	rate = unlimitedRate
	for _, g := range s.groups {
		for _, member := range g.members {
			w := member.Window
			if !g.isLimitedByGrant(member, OverShare) {
				continue
			}
			if weight := w.GetDemand(now).PointWeight; weight >= 0.5 || w.Grant.IsOverloaded {
				rate, isOverloaded = min(rate, w.Grant.PointRate/max(weight, 1)), isOverloaded || w.Grant.IsOverloaded
			}
		}
	}
	return rate, isOverloaded
}
