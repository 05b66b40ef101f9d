package ioscheduler

import (
	"testing"
	"time"
)

func TestSparsePeriodicStallsStartNoCalibration(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		for _, period := range []time.Duration{500 * time.Millisecond, time.Second, 5 * time.Second} {
			for _, limits := range []Limits{{}, v.getLimits()} {
				m := newCalibratedModel(v, limits)
				m.calibrationBytes = 0
				m.addStalls(newPeriodicStalls(period))
				if m.Advance(30 * time.Second); m.calibrationBytes > 0 {
					t.Errorf("calibrations wrote %d bytes with a stall every %v and the declared limits %+v, expected 0", m.calibrationBytes, period, limits)
				}
			}
		}
	})
}

func TestBudgetReturnsSoonAfterABriefLossOfBandwidth(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		for _, limits := range []Limits{{}, v.getLimits()} {
			m := newCalibratedModel(v, limits)
			m.hasFloods, m.byteRate = true, 0.3*v.byteRate
			m.Advance(3 * time.Second)
			if actual := m.scheduler.GetReport().Bytes; actual == 0 || float64(actual) > 0.4*v.byteRate {
				t.Fatalf("budget of bytes on the slower disk = %d, expected about %.0f", actual, utilization*m.byteRate)
			}
			m.byteRate = v.byteRate
			checkAtLeast(t, "rate of floods", m.measure(7*time.Second, 2*time.Second).floodRate, 0.9*v.getSpareRate())
		}
	})
}
