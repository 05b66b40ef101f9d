package shard

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

func (s *Shard) tickScheduler(now time.Duration) {
	s.Scheduler.SetLatencyTarget(s.metadata.GetLatencyTarget())
	s.Scheduler.Tick(now)
}

// HandlePeerStatus passes the scheduler its part of another node's status.
func (s *Shard) HandlePeerStatus(status *peerpb.Status) {
	s.loop.AssertOwner()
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
