package shard

import (
	"cmp"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

func (s *Shard) tickScheduler(now time.Duration) {
	s.Scheduler.SetLatencyTarget(s.metadata.GetLatencyTarget())
	s.Scheduler.SetNeighborBulkRate(s.findNeighborRate(now, (*peerpb.Status).GetBulkRate))
	s.Scheduler.Tick(now, findLowerRate(s.siblingFairRate, s.findNeighborRate(now, (*peerpb.Status).GetFairRate)))
}

// ExchangeRates makes the schedulers of a node's shards neighbors, and returns the rates for the node's status.
// Their loops must be paused.
func ExchangeRates(shards []*Shard) (fairRate, bulkRate float64) {
	var schedulers []*admission.Scheduler
	for _, s := range shards {
		schedulers = append(schedulers, s.Scheduler)
		s.siblingFairRate = 0
		for _, other := range shards {
			if other != s {
				s.siblingFairRate = findLowerRate(s.siblingFairRate, other.Scheduler.GetFairRate())
			}
		}
		fairRate = findLowerRate(fairRate, s.Scheduler.GetFairRate())
	}
	admission.ExchangeInShareRates(shards[0].loop.Now(), schedulers)
	admission.ExchangeWindowUse(shards[0].loop.Now(), schedulers)
	admission.ExchangeBulkRates(schedulers)
	return fairRate, schedulers[0].GetBulkRate()
}

// findLowerRate ignores a rate of 0.
func findLowerRate(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// HandlePeerStatus passes the scheduler its part of another node's status.
func (s *Shard) HandlePeerStatus(status *peerpb.Status) {
	s.loop.AssertOwner()
	s.Scheduler.RecordProbeClock(s.loop.Now(), time.Duration(status.ProbeClockNs))
	s.recordShares(status)
}

// recordShares passes the shares in a peer's status, if it has any, to the scheduler.
func (s *Shard) recordShares(status *peerpb.Status) {
	shares := make([]admission.EstablishedShare, min(len(status.ShareTenantIds), len(status.ShareRates)))
	for index := range shares {
		shares[index] = admission.EstablishedShare{TenantID: status.ShareTenantIds[index], Rate: status.ShareRates[index]}
	}
	s.Scheduler.RecordEstablishedShares(s.loop.Now(), shares)
}

// GetAnnouncedShareRate implements nodeapi.Shard.
func (s *Shard) GetAnnouncedShareRate(tenantID uint64) uint64 {
	return s.Scheduler.GetAnnouncedShareRate(tenantID)
}

// findNeighborRate returns the lowest result of getRate above 0 among the nodes that share a group, or 0.
func (s *Shard) findNeighborRate(now time.Duration, getRate func(*peerpb.Status) float64) (lowest float64) {
	for _, p := range s.peers.ListPeers() {
		if rate := getRate(p.Status); p != s.self && p.SharesGroup && p.IsHeard(now, MaxStatusAge) && rate > 0 && (lowest == 0 || rate < lowest) {
			lowest = rate
		}
	}
	return lowest
}
