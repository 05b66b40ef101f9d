package archiver

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/archive"
	"github.com/hollowmere/fairlog/internal/engine/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// erasureDelayIntervals lets the uploads that were in progress at a deletion arrive before the erasure.
const erasureDelayIntervals = 4

// coordinator is the metadata leader's work: it creates the archive, writes its catalog, and erases deleted tenants.
type coordinator struct {
	*Service
	group *Group

	isWriting      bool
	nextWriteAt    time.Duration
	catalogVersion uint64        // The metadata version of the only catalog, or 0 if it is unknown.
	currentAt      time.Duration // When that was last the current version.

	isErasing     bool
	erasure       *erasure
	nextErasureAt time.Duration
	nextSweepAt   time.Duration
}

func (c *coordinator) measureLag() time.Duration {
	if c.catalogVersion == c.config.Metadata.GetVersion() {
		return 0
	}
	return c.config.Loop.Now() - c.currentAt
}

func (c *coordinator) startDueWork(now time.Duration) {
	isCurrent := c.catalogVersion == c.config.Metadata.GetVersion()
	switch {
	case isCurrent:
		c.currentAt = now
	case c.isWriting || now < c.nextWriteAt:
	case c.isAvailable:
		c.writeCatalog(now)
	case c.getArchive() == nil && c.config.Metadata.HasFormatVersion(metadata.FormatVersion2):
		c.createArchive(now)
	}
	if c.isAvailable && !c.isErasing && now >= c.nextErasureAt {
		c.advanceErasure(now)
	}
}

func (c *coordinator) createArchive(now time.Duration) {
	c.isWriting = true
	id := archive.FormatID(c.config.Random.Uint64())
	c.runJob(archive.Open(c.config.Bucket, id, 0).Create, func(err error) {
		if err != nil {
			c.isWriting, c.nextWriteAt = false, now+c.config.Interval
			return
		}
		c.announceArchive(id, func() { c.isWriting = false })
	})
}

// writeCatalog replaces the catalog. The earlier ones are deleted only by a confirmed leader, so that none is newer.
func (c *coordinator) writeCatalog(now time.Duration) {
	c.isWriting = true
	catalog, nonce := &archivepb.Catalog{Time: c.config.Loop.UnixNano(),
		HashSecret: c.config.HashSecret[:]}, c.config.Random.Uint64()
	var earlierNames []string
	finish := func(err error) {
		if c.isWriting = false; err == nil {
			c.catalogVersion, c.currentAt, c.nextWriteAt = catalog.MetadataVersion, now, now+c.config.Interval/2
		}
	}
	c.runJob(func() (err error) {
		cluster := c.config.Metadata.Snapshot()
		catalog.MetadataVersion, catalog.NextId, catalog.Tenants = cluster.Version, cluster.NextId, cluster.Tenants
		earlierNames, err = c.archive.PutCatalog(catalog, nonce)
		return err
	}, func(err error) {
		if err != nil || c.group.hasEnded {
			c.isWriting = false
			return
		}
		c.group.term.ConfirmReads(func(failure *fairlogv1.Failure) {
			if c.isWriting = failure == nil; c.isWriting {
				c.runJob(func() error { return c.archive.DeleteObjects(earlierNames) }, finish)
			}
		})
	})
}

// erasure removes the objects of the tenants that were deleted up to version. Only its job accesses it.
type erasure struct {
	version        uint64
	tenantIDs      map[uint64]bool
	unmarked       []uint64
	checkedPacks   map[string]bool // Have none of the tenants.
	arePacksErased bool
}

// planErasure returns the erasure of the deleted tenants that no group serves and no catalog lists, or nil.
func (c *coordinator) planErasure() *erasure {
	planned := &erasure{tenantIDs: map[uint64]bool{}, checkedPacks: map[string]bool{}}
	for _, deletion := range c.config.Metadata.ListUnerased(metadata.ArchiveNodeID) {
		if deletion.Version > c.catalogVersion || c.config.Metadata.GetTombstone(deletion.Name).GetTenantId() == deletion.TenantId {
			break
		}
		planned.version, planned.tenantIDs[deletion.TenantId] = deletion.Version, true
		planned.unmarked = append(planned.unmarked, deletion.TenantId)
	}
	if planned.version == 0 {
		return nil
	}
	return planned
}

func (c *coordinator) eraseDeleted() error {
	return c.archive.EraseDeleted(func(tenantID uint64) bool { return c.config.Metadata.GetTenant(tenantID) != nil })
}

func (c *coordinator) advanceErasure(now time.Duration) {
	if c.erasure == nil {
		if c.erasure = c.planErasure(); c.erasure != nil {
			c.nextErasureAt = now + erasureDelayIntervals*c.config.Interval
		} else if now >= c.nextSweepAt { // A process that was paused can upload a segment at any later time.
			c.isErasing, c.nextSweepAt = true, now+maxSegmentDelayIntervals*c.config.Interval
			c.runJob(c.eraseDeleted, func(error) { c.isErasing = false })
		}
		return
	}
	c.isErasing, c.nextErasureAt = true, now+c.config.Interval
	e := c.erasure
	c.runJob(func() error {
		if err := e.checkPacks(c.archive); err != nil || !e.arePacksErased {
			return err
		}
		return c.eraseDeleted()
	}, func(err error) {
		if err != nil || !e.arePacksErased {
			c.isErasing = false
			return
		}
		command := metadata.NewErasureConfirmation(metadata.ArchiveNodeID, e.version, c.config.Loop.UnixNano())
		c.config.Host.ProposeMetadata(command, func(*fairlogv1.Failure) { c.isErasing, c.erasure = false, nil })
	})
}

// checkPacks marks the tenants as deleted, and sets arePacksErased. The leaders of their groups delete those packs.
func (e *erasure) checkPacks(a *archive.Archive) (err error) {
	for ; len(e.unmarked) > 0; e.unmarked = e.unmarked[1:] {
		if err := a.MarkDeleted(e.unmarked[0]); err != nil {
			return err
		}
	}
	e.arePacksErased, err = a.CheckPacksErased(e.tenantIDs, e.checkedPacks)
	return err
}
