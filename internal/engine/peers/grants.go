package peers

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// GetDemand returns what the peer's leaders ask of this node's disk.
func (p *Peer) GetDemand(now time.Duration) admission.Demand {
	if p.isSelf {
		return p.Window.GetDemand(now)
	}
	return admission.Demand{PointWeight: p.Status.PointWeight, BulkWeight: p.Status.BulkWeight, Rate: p.Status.ElasticRate}
}

// SetGrant sets the peer's part of this node's disk. The next status to the peer carries it.
func (p *Peer) SetGrant(grant admission.Grant) {
	if p.grant = grant; p.isSelf {
		p.Window.Grant = grant
	}
}

// fillGrant sets the demand and the grant in a status to the peer.
func (p *Peer) fillGrant(status *peerpb.Status, now time.Duration) {
	demand := p.Window.GetDemand(now)
	status.PointWeight, status.BulkWeight, status.ElasticRate = demand.PointWeight, demand.BulkWeight, demand.Rate
	status.PointGrant, status.BulkGrant = p.grant.PointRate, p.grant.BulkRate
}

// applyGrant passes the grant in the peer's status to its window.
func (p *Peer) applyGrant() {
	p.Window.Grant = admission.Grant{PointRate: p.Status.PointGrant, BulkRate: p.Status.BulkGrant}
}
