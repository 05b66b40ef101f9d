package archiver

import "time"

// catalogAge bounds the age of the oldest metadata change that the catalog lacks. Every node tracks it, so that a new
// leader of the metadata group does not count from the start of its term.
type catalogAge struct {
	// The catalog has archivedVersion, and so every change that this node knew at currentAt.
	archivedVersion uint64
	currentAt       time.Duration
	// awaitedVersion was this node's version at awaitedAt.
	awaitedVersion uint64
	awaitedAt      time.Duration

	isPolling  bool
	nextPollAt time.Duration
}

// recordVersions takes a version of the catalog, and this node's metadata version at now.
func (c *catalogAge) recordVersions(catalogVersion, version uint64, now time.Duration) {
	if c.archivedVersion = max(c.archivedVersion, catalogVersion); c.archivedVersion >= version {
		c.currentAt = now
	}
	if c.archivedVersion >= c.awaitedVersion {
		c.currentAt, c.awaitedVersion, c.awaitedAt = max(c.currentAt, c.awaitedAt), version, now
	}
}

// trackCatalog lists the catalogs once in each interval while the newest known one is outdated.
func (s *Service) trackCatalog(now time.Duration) {
	c, polled := &s.catalog, s.archive
	if c.archivedVersion >= s.config.Metadata.GetVersion() || c.isPolling || now < c.nextPollAt {
		return
	}
	c.isPolling, c.nextPollAt = true, now+s.config.Interval
	var catalogVersion uint64
	s.runJob(func() (err error) {
		catalogVersion, err = polled.FindCatalogVersion()
		return err
	}, func(error) {
		c.isPolling = false
		c.recordVersions(catalogVersion, s.config.Metadata.GetVersion(), s.config.Loop.Now())
	})
}
