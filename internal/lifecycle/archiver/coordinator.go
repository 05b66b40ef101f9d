package archiver

import (
	"slices"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
)

// coordinator is the metadata leader's work: it creates the archive, writes its catalog, and erases deleted tenants.
type coordinator struct {
	*Service
	group *Group

	isWriting   bool
	nextWriteAt time.Duration
	// The metadata version and the name of the only catalog. The version is 0 if it is unknown.
	catalogVersion uint64
	catalogName    string

	isMarking     bool
	markedVersion uint64 // The tenants that were deleted up to this metadata version are marked in the bucket.
	markedNonce   uint64 // Of the location that has the marks of the earlier erasures.
	isErasing     bool
	erasure       *erasure
	nextErasureAt time.Duration
	nextSweepAt   time.Duration
	confirmation  *erasureConfirmation

	settledVersion uint64               // The last result of findSettledVersion.
	peerJobs       map[uint32]*peerJobs // By node ID.

	nextChangeCheckAt time.Duration
	abandonmentErr    error // Of the last detectLostChange.
	bucketCopy        *bucketCopy

	isRecordingHandover bool
	nextHandoverAt      time.Duration

	hasListedRevivals bool
	revivedTenantIDs  []uint64 // Of the existing tenants whose marks narrowRevivedMark has yet to check.
}

func (c *coordinator) measureLag() time.Duration {
	if c.catalogVersion == c.config.Metadata.GetVersion() {
		return 0
	}
	return max(c.measureCatalogLag(), 1)
}

func (c *coordinator) startDueWork(now time.Duration) {
	if c.awaitsHandover() {
		c.advanceCopy()
		return
	}
	state, current := c.config.Metadata, c.getArchive()
	c.settledVersion = c.findSettledVersion()
	switch {
	case c.isWriting || now < c.nextWriteAt:
	case current == nil && state.HasFormatVersion(metadata.MinFormatVersion):
		c.createArchive(now, "")
	case current != nil && c.missingArchiveID == current.GetID() && state.IsArchiveProvisional():
		c.createArchive(now, current.GetID()) // Its creator can have had a wrong URL or an unmounted volume.
	case c.isAvailable && !c.needsLocation() && c.catalogVersion != state.GetVersion():
		c.writeCatalog(now, current)
	}
	if c.isAvailable && !c.isMarking {
		c.markDeletions(current)
	}
	if c.isAvailable && !c.isMarking && c.catalogVersion != 0 && c.markedNonce != c.verifiedNonce {
		c.markEarlierErasures(current)
	}
	if c.isAvailable && !c.isMarking {
		c.advanceRevivals(current)
	}
	if state.GetArchiveLocation().GetIsHandoverWaived() && !c.isRecordingHandover && now >= c.nextHandoverAt {
		c.recordWaivedHandover(current)
	}
	if c.confirmation == nil || c.confirmation.scan.LocationNonce != c.verifiedNonce { // Another bucket has other objects.
		c.confirmation, c.erasure = &erasureConfirmation{scan: archive.VersionScan{LocationNonce: c.verifiedNonce}}, nil
	}
	if c.isAvailable {
		c.confirmErasures(now, current)
	}
	if c.isAvailable && !c.isErasing && now >= c.nextErasureAt {
		c.advanceErasure(now, current)
	}
	if now >= c.nextChangeCheckAt && c.verifiedNonce != 0 && c.acceptsLogs() {
		c.detectLostChange(now, current)
		c.detectLostCatalog(current)
	}
}

// detectLostCatalog repeats the catalog and the marks of deleted tenants if an outdated copy has replaced the bucket.
// If that happened during a write, only the copy's catalog beside the new one shows it.
func (c *coordinator) detectLostCatalog(a *archive.Archive) {
	expected := c.catalogName
	var isOnlyCatalog bool
	c.runJob(func() (err error) {
		isOnlyCatalog, err = a.HasOnlyCatalog(expected)
		return err
	}, func(err error) {
		if err == nil && !isOnlyCatalog && !c.isWriting && c.catalogName == expected {
			c.catalogVersion = 0
		}
	})
}

