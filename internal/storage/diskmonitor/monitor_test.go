package diskmonitor

import (
	"testing"
	"time"
)

type fixture struct {
	Monitor
	now time.Duration
}

func (f *fixture) runFlushes(flushCount int, flushTime time.Duration, sizeBytes uint64) {
	for range flushCount {
		f.RecordFlushStart(f.now, sizeBytes)
		f.now += flushTime
		f.RecordFlushEnd(f.now, sizeBytes > 0)
	}
}

func TestSlowThresholdFollowsTheTargetTheBaselineAndTheSize(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		latencyTarget, usualTime, expected time.Duration
		sizeBytes                          uint64
	}{
		"default target": {20 * ms, ms, 20 * ms, 4096},
		"higher target":  {100 * ms, ms, 100 * ms, 4096},
		"long flushes":   {20 * ms, 10 * ms, 50 * ms, 4096},
		"backlog":        {20 * ms, ms, 80 * ms, 4 * flushUnitBytes},
	} {
		f := fixture{}
		f.SetLatencyTarget(test.latencyTarget)
		f.runFlushes(3000, test.usualTime, 4096)
		f.RecordFlushStart(f.now, test.sizeBytes)
		if f.IsSlow(f.now+test.expected-ms) || !f.IsSlow(f.now+test.expected) {
			deadline, _ := f.GetDeadline()
			t.Errorf("%s: a flush is slow after %v, expected %v", name, deadline-f.now, test.expected)
		}
	}
}

func TestDiskStaysSlowUntilItsFlushesHaveBeenFastForTheRecoveryTime(t *testing.T) {
	f := fixture{}
	f.runFlushes(10, time.Millisecond, 4096)
	f.runFlushes(2, 150*time.Millisecond, 4096)
	f.runFlushes(199, time.Millisecond, 0)
	if !f.IsSlow(f.now) {
		t.Error("the disk recovered after 199ms, expected 200ms")
	}
	if f.runFlushes(1, time.Millisecond, 0); f.IsSlow(f.now) || f.GetBaseline() != time.Millisecond {
		t.Errorf("IsSlow = %t and baseline = %v, expected false and 1ms", f.IsSlow(f.now), f.GetBaseline())
	}
}

func TestBaselineIsALowQuantileOfTheFlushesThatWrite(t *testing.T) {
	f := fixture{}
	for range 200 {
		f.runFlushes(1, 2*time.Millisecond, 4096)
		f.runFlushes(3, 9*time.Millisecond, 4096)
		f.runFlushes(1, time.Microsecond, 0)
	}
	if actual := f.GetBaseline(); actual < 2*time.Millisecond || actual > 2500*time.Microsecond {
		t.Errorf("baseline = %v, expected 2ms to 2.5ms", actual)
	}
}

func TestDiskThatSlowsDownGraduallyIsSlowAboveTheTargetAndRecovers(t *testing.T) {
	f := fixture{}
	for _, milliseconds := range []int{1, 4, 12, 25, 50, 90, 150, 15, 1} {
		flushTime := time.Duration(milliseconds) * time.Millisecond
		f.runFlushes(1000, flushTime, 4096)
		if actual, expected := f.IsSlow(f.now), flushTime > DefaultLatencyTarget; actual != expected {
			t.Errorf("IsSlow = %t after flushes of %v, expected %t", actual, flushTime, expected)
		}
	}
}
