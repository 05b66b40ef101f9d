package control

import (
	"cmp"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

// updateGrants tells each node that may write to this disk what the others ask of it, and what its budget leaves to floods
// and imports. The next statuses carry that.
func (n *Node) updateGrants(now time.Duration) {
	var writers []*peers.Peer
	var demands []admission.Demand
	elasticRate := 0.0
	for _, p := range n.peers.ListPeers() {
		if p == n.self || p.SharesGroup && p.IsHeard(now, shard.MaxStatusAge) {
			demand := p.GetDemand()
			writers, demands, elasticRate = append(writers, p), append(demands, demand), elasticRate+demand.AverageElasticRate
		}
	}
	n.hasElasticBacklog = slices.ContainsFunc(demands, func(d admission.Demand) bool { return d.PointWeight+d.BulkWeight > 0 })
	n.grantRate = n.store.GetIOScheduler().GetGrant(elasticRate)
	for index, grant := range admission.ComputeGrants(n.grantRate, demands) {
		writers[index].SetGrant(grant)
	}
}

func (n *Node) describeBudget() *fairlogv1.DiskBudgetReport {
	report, capacity := n.store.GetIOScheduler().GetReport(), n.findBusiestWindow().GetCapacity()
	return &fairlogv1.DiskBudgetReport{
		Source: report.Source, BytesPerSecond: report.Bytes, OperationsPerSecond: report.Operations,
		WalBytesPerSecond: report.WALBytes, BackgroundBytesPerSecond: report.JobBytes, UsedOperationsPerSecond: report.UsedOperationRate,
		GrantBytesPerSecond: uint64(n.grantRate), Capacity: uint64(capacity.Rate), CapacitySource: capacity.Source,
		InShareRate: uint64(capacity.InShareRate), ElasticRate: uint64(capacity.ElasticRate),
	}
}

// findBusiestWindow returns the window for this node's disk that has the most recent samples.
func (n *Node) findBusiestWindow() *admission.Window {
	getRate := func(p *peers.Peer) float64 {
		return p.Window.GetDemand().InShareRate + p.Window.GetDemand().ElasticRate
	}
	return slices.MaxFunc(n.self.ListShardPeers(), func(a, b *peers.Peer) int { return cmp.Compare(getRate(a), getRate(b)) }).Window
}
