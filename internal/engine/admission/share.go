package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A tenant establishes a rate by writing at it without a wait. Up to headroomFactor times that rate, its appends then
// need no elastic rate, so late commits do not slow them. A tenant that waits establishes nothing, and while others wait,
// only a part of its fair rate. So a closed loop cannot establish more than the disks take.

// EstablishedShare is a tenant's share in cost per second. It exceeds the guaranteed rate, or has just ceased to.
type EstablishedShare struct{ TenantID, Rate uint64 }

// GetShareRate returns the cost per second up to which the tenant's point appends need no elastic rate at now.
func (t *Tenant) GetShareRate(now time.Duration) float64 {
	rate := headroomFactor * t.establishedRate.get(now)
	if rate <= t.guaranteedRate {
		return t.guaranteedRate
	}
	g := t.group
	if now >= t.openUntil {
		rate = min(rate, minorFraction*max(t.pointCapacity, g.peakRate))
	}
	if !g.isSuppressed { // Otherwise the peak is not the capacity.
		rate = min(rate, maxShareFactor*max(t.guaranteedRate, t.weight*g.peakLevel))
	}
	return max(min(rate, cmp.Or(t.limitRate, rate)), t.guaranteedRate)
}

// establishRate counts an append that has not waited for the elastic rate.
func (t *Tenant) establishRate(cost int) {
	now := t.group.scheduler.now
	t.promptRate.Add(now, cost)
	if now >= t.closedUntil {
		t.establishedRate.raise(now, min(t.promptRate.perSecond, max(t.establishedRate.rate, minorFraction*t.weight*t.group.fairLevel)))
	}
}

// listEstablished makes the next TakeEstablishedShares announce the tenant's share.
func (t *Tenant) listEstablished() {
	if s := t.group.scheduler; (t.shareRate > t.guaranteedRate || t.isAnnounced) && t.listedAt != s.announcementCount {
		s.establishedTenants, t.listedAt = append(s.establishedTenants, t), s.announcementCount
	}
}

// revokeShares ends an overload by in-share work. The tenants with the highest rates for their weights, become
// elastic, until the others write three quarters of what has been committed. The fair queue then gives them their max-min parts.
func (s *Scheduler) revokeShares(now time.Duration) {
	tenants := slices.Concat(s.establishedTenants, slices.DeleteFunc(slices.Clone(s.announcedTenants), func(t *Tenant) bool {
		return t.listedAt == s.announcementCount
	}))
	getRate := func(t *Tenant) float64 { return max(t.establishedRate.get(now), t.promptRate.Get(now)) }
	excessRate := -max((1-minorFraction)*s.commitRate, minElasticRate)
	for _, t := range tenants {
		excessRate += getRate(t)
	}
	slices.SortFunc(tenants, func(a, b *Tenant) int {
		return cmp.Or(cmp.Compare(getRate(b)/b.weight, getRate(a)/a.weight), cmp.Compare(a.id, b.id))
	})
	// One overload may be a passing fault, so it spares small tenants, and open loops soon get their rates back.
	isRepeated := s.overloadedUntil > 0 && now < s.overloadedUntil+noiseTimeConstant
	for _, t := range tenants {
		if excessRate > 0 && (isRepeated || getRate(t) > maxShareFactor*t.guaranteedRate) {
			excessRate -= getRate(t)
			t.establishedRate, t.promptRate = peak{}, Rate{}
		}
	}
	if s.overloadedUntil, s.inShare.peakRate = now+rateTimeConstant, (peak{s.commitRate / headroomFactor, now}); isRepeated {
		s.overloadedUntil = now + noiseTimeConstant
	}
}

// TakeEstablishedShares returns those of the tenants that have written since the last call, sorted by tenant ID.
// The caller sends them to the nodes that may lead its groups next.
func (s *Scheduler) TakeEstablishedShares(now time.Duration) []EstablishedShare {
	shares := make([]EstablishedShare, len(s.establishedTenants))
	for index, t := range s.establishedTenants {
		shares[index], t.isAnnounced = EstablishedShare{t.id, uint64(t.shareRate)}, t.shareRate > t.guaranteedRate
	}
	clear(s.announcedTenants)
	s.announcedTenants, s.establishedTenants = s.establishedTenants, s.announcedTenants[:0]
	s.announcementCount++
	slices.SortFunc(shares, func(a, b EstablishedShare) int { return cmp.Compare(a.TenantID, b.TenantID) })
	s.announcedMutex.Lock()
	defer s.announcedMutex.Unlock()
	maps.DeleteFunc(s.announcedShares, func(_ uint64, share peak) bool { return now-share.updatedAt > memoryTimeConstant })
	return shares
}

// RecordEstablishedShares retains the result of TakeEstablishedShares on any node, which may be this one.
func (s *Scheduler) RecordEstablishedShares(now time.Duration, shares []EstablishedShare) {
	s.announcedMutex.Lock()
	defer s.announcedMutex.Unlock()
	for _, share := range shares {
		s.announcedShares[share.TenantID] = peak{float64(share.Rate), now}
	}
}

// GetAnnouncedShareRate returns the rate of the tenant's last EstablishedShare from any node, or 0 if it has none.
// Unlike the other methods, it is safe for concurrent use.
func (s *Scheduler) GetAnnouncedShareRate(tenantID uint64) uint64 {
	s.announcedMutex.RLock()
	defer s.announcedMutex.RUnlock()
	return uint64(s.announcedShares[tenantID].rate)
}

// inheritShare gives a new Tenant the share that it had at its last leader, and the in-share band the rate to serve it.
func (t *Tenant) inheritShare() {
	s := t.group.scheduler
	if share := s.announcedShares[t.id]; share.rate > t.guaranteedRate {
		t.establishedRate, t.isAnnounced = peak{share.rate / headroomFactor, s.now}, true
		s.inShare.expect(s.now, t.establishedRate.rate)
	}
}
