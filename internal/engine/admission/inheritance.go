package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// EstablishedShare is a tenant's share in cost per second. It exceeds the guaranteed rate, or has just ceased to.
type EstablishedShare struct{ TenantID, Rate uint64 }

// announcedShare is the last EstablishedShare of a tenant, from any node.
type announcedShare struct {
	rate       float64
	recordedAt time.Duration
}

// TakeEstablishedShares returns those of the tenants that have written since the last call, sorted by tenant ID.
// The caller sends them to the nodes that may lead its groups next.
func (s *Scheduler) TakeEstablishedShares(now time.Duration) []EstablishedShare {
	shares := make([]EstablishedShare, len(s.establishedTenants))
	for index, t := range s.establishedTenants {
		rate := t.shareRate
		if t.wasBacklogged || t.group.isBlocked || t.group.isStalled {
			rate = max(rate, t.retained.getRate(now))
		}
		shares[index], t.isEstablished, t.isAnnounced = EstablishedShare{t.id, uint64(rate)}, false, rate > t.guaranteedRate
	}
	clear(s.establishedTenants)
	s.establishedTenants = s.establishedTenants[:0]
	slices.SortFunc(shares, func(a, b EstablishedShare) int { return cmp.Compare(a.TenantID, b.TenantID) })
	s.announcedMutex.Lock()
	defer s.announcedMutex.Unlock()
	maps.DeleteFunc(s.announcedShares, func(_ uint64, share announcedShare) bool { return now-share.recordedAt > maxInterruptionTime })
	return shares
}

// RecordEstablishedShares retains the result of TakeEstablishedShares on any node, which may be this one.
func (s *Scheduler) RecordEstablishedShares(now time.Duration, shares []EstablishedShare) {
	s.announcedMutex.Lock()
	defer s.announcedMutex.Unlock()
	for _, share := range shares {
		s.announcedShares[share.TenantID] = announcedShare{float64(share.Rate), now}
	}
}

// GetAnnouncedShareRate returns the rate of the tenant's last EstablishedShare from any node, or 0 if it has none.
// Unlike the other methods, it is safe for concurrent use.
func (s *Scheduler) GetAnnouncedShareRate(tenantID uint64) uint64 {
	s.announcedMutex.RLock()
	defer s.announcedMutex.RUnlock()
	return uint64(s.announcedShares[tenantID].rate)
}

// inheritShare gives a new Tenant the share that it had at its last leader, and its group's path the rate to serve it.
// An older share than memoryTime serves only the backlog of the time since.
func (t *Tenant) inheritShare() {
	s := t.group.scheduler
	t.groupInterruptedTime, t.groupOutageTime = t.group.interruptedTime, t.group.outageTime
	t.steadyBucket.updatedAt = s.now
	share := s.announcedShares[t.id]
	age := max(s.now-share.recordedAt, 0)
	t.retainShare(share.rate, age+announcementPeriod) // The tenant's last append can precede the announcement by a period.
	t.recoveringUntil = t.retained.endTime
	if age < memoryTime && share.rate > t.guaranteedRate {
		t.keptShareRate, t.isAnnounced, t.steadyRate = share.rate, true, share.rate/establishedRateFactor
		cost := int(share.rate / establishedRateFactor * rateTimeConstant.Seconds())
		t.establishedRate.Add(s.now, cost)
		t.group.path.inShare.commitRate.Add(s.now, cost)
	}
}
