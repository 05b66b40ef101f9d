package archiver

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// erasureDelayIntervals lets the uploads that were in progress at a deletion arrive before the erasure.
const erasureDelayIntervals = 4

// erasure removes the current objects of the tenants that were deleted up to version. Only its job accesses it.
type erasure struct {
	version           uint64
	tenantIDs         map[uint64]bool
	checkedPacks      map[string]bool // Have none of the tenants.
	areUploadsAborted bool
	arePacksErased    bool
}

// markDeletions marks the deleted tenants that no group serves and no catalog lists. The leaders of the groups then
// delete their packs.
func (c *coordinator) markDeletions(a *archive.Archive) {
	var unmarked []*metadatapb.Erasures_Deletion
	for _, deletion := range c.config.Metadata.ListUnerased(metadata.ArchiveNodeID) {
		if deletion.Version > c.catalogVersion || c.config.Metadata.GetTombstone(deletion.Name).GetTenantId() == deletion.TenantId {
			break
		}
		if deletion.Version > c.markedVersion {
			unmarked = append(unmarked, deletion)
		}
	}
	if c.isMarking = len(unmarked) > 0; !c.isMarking {
		return
	}
	markedVersion := c.markedVersion
	c.runJob(func() error {
		for _, deletion := range unmarked {
			if err := a.MarkDeleted(deletion.TenantId); err != nil {
				return err
			}
			markedVersion = deletion.Version
		}
		return nil
	}, func(error) { c.isMarking, c.markedVersion = false, markedVersion })
}

// markEarlierErasures repeats the erasures that the metadata remembers, because the bucket can be a copy from before them.
func (c *coordinator) markEarlierErasures(a *archive.Archive) {
	state, nonce := c.config.Metadata, c.verifiedNonce
	var tenantIDs []uint64
	for _, deletion := range state.ListErased(metadata.ArchiveNodeID) {
		if deletion.TenantId < state.GetArchiveLocation().GetNextId() && state.GetTenant(deletion.TenantId) == nil {
			tenantIDs = append(tenantIDs, deletion.TenantId)
		}
	}
	if c.isMarking = len(tenantIDs) > 0; !c.isMarking {
		c.markedNonce = nonce
		return
	}
	c.runJob(func() error { return a.AddMissingMarks(tenantIDs) }, func(err error) {
		if c.isMarking = false; err == nil {
			c.markedNonce, c.nextSweepAt = nonce, 0
		}
	})
}

// planErasure returns the erasure of the marked tenants, or nil.
func (c *coordinator) planErasure() *erasure {
	planned := &erasure{tenantIDs: map[uint64]bool{}, checkedPacks: map[string]bool{}}
	for _, deletion := range c.config.Metadata.ListUnerased(metadata.ArchiveNodeID) {
		if deletion.Version > c.confirmation.sweptVersion && deletion.Version <= c.markedVersion {
			planned.version, planned.tenantIDs[deletion.TenantId] = deletion.Version, true
		}
	}
	if planned.version == 0 {
		return nil
	}
	return planned
}

func (c *coordinator) eraseSegments(a *archive.Archive) error {
	return a.EraseDeleted(func(tenantID uint64) bool { return c.config.Metadata.GetTenant(tenantID) != nil })
}

// sweepBucket deletes the interrupted uploads, and then the segments of deleted tenants, which such an upload can become.
func (c *coordinator) sweepBucket(a *archive.Archive) error {
	if err := a.AbortUploads(); err != nil {
		return err
	}
	return c.eraseSegments(a)
}

func (c *coordinator) advanceErasure(now time.Duration, a *archive.Archive) {
	if c.erasure == nil {
		if c.erasure = c.planErasure(); c.erasure != nil {
			c.nextErasureAt = now + erasureDelayIntervals*c.config.Interval
			return
		}
	}
	if now >= c.nextSweepAt { // A process that was paused can upload a segment at any later time.
		c.isErasing, c.nextSweepAt = true, now+maxSegmentDelayIntervals*c.config.Interval
		c.runJob(func() error { return c.sweepBucket(a) }, func(error) { c.isErasing = false })
		return
	}
	e := c.erasure
	if e == nil {
		return
	}
	c.isErasing, c.nextErasureAt = true, now+c.config.Interval
	c.runJob(func() error { return c.eraseObjects(a.WithRetries(archive.ScanAttemptCount), e) }, func(err error) {
		if c.isErasing = false; err == nil && e.arePacksErased && e == c.erasure {
			c.confirmation.sweptVersion, c.erasure = e.version, nil
		}
	})
}

// eraseObjects runs in a job. The segments do not wait for the packs, and are deleted again after them.
func (c *coordinator) eraseObjects(a *archive.Archive, e *erasure) (err error) {
	if !e.areUploadsAborted {
		if err := c.sweepBucket(a); err != nil {
			return err
		}
		e.areUploadsAborted = true
	}
	if e.arePacksErased, err = a.CheckPacksErased(e.tenantIDs, e.checkedPacks); !e.arePacksErased {
		return err
	}
	return c.eraseSegments(a)
}
