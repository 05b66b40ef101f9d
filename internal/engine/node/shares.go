package node

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// announceShares sends the established shares of this node's tenants to the nodes that may lead them next.
func (n *Node) announceShares(now time.Duration) {
	shares, status := n.scheduler.TakeEstablishedShares(now), n.self.Status
	if len(shares) == 0 {
		return
	}
	n.scheduler.RecordEstablishedShares(now, shares)
	for _, share := range shares {
		status.ShareTenantIds = append(status.ShareTenantIds, share.TenantID)
		status.ShareRates = append(status.ShareRates, share.Rate)
	}
	n.peers.AnnounceStatus(now, false)
	status.ShareTenantIds, status.ShareRates = nil, nil
}

// recordShares passes the shares in a peer's status, if it has any, to the scheduler.
func (n *Node) recordShares(status *peerpb.Status) {
	shares := make([]admission.EstablishedShare, min(len(status.ShareTenantIds), len(status.ShareRates)))
	for index := range shares {
		shares[index] = admission.EstablishedShare{TenantID: status.ShareTenantIds[index], Rate: status.ShareRates[index]}
	}
	n.scheduler.RecordEstablishedShares(n.loop.Now(), shares)
}

// GetAnnouncedShareRate implements nodeapi.Shard.
func (n *Node) GetAnnouncedShareRate(tenantID uint64) uint64 {
	return n.scheduler.GetAnnouncedShareRate(tenantID)
}
