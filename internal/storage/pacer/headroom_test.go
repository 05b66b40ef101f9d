package pacer

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

func runFlush(loop *eventloop.Manual, pacer *Pacer, flushTime time.Duration, sizeBytes int) {
	loop.Advance(flushTime)
	pacer.RecordWrite(uint64(sizeBytes))
	pacer.RecordFlush(flushTime, time.Millisecond)
}

func TestHeadroomFollowsStallRate(t *testing.T) {
	const usualBytes, largeBytes = 100 << 10, 1000 << 10
	for name, test := range map[string]struct {
		stallInterval               time.Duration
		flushBytes, backgroundBytes int // During each flush of 20 ms.
		minimum, maximum            float64
	}{
		"a stall each second":              {time.Second, usualBytes, 0, 0.39, maxHeadroom},
		"a stall each 25 s":                {25 * time.Second, usualBytes, 0, 0, headroomPerStall},
		"always slow":                      {20 * time.Millisecond, usualBytes, 0, 0, 0},
		"no stall":                         {time.Hour, usualBytes, 0, 0, 0},
		"a large flush each second":        {time.Second, largeBytes, 0, 0, 0},
		"large background I/O each second": {time.Second, usualBytes, largeBytes, 0, 0},
	} {
		loop := eventloop.NewManual()
		pacer := New(loop)
		for loop.Now() < 2*time.Minute {
			if (loop.Now()+20*time.Millisecond)%test.stallInterval == 0 {
				pacer.Go(Checkpoint, test.backgroundBytes, func() {}, func() {})
				runFlush(loop, pacer, 20*time.Millisecond, test.flushBytes)
			} else {
				runFlush(loop, pacer, 2*time.Millisecond, usualBytes)
			}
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
		for range 2000 {
			runFlush(loop, pacer, time.Millisecond, 100<<10)
		}
		for range 30 {
			runFlush(loop, pacer, flushTime, 100<<10)
		}
		if actual := pacer.GetHeadroom(); actual != expected {
			t.Errorf("headroom after 30 flushes of %v = %.3f, expected %.2f", flushTime, actual, expected)
		}
	}
}

func TestStallIsRelativeToTheBaselineAndExcludesEarlierFlushes(t *testing.T) {
	for _, test := range []struct {
		baseline, flushTime, timeSinceLastFlush time.Duration
		expected                                float64
	}{
		{10 * time.Millisecond, 29 * time.Millisecond, 29 * time.Millisecond, 0},
		{10 * time.Millisecond, 33 * time.Millisecond, 33 * time.Millisecond, headroomPerStall},
		{time.Millisecond, 12 * time.Millisecond, 12 * time.Millisecond, headroomPerStall},
		{time.Millisecond, 12 * time.Millisecond, 3 * time.Millisecond, 0},
	} {
		loop := eventloop.NewManual()
		pacer := New(loop)
		for range 2000 {
			runFlush(loop, pacer, time.Millisecond, 100<<10)
		}
		loop.Advance(test.timeSinceLastFlush)
		pacer.RecordWrite(100 << 10)
		pacer.RecordFlush(test.flushTime, test.baseline)
		if actual := pacer.GetHeadroom(); actual != test.expected {
			t.Errorf("%+v: headroom = %.3f", test, actual)
		}
	}
}
