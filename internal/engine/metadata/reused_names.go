package metadata

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// A reader may have saved an offset of a deleted tenant. So the metadata remembers the highest offset that each
// deleted name has had, and a tenant that reuses the name gets it as its ambiguous_end_offset.

// unknownEndOffset stands for the end of a log that a recovery or a restore may have shortened.
const unknownEndOffset = math.MaxUint64

func (s *State) searchDeletedNames(name string) (index int, found bool) {
	return slices.BinarySearchFunc(s.deletedNames, xxhash.Sum64String(name),
		func(deleted *metadatapb.DeletedName, hash uint64) int { return cmp.Compare(deleted.NameHash, hash) })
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
		s.deletedNames[index] = deleted
	} else {
		s.deletedNames = slices.Insert(s.deletedNames, index, deleted)
	}
}

// invalidateDeletedEndOffsets records that a recovery of the group has dropped the logs of its tombstones.
func (s *State) invalidateDeletedEndOffsets(groupID uint32) {
	for _, tombstone := range s.tombstones {
		if tombstone.GroupId == groupID {
			s.raiseDeletedEndOffset(tombstone.Name, unknownEndOffset)
		}
	}
}
