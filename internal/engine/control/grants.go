package control

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

// divideGrant divides what the disk's budget leaves to floods and imports among the nodes that may write to it, and
// updates this node's demands on their disks. The next statuses carry both. It returns what floods and imports write.
func (n *Node) divideGrant(now time.Duration) (elasticRate float64) {
	var writers []*peers.Peer
	var demands []admission.Demand
	for _, p := range n.peers.ListPeers() {
		if p == n.self || p.SharesGroup && p.IsHeard(now, shard.MaxStatusAge) {
			demand := p.GetDemand(now)
			writers, demands, elasticRate = append(writers, p), append(demands, demand), elasticRate+demand.Rate
		}
	}
	n.store.GetIOScheduler().SetElasticRate(elasticRate)
	n.grantRate = n.store.GetIOScheduler().GetGrant(elasticRate)
	n.isDiskOverloaded = n.store.GetIOScheduler().IsOverloaded(elasticRate, n.isDiskOverloaded)
	for index, grant := range admission.DivideGrant(n.grantRate, demands) {
		grant.IsOverloaded = n.isDiskOverloaded
		writers[index].SetGrant(now, grant)
	}
	return elasticRate
}

func (n *Node) describeBudget() *fairlogv1.DiskBudgetReport {
	report := n.store.GetIOScheduler().GetReport()
	return &fairlogv1.DiskBudgetReport{
		Source: report.Source, BytesPerSecond: report.Bytes, OperationsPerSecond: report.Operations,
		WalBytesPerSecond: report.WALBytes, BackgroundBytesPerSecond: report.JobBytes, UsedOperationsPerSecond: report.UsedOperationRate,
		GrantBytesPerSecond: uint64(n.grantRate),
	}
}
