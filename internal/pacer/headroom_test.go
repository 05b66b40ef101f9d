package pacer

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/eventloop"
)

func TestHeadroomFollowsStallRate(t *testing.T) {
	for name, test := range map[string]struct {
		usualFlushTime, stallInterval time.Duration
		minimum, maximum              float64
	}{
		"a stall each second":           {2 * time.Millisecond, time.Second, 0.39, maxHeadroom},
		"a stall each 25 s":             {2 * time.Millisecond, 25 * time.Second, 0, headroomPerStall},
		"always slow":                   {2 * time.Millisecond, 20 * time.Millisecond, 0, 0},
		"no stall":                      {2 * time.Millisecond, time.Hour, 0, 0},
		"flushes that are usually long": {5 * time.Millisecond, time.Second, 0, 0},
	} {
		loop := eventloop.NewManual()
		pacer := New(loop)
		for loop.Now() < 2*time.Minute {
			loop.Advance(20 * time.Millisecond)
			flushTime := test.usualFlushTime
			if loop.Now()%test.stallInterval == 0 {
				flushTime = 20 * time.Millisecond
			}
			pacer.RecordFlush(flushTime, time.Millisecond)
		}
		if actual := pacer.GetHeadroom(); actual < test.minimum || actual > test.maximum {
			t.Errorf("%s: headroom = %.3f, expected %.2f to %.2f", name, actual, test.minimum, test.maximum)
		}
		if loop.Advance(time.Minute); pacer.GetHeadroom() != 0 {
			t.Errorf("%s: headroom after a minute without a stall = %.3f, expected 0", name, pacer.GetHeadroom())
		}
	}
}

func TestLongStallCountsOnceAndShortDelayNever(t *testing.T) {
	for flushTime, expected := range map[time.Duration]float64{150 * time.Millisecond: headroomPerStall, 9 * time.Millisecond: 0} {
		loop := eventloop.NewManual()
		pacer := New(loop)
		loop.Advance(time.Second)
		for range 30 {
			loop.Advance(flushTime)
			pacer.RecordFlush(flushTime, 500*time.Microsecond)
		}
		if actual := pacer.GetHeadroom(); actual != expected {
			t.Errorf("headroom after 30 flushes of %v = %.3f, expected %.2f", flushTime, actual, expected)
		}
	}
}
