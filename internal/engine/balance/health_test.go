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
		ownDelays, peerDelays []time.Duration
		maxIntervalCount      int // Until the verdict; 0 if there must be none.
	}{
		{"large excess", []time.Duration{40}, []time.Duration{4, 4}, 6},
		{"small excess", []time.Duration{10}, []time.Duration{4, 4}, 32},
		{"excess in every other interval", []time.Duration{40, 4}, []time.Duration{4, 4}, 21},
		{"isolated stalls", []time.Duration{250, 4, 4, 4, 4, 4, 4, 4}, []time.Duration{4, 4}, 0},
		{"uniform overload", []time.Duration{120, 60}, []time.Duration{70, 80}, 0},
		{"one peer is slow too", []time.Duration{40}, []time.Duration{4, 40}, 0},
		{"one peer has only a path delay", []time.Duration{40}, []time.Duration{4, 0}, 6},
	} {
		c, actual := newCell(), 0
		c.b.CommitDelay, c.c.CommitDelay = test.peerDelays[0]*millisecond, test.peerDelays[1]*millisecond
		for index := 0; index < 1000 && actual == 0; index++ {
			c.self.CommitDelay = test.ownDelays[index%len(test.ownDelays)] * millisecond
			if c.waitForTransfer(interval).Cause == CauseSlow {
				actual = index + 1
			}
		}
		if actual > test.maxIntervalCount || (actual == 0) != (test.maxIntervalCount == 0) {
			t.Errorf("%s: transfer in interval %d, expected at most %d (0 is none)", test.name, actual, test.maxIntervalCount)
		}
	}
}
