package archiver

import (
	"time"
)

// catalogAge bounds the age of the oldest metadata change that the catalog lacks. Every node tracks it, so that a new
// leader of the metadata group does not count from the start of its term.
type catalogAge struct {
	// The catalog has archivedVersion, and so every change that this node knew at currentAt.
	archivedVersion uint64
	currentAt       time.Duration
	// awaitedVersion was this node's version at awaitedAt.
	awaitedVersion uint64
	awaitedAt      time.Duration
	// writtenTime is the cluster's time at which this node, as the leader, began its last catalog.
	writtenTime int64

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

// FindCatalogTime returns, at the metadata leader, a time before which the catalog has every change. The metadata
// keeps it for the nodes that restart or catch up. It is 0 without an archive.
func (s *Service) FindCatalogTime() int64 {
	c, state := &s.catalog, s.config.Metadata
	switch knownTime := max(state.GetCatalogTime(), c.writtenTime); {
	case state.GetArchiveID() == "":
		return 0
	case c.archivedVersion >= state.GetVersion():
		return s.config.Host.GetClusterUnixNano()
	case knownTime != 0:
		return knownTime
	default:
		return s.config.Host.GetClusterUnixNano() - int64(s.config.Loop.Now()-c.currentAt)
	}
}

// measureCatalogLag returns an upper bound of the age of the oldest metadata change that the catalog lacks.
func (s *Service) measureCatalogLag() time.Duration {
	c, state := &s.catalog, s.config.Metadata
	lag := s.config.Loop.Now() - c.currentAt
	if catalogTime := state.GetCatalogTime(); catalogTime != 0 && c.archivedVersion < state.GetVersion() {
		return max(lag, time.Duration(s.config.Host.GetClusterUnixNano()-max(catalogTime, c.writtenTime)))
	}
	return lag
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
