package logstore

import (
	"slices"
	"testing"
	"time"
)

func TestPauseDelaysTheReadsOfOneLog(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 2, 0)
	h.addRounds(maxCachedFragmentCount + 1)
	h.store.PauseReads(0, time.Minute)
	var answeredLogIDs []uint64
	for logID := range uint64(2) {
		h.store.Read(logID, 0, 1, 1, 1, func([]byte, error) { answeredLogIDs = append(answeredLogIDs, logID) })
	}
	for _, expected := range [][]uint64{{1}, {1, 0}} {
		if h.loop.Advance(40 * time.Second); !slices.Equal(answeredLogIDs, expected) {
			t.Errorf("answered logs = %v, expected %v", answeredLogIDs, expected)
		}
	}
}
