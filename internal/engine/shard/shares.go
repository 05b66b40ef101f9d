package shard

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// tickScheduler passes the scheduler the loads of the nodes that share a group. One that sends none counts as idle.
func (s *Shard) tickScheduler(now time.Duration) {
	var neighbors []admission.Load
	for _, p := range s.peers.ListPeers() {
		if load := p.Status.AdmissionLoad; p != s.self && p.SharesGroup && p.IsHeard(now, MaxStatusAge) {
			neighbors = append(neighbors, admission.Load{
				InShareRate: load.GetInShareRate(), PointRate: load.GetPointRate(), TotalRate: load.GetTotalRate(),
				PointWeight: load.GetPointWeight(), BulkWeight: load.GetBulkWeight(), SustainedRate: load.GetSustainedRate(),
				GuaranteedRate: load.GetGuaranteedRate(), RateLimit: load.GetRateLimit(), NewCapacity: load.GetNewCapacity(),
			})
		}
	}
	s.Scheduler.SetLatencyTarget(s.metadata.GetLatencyTarget())
	s.Scheduler.Tick(now, neighbors)
}

// DescribeAdmissionLoad returns the scheduler's load for the node's status.
func (s *Shard) DescribeAdmissionLoad() *peerpb.AdmissionLoad {
	load := s.Scheduler.GetLoad()
	return &peerpb.AdmissionLoad{
		InShareRate: load.InShareRate, PointRate: load.PointRate, TotalRate: load.TotalRate,
		PointWeight: load.PointWeight, BulkWeight: load.BulkWeight, SustainedRate: load.SustainedRate,
		GuaranteedRate: load.GuaranteedRate, RateLimit: load.RateLimit, NewCapacity: load.NewCapacity,
	}
}

// DescribeAdmission returns the capacity and its use for the node's report.
func (s *Shard) DescribeAdmission() *fairlogv1.AdmissionReport {
	capacity, source := s.Scheduler.DescribeCapacity(), "lower_bound"
	if capacity.IsMeasured {
		source = "measured"
	}
	return &fairlogv1.AdmissionReport{
		Capacity: uint64(capacity.Rate), CapacitySource: source, InShareRate: uint64(capacity.InShareRate),
		ElasticRate: uint64(capacity.ElasticRate), ElasticLimit: uint64(capacity.ElasticLimit),
	}
}

// GetContendedShareRate implements nodeapi.Shard.
func (s *Shard) GetContendedShareRate(tenantID uint64) uint64 {
	return uint64(float64(s.metadata.GetTenant(tenantID).GetWeight()) * s.Scheduler.GetContendedLevel())
}
