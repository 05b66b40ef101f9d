package archiver

import (
	"slices"
	"sort"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// erasureDelayIntervals lets the bucket complete the requests that a node has abandoned, and a removed node cancel its own.
const erasureDelayIntervals = 4

// erasure removes the current objects of the tenants that were deleted up to version. Only its job accesses it.
type erasure struct {
	version           uint64
	finalVersion      uint64 // The tenants that were deleted up to it have no upload that can follow this erasure.
	tenantIDs         map[uint64]bool
	checkedPacks      map[string]bool // Have none of the tenants.
	areUploadsAborted bool
	arePacksErased    bool
}

// markDeletions marks the deleted tenants that no group serves and no catalog lists. The leaders of the groups then
// delete their packs.
func (c *coordinator) markDeletions(a *archive.Archive) {
	var unmarked []*metadatapb.Erasures_Deletion
	maxVersion := min(c.catalogVersion, c.findDroppedVersion())
	for _, deletion := range c.config.Metadata.ListUnerased(metadata.ArchiveNodeID) {
		if deletion.Version > maxVersion {
			break
		}
		if deletion.Version > c.markedVersion {
			unmarked = append(unmarked, deletion)
		}
	}
	if c.isMarking = len(unmarked) > 0; !c.isMarking {
		return
	}
	markedVersion, nextID := c.markedVersion, c.config.Metadata.GetNextID()
	c.runJob(func() error {
		for _, deletion := range unmarked {
			if err := a.MarkDeleted(deletion.TenantId, nextID); err != nil {
				return err
			}
			markedVersion = deletion.Version
		}
		return nil
	}, func(error) { c.isMarking, c.markedVersion = false, markedVersion })
}

// markEarlierErasures repeats all erasures, because the bucket can be a copy from before them,
// also under the same URL.
func (c *coordinator) markEarlierErasures(a *archive.Archive) {
	state, nonce, nextID := c.config.Metadata, c.verifiedNonce, c.config.Metadata.GetNextID()
	tenantIDs := slices.DeleteFunc(state.ListErasedTenantIDs(), func(tenantID uint64) bool { return state.GetTenant(tenantID) != nil })
	if c.isMarking = len(tenantIDs) > 0; !c.isMarking {
		c.markedNonce = nonce
		return
	}
	c.runJob(func() error { return a.AddMissingMarks(tenantIDs, nextID) }, func(err error) {
		if c.isMarking = false; err == nil {
			c.markedNonce, c.nextSweepAt = nonce, 0
		}
	})
}

// planErasure returns the erasure of the marked tenants, or nil. It does not wait for a node that is paused, cut off or down,
// but is repeated once the earlier jobs of that node have ended.
func (c *coordinator) planErasure() *erasure {
	unswept := c.config.Metadata.ListUnerased(metadata.ArchiveNodeID)
	countThrough := func(version uint64) int {
		return sort.Search(len(unswept), func(index int) bool { return unswept[index].Version > version })
	}
	unswept = unswept[:countThrough(c.markedVersion)]
	if unswept = unswept[countThrough(c.confirmation.sweptVersion):]; len(unswept) == 0 {
		return nil
	}
	version := unswept[len(unswept)-1].Version
	finalVersion := min(version, c.settledVersion)
	if version <= c.confirmation.erasedVersion && finalVersion < unswept[0].Version {
		return nil
	}
	planned := &erasure{version: version, finalVersion: finalVersion, tenantIDs: map[uint64]bool{}, checkedPacks: map[string]bool{}}
	for _, deletion := range unswept {
		planned.tenantIDs[deletion.TenantId] = true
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
	if now >= c.nextSweepAt { // A removed node or the bucket's server can complete an upload at any later time.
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
			c.confirmation.sweptVersion = max(c.confirmation.sweptVersion, e.finalVersion)
			c.confirmation.erasedVersion, c.erasure = e.version, nil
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
