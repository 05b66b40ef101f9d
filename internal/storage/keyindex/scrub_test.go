package keyindex

import (
	"math/rand/v2"
	"testing"
)

func TestScrubContinuesAfterTheRunThatAMergeReplaces(t *testing.T) {
	f := newFixture(t, Options{})
	for logID, keyCount := range []int{100_000, 100, 100} {
		f.putKeys(uint64(logID), 0, keyCount)
		f.checkpointAndMerge()
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, logID := range []uint64{1, 2} { // The run of each is followed by the other's, and then by the oldest.
		f.scrub = &scrubCursor{runID: f.runs[1].id}
		expected := scrubCursor{runID: f.runs[2%len(f.runs)].id}
		f.Drop(logID)
		f.checkpointAndMerge()
		if f.advanceScrub(random); *f.scrub != expected {
			t.Fatalf("cursor after the removal of log %d = %+v, expected %+v", logID, *f.scrub, expected)
		}
	}
}
