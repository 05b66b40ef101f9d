package peers

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// GetDemand returns what the peer's leaders ask of this node's disk.
func (p *Peer) GetDemand() admission.Demand {
	if p.isSelf {
		return p.getOwnDemand()
	}
	return decodeDemand(p.Status.Demand)
}

// SetGrant sets the peer's part of this node's disk. The next status to the peer carries it.
func (p *Peer) SetGrant(grant admission.Grant) {
	if p.grant = grant; p.isSelf {
		p.divideGrant(grant)
	}
}

// fillGrant sets the demand and the grant in a status to the peer.
func (p *Peer) fillGrant(status *peerpb.Status) {
	status.Demand = encodeDemand(p.getOwnDemand())
	status.GrantElasticRate, status.GrantOthers, status.GrantOtherCount = p.grant.ElasticRate, encodeDemand(p.grant.Others), uint32(p.grant.OtherCount)
}

// applyGrant passes the grant in the peer's status to its windows.
func (p *Peer) applyGrant() {
	p.divideGrant(admission.Grant{
		ElasticRate: p.Status.GrantElasticRate, Others: decodeDemand(p.Status.GrantOthers), OtherCount: int(p.Status.GrantOtherCount),
	})
}

// getOwnDemand returns what the shards of this node ask of the peer's disk. Other nodes see them as one scheduler.
func (p *Peer) getOwnDemand() (total admission.Demand) {
	for _, shardPeer := range p.shardPeers {
		total = total.Add(shardPeer.Window.GetDemand())
	}
	return total
}

// divideGrant passes this node's grant of the peer's disk to the window of each shard.
func (p *Peer) divideGrant(grant admission.Grant) {
	windows := make([]*admission.Window, len(p.shardPeers))
	for index, shardPeer := range p.shardPeers {
		windows[index] = shardPeer.Window
	}
	admission.DivideNodeGrant(grant, windows)
}

func encodeDemand(d admission.Demand) *peerpb.Demand {
	return &peerpb.Demand{
		PointWeight: d.PointWeight, BulkWeight: d.BulkWeight, InShareRate: d.InShareRate, ElasticRate: d.ElasticRate,
		AverageElasticRate: d.AverageElasticRate, Capacity: d.Capacity, NoiseDelayNs: int64(d.NoiseDelay),
	}
}

func decodeDemand(d *peerpb.Demand) admission.Demand {
	return admission.Demand{
		PointWeight: d.GetPointWeight(), BulkWeight: d.GetBulkWeight(), InShareRate: d.GetInShareRate(), ElasticRate: d.GetElasticRate(),
		AverageElasticRate: d.GetAverageElasticRate(), Capacity: d.GetCapacity(), NoiseDelay: time.Duration(d.GetNoiseDelayNs()),
	}
}
