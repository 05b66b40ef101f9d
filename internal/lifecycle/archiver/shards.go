package archiver

// A node has one Service for each shard. Only the first probes the bucket, announces the location, performs handovers
// and tracks the catalog. The others get its results from SyncShards. Each compares those with the metadata before it
// uses the bucket, so a change of the location stops all of them at once.

// shardLink is a Service's relation to those of the node's other shards.
type shardLink struct {
	// others is empty except in the first Service. othersSettledVersion is their lowest GetSettledVersion at the last SyncShards.
	others               []*Service
	othersSettledVersion uint64
	// hasBucketFailure is set from a failure that has cleared isAvailable until the next SyncShards.
	hasBucketFailure bool
}

// SyncShards must be called for the first shard's Service in each tick, while the loops of the others are paused.
func (s *Service) SyncShards() {
	s.othersSettledVersion = s.config.Metadata.GetVersion()
	for _, other := range s.others {
		s.takeResults(other)
	}
	for _, other := range s.others {
		wasAvailable := other.acceptsLogs()
		other.archive = s.getArchive()
		other.isAvailable, other.verifiedNonce = s.isAvailable, s.verifiedNonce
		other.announcedLocation, other.supersededNonce = s.announcedLocation, s.supersededNonce
		if !wasAvailable && other.acceptsLogs() {
			other.config.Loop.Post(other.startUploads)
		}
	}
}

// takeResults moves the errors and counts of another shard to s.
func (s *Service) takeResults(other *Service) {
	s.othersSettledVersion = min(s.othersSettledVersion, other.GetSettledVersion())
	if other.errorCount > 0 {
		s.recordError(other.lastError)
		s.errorCount += other.errorCount - 1
	}
	if other.hasBucketFailure {
		s.pauseUploads()
	}
	s.uploadedBytes, s.uploadedObjectCount = s.uploadedBytes+other.uploadedBytes, s.uploadedObjectCount+other.uploadedObjectCount
	s.downloadedBytes += other.downloadedBytes
	other.errorCount, other.uploadedBytes, other.uploadedObjectCount, other.downloadedBytes, other.hasBucketFailure = 0, 0, 0, 0, false
}

// listNodeGroups returns the groups of all shards, whose loops must be paused.
func (s *Service) listNodeGroups() (groups []*Group) {
	for _, service := range append([]*Service{s}, s.others...) {
		groups = append(groups, service.groups...)
	}
	return groups
}

// getMemoryBytes returns the shard's share of Options.MemoryBytes.
func (s *Service) getMemoryBytes() int { return s.config.MemoryBytes / s.config.ShardCount }
