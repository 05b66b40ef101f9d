package logstore

import (
	"slices"
	"testing"
)

func TestLookupsOfOneLogDoNotDelayThoseOfAnother(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 2, 0)
	h.addRounds(30)
	var answeredLogIDs []uint64
	const lookupCount = 1000
	for _, logID := range append(make([]uint64, lookupCount-1), 1) {
		h.store.FindBoundary(logID, BoundaryLimit{Offset: 1}, func(_ Boundary, err error) {
			h.requireNoError(err)
			answeredLogIDs = append(answeredLogIDs, logID)
		})
	}
	h.loop.RunUntilIdle()
	if index := slices.Index(answeredLogIDs, 1); index != 2 || len(answeredLogIDs) != lookupCount {
		t.Errorf("the last lookup's answer has index %d of %d, expected 2 of %d", index, len(answeredLogIDs), lookupCount)
	}
}
