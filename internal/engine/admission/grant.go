package admission

import (
	"cmp"
	"time"
)

// Demand is what schedulers ask of one disk. Rates are in cost per second.
type Demand struct {
	// The weights of the tenants whose point appends and chunks wait.
	PointWeight, BulkWeight float64
	// What they write, averaged over usageTimeConstant.
	InShareRate, ElasticRate float64
	// AverageElasticRate is ElasticRate over the time of a Rate, which is that of the disk's budget.
	AverageElasticRate float64
	// Capacity is the lowest that one of them has measured, or 0 if they are idle.
	Capacity float64
	// NoiseDelay is the highest delay that one of them has recently seen without elastic work.
	NoiseDelay time.Duration
}

// Add returns the demand of the schedulers of d and other together.
func (d Demand) Add(other Demand) Demand {
	return Demand{
		PointWeight: d.PointWeight + other.PointWeight, BulkWeight: d.BulkWeight + other.BulkWeight,
		InShareRate: d.InShareRate + other.InShareRate, ElasticRate: d.ElasticRate + other.ElasticRate,
		AverageElasticRate: d.AverageElasticRate + other.AverageElasticRate,
		NoiseDelay:         max(d.NoiseDelay, other.NoiseDelay),
		Capacity:           min(cmp.Or(d.Capacity, other.Capacity), cmp.Or(other.Capacity, d.Capacity)),
	}
}

// Grant is a disk's answer to one scheduler. With the zero value, the scheduler acts as the disk's only writer.
type Grant struct {
	// ElasticRate is what the disk's declared limits leave to floods and imports of all schedulers. 0 is no limit.
	ElasticRate float64
	// The other schedulers that may write to the disk.
	Others     Demand
	OtherCount int
	// elasticSiblingCount is the number of those that run on the same node, and have elastic work.
	elasticSiblingCount int
}

// ComputeGrants returns the Grant for each of demands.
func ComputeGrants(elasticRate float64, demands []Demand) []Grant {
	grants := make([]Grant, len(demands))
	var earlier, later Demand
	for index, demand := range demands {
		grants[index], earlier = Grant{ElasticRate: elasticRate, Others: earlier, OtherCount: len(demands) - 1}, earlier.Add(demand)
	}
	for index := len(demands) - 1; index >= 0; index-- {
		grants[index].Others, later = grants[index].Others.Add(later), later.Add(demands[index])
	}
	return grants
}

// DivideNodeGrant sets the Grant of the windows that the schedulers of one node have for one disk. grant is the disk's
// answer to the sum of their demands. Each then treats its siblings as it treats the schedulers of other nodes.
func DivideNodeGrant(grant Grant, windows []*Window) {
	for _, w := range windows {
		w.Grant = grant
		for _, sibling := range windows {
			if sibling == w || !sibling.isListed {
				continue
			}
			w.Grant.Others = w.Grant.Others.Add(sibling.demand)
			w.Grant.OtherCount++
			if sibling.demand.ElasticRate > minElasticRate {
				w.Grant.elasticSiblingCount++
			}
		}
	}
}
