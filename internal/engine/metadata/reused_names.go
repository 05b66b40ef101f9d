package metadata

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// A reader may have saved an offset of a deleted tenant. So the metadata remembers the highest offset that each
// deleted name has had, and a tenant that reuses the name gets it as its ambiguous_end_offset.

// unknownEndOffset stands for the end of a log that a recovery or a restore may have shortened.
const unknownEndOffset = math.MaxUint64

// maxDeletedNameCount bounds State.deletedNames. At the bound, two entries become one range of hashes. An offset
// can then be refused for a name that is new, but is never accepted for a name that had it.
const maxDeletedNameCount = MaxTenantCount

func getLastHash(deleted *metadatapb.DeletedName) uint64 { return deleted.NameHash + deleted.HashSpan }

func (s *State) searchDeletedNames(name string) (index int, found bool) {
	return slices.BinarySearchFunc(s.deletedNames, xxhash.Sum64String(name),
		func(deleted *metadatapb.DeletedName, hash uint64) int {
			return cmp.Compare(min(max(hash, deleted.NameHash), getLastHash(deleted)), hash)
		})
}

func (s *State) getDeletedEndOffset(name string) uint64 {
	if index, found := s.searchDeletedNames(name); found {
		return s.deletedNames[index].EndOffset
	}
	return 0
}

func (s *State) raiseDeletedEndOffset(name string, endOffset uint64) {
	if endOffset <= s.getDeletedEndOffset(name) {
		return
	}
	deleted := &metadatapb.DeletedName{NameHash: xxhash.Sum64String(name), EndOffset: endOffset}
	s.deletedNames = slices.Clone(s.deletedNames)
	if index, found := s.searchDeletedNames(name); found {
		deleted.NameHash, deleted.HashSpan = s.deletedNames[index].NameHash, s.deletedNames[index].HashSpan
		s.deletedNames[index] = deleted
	} else {
		s.deletedNames = slices.Insert(s.deletedNames, index, deleted)
	}
	if len(s.deletedNames) > maxDeletedNameCount {
		s.deletedNames = mergeClosestNames(s.deletedNames)
	}
}

// addDeletedNames adds the entries of another cluster. Overlapping ranges of hashes become one.
func (s *State) addDeletedNames(added []*metadatapb.DeletedName) {
	names := slices.Concat(s.deletedNames, added)
	slices.SortStableFunc(names, func(a, b *metadatapb.DeletedName) int { return cmp.Compare(a.NameHash, b.NameHash) })
	var merged []*metadatapb.DeletedName
	for _, next := range names {
		if last := len(merged) - 1; last >= 0 && next.NameHash <= getLastHash(merged[last]) {
			merged[last] = mergeNames(merged[last], next)
		} else {
			merged = append(merged, next)
		}
	}
	for len(merged) > maxDeletedNameCount {
		merged = mergeClosestNames(merged)
	}
	s.deletedNames = merged
}

// ListDeletedNames returns the deleted names of cluster, with those whose end offset is not yet known.
func ListDeletedNames(cluster *metadatapb.Cluster) []*metadatapb.DeletedName {
	names := slices.Clip(cluster.DeletedNames)
	for _, tombstone := range cluster.Tombstones {
		names = append(names, &metadatapb.DeletedName{NameHash: xxhash.Sum64String(tombstone.Name), EndOffset: unknownEndOffset})
	}
	return names
}

// mergeNames returns an entry that covers both. The range of lower must not start above that of upper.
func mergeNames(lower, upper *metadatapb.DeletedName) *metadatapb.DeletedName {
	return &metadatapb.DeletedName{
		NameHash: lower.NameHash, HashSpan: max(getLastHash(lower), getLastHash(upper)) - lower.NameHash,
		EndOffset: max(lower.EndOffset, upper.EndOffset),
	}
}

// mergeClosestNames replaces the two neighbors with the smallest gap between their hashes by one entry.
func mergeClosestNames(names []*metadatapb.DeletedName) []*metadatapb.DeletedName {
	getGap := func(index int) uint64 { return names[index+1].NameHash - getLastHash(names[index]) }
	closestIndex := 0
	for index := range len(names) - 1 {
		if getGap(index) < getGap(closestIndex) {
			closestIndex = index
		}
	}
	return slices.Replace(names, closestIndex, closestIndex+2, mergeNames(names[closestIndex], names[closestIndex+1]))
}

// invalidateDeletedEndOffsets records that a recovery of the group has dropped the logs of its tombstones.
func (s *State) invalidateDeletedEndOffsets(groupID uint32) {
	for _, tombstone := range s.tombstones {
		if tombstone.GroupId == groupID {
			s.raiseDeletedEndOffset(tombstone.Name, unknownEndOffset)
		}
	}
}

// GetAmbiguousLogEpoch returns the epoch that a restored tenant can share with a deleted one of its name, or 0. The
// archived tenant's positions have that epoch, so it cannot get an alias. It is not the current one of a tenant that serves.
func GetAmbiguousLogEpoch(tenant *metadatapb.Tenant) uint64 {
	if tenant.GetOrigin() == nil || tenant.AmbiguousEndOffset == 0 || tenant.FirstEpochAlias != 0 {
		return 0
	}
	return FirstLogEpoch
}

// RefuseAmbiguousOffset returns the failure for an offset up to tenant's ambiguous_end_offset that has no log_epoch.
func RefuseAmbiguousOffset(tenant *metadatapb.Tenant, offset uint64) *fairlogv1.Failure {
	logEpoch, verb := GetClientLogEpoch(tenant), "was"
	if tenant.AmbiguousEndOffset == unknownEndOffset {
		verb = "may have been"
	}
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_POSITION_DISCARDED,
		"offset %d is ambiguous without a log_epoch: tenant %q %s deleted and created again. If the offset was obtained "+
			"after that, send tenant_id %d and log_epoch %d (--log-epoch); otherwise start again at offset 0",
		offset, tenant.Name, verb, tenant.Id, logEpoch)
	failure.LogEpoch = logEpoch
	return failure
}
