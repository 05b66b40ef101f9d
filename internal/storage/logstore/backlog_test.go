package logstore

import (
	"testing"
	"time"
)

func TestOnlyASlowCompactionOfSparseSegmentsIsABacklog(t *testing.T) {
	for maxJobTime, expected := range map[time.Duration]bool{0: false, 20 * time.Second: true} {
		h := newHarness(t, 1, testSegmentBytes, 10, 0)
		h.addUnsortedRounds(300)
		h.runIdle(2 * time.Minute)
		for logID := 1; logID < len(h.logs); logID++ {
			h.dropLog(logID)
		}
		h.runCheckpoint()
		h.store.SetRetention(0, 0, 0)
		h.loop.maxJobTime = maxJobTime
		actual := false
		for range 60 {
			h.loop.Advance(time.Second)
			actual = actual || h.store.HasBacklog()
		}
		if actual != expected {
			t.Errorf("HasBacklog with maxJobTime=%v = %t, expected %t", maxJobTime, actual, expected)
		}
		h.loop.maxJobTime = 0
		if h.runIdle(time.Minute); h.store.HasBacklog() || h.getLiveSegmentCount() > 0 {
			t.Errorf("HasBacklog = %t with liveSegmentCount=%d, expected false and 0", h.store.HasBacklog(), h.getLiveSegmentCount())
		}
	}
}
