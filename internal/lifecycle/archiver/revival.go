package archiver

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// A recovery of the metadata can undo a deletion whose mark has no ID counter, or a higher one than the recovered metadata.
// That mark covers the tenant's later epochs too, although no erasure has touched them. The metadata leader therefore
// replaces the counter by the tenant's first epoch that it sees after the recovery.

// advanceRevivals lists the marks once in a term, and checks that of each existing tenant once it has such an epoch.
func (c *coordinator) advanceRevivals(a *archive.Archive) {
	state := c.config.Metadata
	if !c.hasListedRevivals && state.HasLostHistory() {
		c.isMarking = true
		var tenantIDs []uint64
		c.runJob(func() (err error) {
			tenantIDs, err = a.ListMarkedTenantIDs()
			return err
		}, func(err error) { c.isMarking, c.hasListedRevivals, c.revivedTenantIDs = false, err == nil, tenantIDs })
		return
	}
	c.revivedTenantIDs = slices.DeleteFunc(c.revivedTenantIDs, func(tenantID uint64) bool { return state.GetTenant(tenantID) == nil })
	for _, tenantID := range c.revivedTenantIDs {
		if tenant := state.GetTenant(tenantID); state.HasEpochSinceRecovery(tenant) {
			c.narrowRevivedMark(a, tenantID, metadata.GetLogEpoch(tenant))
			return
		}
	}
}

// narrowRevivedMark excludes logEpoch and the later epochs from the mark of a tenant.
func (c *coordinator) narrowRevivedMark(a *archive.Archive, tenantID, logEpoch uint64) {
	c.isMarking = true
	finish := func(err error) {
		if c.isMarking = false; err == nil {
			c.revivedTenantIDs = slices.DeleteFunc(c.revivedTenantIDs, func(otherID uint64) bool { return otherID == tenantID })
		}
	}
	var isCovered bool
	c.runJob(func() (err error) {
		isCovered, err = a.IsEpochErased(tenantID, logEpoch)
		return err
	}, func(err error) {
		if err != nil || !isCovered || c.group.hasEnded {
			finish(err)
			return
		}
		// The mark can be that of a later deletion, which only a confirmed leader knows.
		c.group.term.ConfirmReads(func(failure *fairlogv1.Failure) {
			if c.isMarking = failure == nil && c.config.Metadata.GetTenant(tenantID) != nil; c.isMarking {
				c.runJob(func() error { return a.MarkDeleted(tenantID, logEpoch) }, finish)
			}
		})
	})
}