func (c *coordinator) createArchive(now time.Duration, replacedID string) {
	c.isWriting = true
	id := archive.FormatID(c.config.Random.Uint64())
	c.runJob(func() error { return archive.Create(c.config.Bucket, id) }, func(err error) {
		if err != nil {
			c.isWriting, c.nextWriteAt = false, now+c.config.Interval
			return
		}
		c.announceArchive(&metadatapb.StartArchive{ArchiveId: id, ReplacedArchiveId: replacedID}, func() { c.isWriting = false })
	})
}

// writeCatalog replaces the catalog. The earlier ones are deleted only by a confirmed leader, so that none is newer.
func (c *coordinator) writeCatalog(now time.Duration, a *archive.Archive) {
	c.isWriting = true
	catalog, nonce := &archivepb.Catalog{Time: c.config.Loop.UnixNano(),
		HashSecret: c.config.HashSecret[:]}, c.config.Random.Uint64()
	var earlierNames []string
	putCatalog := a.PutCatalog
	if c.catalog.archivedVersion != 0 { // A node that has seen no catalog has just probed the location.
		putCatalog = a.ReplaceCatalog
	}
	startTime := c.config.Host.GetClusterUnixNano()
	finish := func(err error) {
		if c.isWriting = false; err == nil {
			c.catalogVersion, c.catalogName = catalog.MetadataVersion, archive.GetCatalogName(catalog.MetadataVersion, nonce)
			c.catalog.currentAt, c.nextWriteAt = max(c.catalog.currentAt, now), now+c.config.Interval/2
			c.catalog.writtenTime = startTime
			c.catalog.recordVersions(c.catalogVersion, c.config.Metadata.GetVersion(), c.config.Loop.Now())
		}
	}
	c.runJob(func() (err error) {
		cluster := c.config.Metadata.Snapshot()
		catalog.MetadataVersion, catalog.NextId, catalog.Tenants = cluster.Version, cluster.NextId, cluster.Tenants
		catalog.RevokedTokenIds, catalog.DeletedNames = cluster.RevokedTokenIds, metadata.ListDeletedNames(cluster)
		catalog.Provisional = cluster.ArchiveProvisional || cluster.ArchiveId != a.GetID()
		catalog.Location, catalog.RetiredKeyIds = cluster.ArchiveLocation, cluster.KeyStates.GetRetiredIds()
		if err = addLostEpochs(a.WithRetries(archive.ScanAttemptCount), c.config.Metadata, catalog); err == nil {
			earlierNames, err = putCatalog(catalog, nonce)
		}
		return err
	}, func(err error) {
		if err != nil || c.group.hasEnded {
			c.isWriting = false
			return
		}
		if c.catalogName != "" && !slices.Equal(earlierNames, []string{c.catalogName}) { // See detectLostCatalog.
			c.markedVersion, c.markedNonce = 0, 0
		}
		c.group.term.ConfirmReads(func(failure *fairlogv1.Failure) {
			if c.isWriting = failure == nil; c.isWriting {
				c.runJob(func() error { return c.deleteCatalogs(a, earlierNames) }, finish)
			}
		})
	})
}

// deleteCatalogs runs in a job. A catalog of another term can be from before a recovery of the metadata.
func (c *coordinator) deleteCatalogs(a *archive.Archive, names []string) error {
	state := c.config.Metadata
	listErasedIDs := sync.OnceValue(state.ListErasedTenantIDs)
	isKnown := func(entry *metadatapb.Tenant) bool { // A lost tenant that has been registered again has another name.
		hasID := func(deletion *metadatapb.Erasures_Deletion) bool { return deletion.TenantId == entry.Id }
		tenant := state.GetTenant(entry.Id)
		return tenant.GetName() == entry.Name && metadata.ListsEpoch(tenant, metadata.GetLogEpoch(entry)) ||
			slices.ContainsFunc(state.ListUnerased(metadata.ArchiveNodeID), hasID) || slices.Contains(listErasedIDs(), entry.Id)
	}
	for _, name := range names {
		if name == c.catalogName {
			continue
		}
		if err := a.SaveLostTenants(name, state, isKnown); err != nil {
			return err
		}
	}
	return a.DeleteObjects(names)
}
