package peers

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// GetDemand returns what the peer's leaders ask of this node's disk.
func (p *Peer) GetDemand(now time.Duration) admission.Demand {
	if p.isSelf {
		return p.getOwnDemand(now)
	}
	return admission.Demand{PointWeight: p.Status.PointWeight, BulkWeight: p.Status.BulkWeight, Rate: p.Status.ElasticRate}
}

// SetGrant sets the peer's part of this node's disk. The next status to the peer carries it.
func (p *Peer) SetGrant(now time.Duration, grant admission.Grant) {
	if p.grant = grant; p.isSelf {
		p.divideGrant(now, grant)
	}
}

// fillGrant sets the demand and the grant in a status to the peer.
func (p *Peer) fillGrant(status *peerpb.Status, now time.Duration) {
	demand := p.getOwnDemand(now)
	status.PointWeight, status.BulkWeight, status.ElasticRate = demand.PointWeight, demand.BulkWeight, demand.Rate
	status.PointGrant, status.BulkGrant, status.IsDiskOverloaded = p.grant.PointRate, p.grant.BulkRate, p.grant.IsOverloaded
}

// applyGrant passes the grant in the peer's status to its windows.
func (p *Peer) applyGrant(now time.Duration) {
	p.divideGrant(now, admission.Grant{PointRate: p.Status.PointGrant, BulkRate: p.Status.BulkGrant, IsOverloaded: p.Status.IsDiskOverloaded})
}

// getOwnDemand returns what the shards of this node ask of the peer's disk. Other nodes see them as one scheduler.
func (p *Peer) getOwnDemand(now time.Duration) (total admission.Demand) {
	for _, shardPeer := range p.shardPeers {
		total = total.Add(shardPeer.Window.GetDemand(now))
	}
	return total
}

// divideGrant passes this node's grant of the peer's disk to the window of each shard.
func (p *Peer) divideGrant(now time.Duration, grant admission.Grant) {
	windows := make([]*admission.Window, len(p.shardPeers))
	for index, shardPeer := range p.shardPeers {
		windows[index] = shardPeer.Window
	}
	admission.DivideNodeGrant(now, grant, windows)
}
