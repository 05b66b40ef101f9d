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

// mergeClosestNames replaces the two neighbors with the smallest gap between their hashes by one entry.
func mergeClosestNames(names []*metadatapb.DeletedName) []*metadatapb.DeletedName {
	getGap := func(index int) uint64 { return names[index+1].NameHash - getLastHash(names[index]) }
	closestIndex := 0
	for index := range len(names) - 1 {
		if getGap(index) < getGap(closestIndex) {
			closestIndex = index
		}
	}
	lower, upper := names[closestIndex], names[closestIndex+1]
	return slices.Replace(names, closestIndex, closestIndex+2, &metadatapb.DeletedName{
		NameHash: lower.NameHash, HashSpan: getLastHash(upper) - lower.NameHash, EndOffset: max(lower.EndOffset, upper.EndOffset),
	})
}

// invalidateDeletedEndOffsets records that a recovery of the group has dropped the logs of its tombstones.
func (s *State) invalidateDeletedEndOffsets(groupID uint32) {
	for _, tombstone := range s.tombstones {
		if tombstone.GroupId == groupID {
			s.raiseDeletedEndOffset(tombstone.Name, unknownEndOffset)
		}
	}
}

// RefuseAmbiguousOffset returns the failure for an offset up to tenant's ambiguous_end_offset that has no log_epoch.
func RefuseAmbiguousOffset(tenant *metadatapb.Tenant, offset uint64) *fairlogv1.Failure {
	logEpoch := GetLogEpoch(tenant)
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_POSITION_DISCARDED,
		"offset %d is ambiguous without a log_epoch: tenant %q was deleted and created again. If the offset was obtained "+
			"after that, send tenant_id %d and log_epoch %d (--log-epoch); otherwise start again at offset 0",
		offset, tenant.Name, tenant.Id, logEpoch)
	failure.LogEpoch = logEpoch
	return failure
}
