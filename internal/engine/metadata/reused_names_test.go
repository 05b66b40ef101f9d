package metadata

import (
	"fmt"
	"math"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestDeletedNamesAreBoundedAndForgetNoOffset(t *testing.T) {
	const addedCount = 50
	s := newTestState(t, 3, 1)
	for index := range uint64(maxDeletedNameCount) {
		deleted := &metadatapb.DeletedName{NameHash: index * (math.MaxUint64 / maxDeletedNameCount), EndOffset: 1}
		s.deletedNames = append(s.deletedNames, deleted)
	}
	for _, expected := range []uint64{10, 20} {
		for index := range addedCount {
			s.raiseDeletedEndOffset(fmt.Sprint("deleted-", index), expected)
		}
		for index := range addedCount {
			actual, unused := s.getDeletedEndOffset(fmt.Sprint("deleted-", index)), s.getDeletedEndOffset(fmt.Sprint("new-", index))
			if actual != expected || unused != 0 {
				t.Errorf("end offsets of a deleted and a new name = %d and %d, expected %d and 0", actual, unused, expected)
			}
		}
	}
	if actual := len(s.deletedNames); actual != maxDeletedNameCount {
		t.Fatalf("entry count = %d, expected %d", actual, maxDeletedNameCount)
	}
	for index, actual := range s.deletedNames {
		if hash := uint64(index) * (math.MaxUint64 / maxDeletedNameCount); hash < actual.NameHash || hash > getLastHash(actual) {
			t.Fatalf("entry %d = %v, expected a range with the hash %d", index, actual, hash)
		}
	}
}
