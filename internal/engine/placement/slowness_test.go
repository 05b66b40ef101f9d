package placement

import (
	"slices"
	"testing"
	"time"
)

const delayInterval = 250 * time.Millisecond

func TestSlownessNeedsAPersistentExcessOverTwoPeers(t *testing.T) {
	for _, test := range []struct {
		name string
		// Delays in milliseconds. ownDelays repeats.
		ownDelays, peerDelays []int // Milliseconds.
		expectedIntervalCount int   // Until the detection; 0 for none.
	}{
		{"large excess", []int{40}, []int{4, 4}, 6},
		{"small excess", []int{10}, []int{4, 4}, 24},
		{"excess in every other interval", []int{40, 4}, []int{4, 4}, 21},
		{"below the limit", []int{7}, []int{4, 4}, 0},
		{"isolated stalls", []int{2000, 4, 4, 4}, []int{4, 4}, 0},
		{"uniform overload", []int{120, 60}, []int{70, 80}, 0},
		{"one peer is slow too", []int{40}, []int{4, 40}, 0},
		{"one peer leads nothing", []int{40}, []int{4, 0}, 0},
		{"one of four peers is slow too", []int{40}, []int{4, 40, 4, 4}, 6},
	} {
		var detector SlownessDetector
		actual := 0
		for index := 0; index < 1000 && actual == 0; index++ {
			var peerDelays []time.Duration
			for _, delay := range test.peerDelays {
				peerDelays = append(peerDelays, time.Duration(delay)*time.Millisecond)
			}
			if detector.RecordInterval(time.Duration(index)*delayInterval, time.Duration(test.ownDelays[index%len(test.ownDelays)])*time.Millisecond, peerDelays) {
				actual = index + 1
			}
		}
		if actual != test.expectedIntervalCount {
			t.Errorf("%s: detected in interval %d, expected %d", test.name, actual, test.expectedIntervalCount)
		}
	}
}

func TestExclusionDoublesUpToItsLimitAndResetsAfterAHealthyPeriod(t *testing.T) {
	var detector SlownessDetector
	now := time.Duration(0)
	measureExclusion := func() int {
		detector.Exclude(now)
		detector.Exclude(now) // The same episode.
		startTime := now
		for detector.IsExcluded(now) {
			now += time.Second
		}
		return int((now - startTime).Seconds())
	}
	var actual []int
	for range 8 {
		actual = append(actual, measureExclusion())
	}
	now += maxExclusion + time.Second
	actual = append(actual, measureExclusion())
	if expected := []int{8, 16, 32, 64, 128, 256, 480, 480, 8}; !slices.Equal(actual, expected) {
		t.Fatalf("exclusions in seconds = %v, expected %v", actual, expected)
	}
}

func TestEvacuationSpreadsTheBusiestGroupsAndKeepsADominantOne(t *testing.T) {
	var groups []GroupLoad
	for index, load := range []uint64{1e6, 3e6, 50e6, 4e6, 2e6, 1e6} {
		groups = append(groups, GroupLoad{GroupID: uint32(index), Load: load, Candidates: []NodeLoad{{NodeID: 2, Load: 10e6}, {NodeID: 3, Load: 11e6}}})
	}
	if actual, expected := PlanEvacuation(groups), []Transfer{{3, 2}, {1, 3}}; !slices.Equal(actual, expected) {
		t.Fatalf("transfers = %v, expected %v", actual, expected)
	}
}
