package balance

import (
	"testing"
	"time"
)

func TestSlowVerdictNeedsAPersistentExcessOfCommitDelay(t *testing.T) {
	const interval = 250 * millisecond
	for _, test := range []struct {
		name string
		// In milliseconds. ownDelays has one value for each interval, and repeats.
		ownDelays, peerDelays []int
		maxIntervalCount      int // Until the verdict; 0 if there must be none.
	}{
		{"large excess", []int{40}, []int{4, 4}, 6},
		{"small excess", []int{10}, []int{4, 4}, 32},
		{"excess in every other interval", []int{40, 4}, []int{4, 4}, 21},
		{"isolated stalls", []int{250, 4, 4, 4, 4, 4, 4, 4}, []int{4, 4}, 0},
		{"uniform overload", []int{120, 60}, []int{70, 80}, 0},
		{"one peer is slow too", []int{40}, []int{4, 40}, 0},
		{"one peer has only a path delay", []int{40}, []int{4, 0}, 6},
	} {
		c, actual := newCell(), 0
		c.b.CommitDelay = time.Duration(test.peerDelays[0]) * millisecond
		c.c.CommitDelay = time.Duration(test.peerDelays[1]) * millisecond
		for index := 0; index < 1000 && actual == 0; index++ {
			c.self.CommitDelay = time.Duration(test.ownDelays[index%len(test.ownDelays)]) * millisecond
			if c.waitForTransfer(interval).Cause == CauseSlow {
				actual = index + 1
			}
		}
		if actual > test.maxIntervalCount || (actual == 0) != (test.maxIntervalCount == 0) {
			t.Errorf("%s: transfer in interval %d, expected at most %d (0 is none)", test.name, actual, test.maxIntervalCount)
		}
	}
}
