package admission

import (
	"cmp"
	"slices"
	"time"
)

// EstablishedShare is a tenant's share that exceeds its guaranteed rate, in cost per second.
type EstablishedShare struct{ TenantID, Rate uint64 }

// shareList is the last result of one node's TakeEstablishedShares.
type shareList struct {
	shares     []EstablishedShare
	recordedAt time.Duration
}

// TakeEstablishedShares returns those of the tenants that have written since the last call, sorted by tenant ID.
// The caller sends them to the nodes that may lead its groups next.
func (s *Scheduler) TakeEstablishedShares(now time.Duration) []EstablishedShare {
	shares := make([]EstablishedShare, len(s.establishedTenants))
	for index, t := range s.establishedTenants {
		shares[index], t.isEstablished = EstablishedShare{t.id, uint64(t.GetShareRate(now))}, false
	}
	clear(s.establishedTenants)
	s.establishedTenants = s.establishedTenants[:0]
	slices.SortFunc(shares, func(a, b EstablishedShare) int { return cmp.Compare(a.TenantID, b.TenantID) })
	return shares
}

// RecordEstablishedShares retains the result of TakeEstablishedShares on node nodeID, which may be this one.
func (s *Scheduler) RecordEstablishedShares(now time.Duration, nodeID uint32, shares []EstablishedShare) {
	s.shareLists[nodeID] = shareList{shares, now}
}

// inheritShare gives a new Tenant the share that it had at its last leader, and its group's path the rate to serve it.
func (t *Tenant) inheritShare() {
	s := t.group.scheduler
	for _, list := range s.shareLists {
		index, found := slices.BinarySearchFunc(list.shares, t.id, func(share EstablishedShare, id uint64) int {
			return cmp.Compare(share.TenantID, id)
		})
		if found && s.now-list.recordedAt < memoryTime {
			t.keptShareRate = max(t.keptShareRate, float64(list.shares[index].Rate))
		}
	}
	cost := int(t.keptShareRate / establishedRateFactor * rateTimeConstant.Seconds())
	t.establishedRate.Add(s.now, cost)
	t.group.path.inShare.commitRate.Add(s.now, cost)
}
