package archiver

import "slices"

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
	// The shard has these fractions of the node's budgets.
	uploadDivisor, readDivisor int
}

// SyncShards must be called for the first shard's Service in each tick, while the loops of the others are paused.
func (s *Service) SyncShards() {
	if len(s.others) == 0 {
		return
	}
	s.divideBudgets()
	s.othersSettledVersion = s.config.Metadata.GetVersion()
	for _, other := range s.others {
		s.takeResults(other)
	}
	for _, other := range s.others {
		if shared := s.getArchive(); other.archive == nil && shared != nil { // Jobs read the field once it is set.
			other.archive = shared
		}
		wasAvailable := other.getArchive() != nil && other.acceptsLogs()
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

// divideBudgets lets the shards that have work share the memory and the slots. Until the next call, any other shard has an
// equal share, so the node exceeds its budget only briefly, and by less than that budget.
func (s *Service) divideBudgets() {
	services := append([]*Service{s}, s.others...)
	findDivisor := func(service *Service, isBusy func(*Service) bool) int {
		if !isBusy(service) {
			return len(services)
		}
		return len(slices.DeleteFunc(slices.Clone(services), func(other *Service) bool { return !isBusy(other) }))
	}
	for _, service := range services {
		service.uploadDivisor = findDivisor(service, func(other *Service) bool { return other.uploads.runningCount > 0 })
		service.readDivisor = findDivisor(service, func(other *Service) bool { return len(other.reads.readers) > 0 })
		service.uploads.rate.otherShardCount = service.uploadDivisor - 1
	}
}
