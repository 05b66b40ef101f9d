package ioscheduler

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestBucketIsMeasuredRightAfterPeriodicStallsOfAnotherCause(t *testing.T) {
	const stallEnd = 9 * time.Second
	m := newModel(volume{byteRate: 2000e6, operationRate: 10e6, refillInterval: 100 * time.Millisecond, syncTime: 150 * time.Microsecond, paymentRate: 1e6}, Limits{})
	m.addStalls(func() (interval, length time.Duration) {
		if m.Now() >= stallEnd {
			return time.Hour, 0
		}
		return 100 * time.Millisecond, 20 * time.Millisecond
	})
	m.enableCalibration()
	m.Advance(stallEnd)
	m.operationRate = 3000
	m.measure(time.Second, 5*time.Minute)
	actual := m.getLateShare(5 * time.Millisecond)
	m.measure(0, time.Minute)
	if actual > 0.03 || m.getLateShare(5*time.Millisecond) > 0 { // The expected failure must not hide a bucket that is never measured.
		t.Fatalf("stalled share = %.4f and then %.4f, expected at most 0.03 and then 0", actual, m.getLateShare(5*time.Millisecond))
	}
	knownissue.ExpectFailure(t, "throttle-after-other-stalls-waits-for-calibration", actual > 0.005, "stalled share = %.4f, expected at most 0.005", actual)
}
