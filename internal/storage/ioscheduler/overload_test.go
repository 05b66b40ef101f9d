package ioscheduler

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestOnlyPaymentsThatStallTheDiskOverloadIt(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		for name, test := range map[string]struct {
			declaredFraction, paymentFraction float64
			expected                          bool
		}{
			"payments within the budget":         {1, 0.5, false},
			"payments at the disk's limit":       {1, 1.02, true},
			"payments above a limit set too low": {0.3, 0.5, false},
		} {
			limits := v.getLimits()
			limits.BytesPerSecond = uint64(test.declaredFraction * v.byteRate)
			m := newCalibratedModel(v, limits)
			m.paymentRate = test.paymentFraction * v.byteRate
			isOverloaded := false
			for range 50 {
				m.Advance(100 * time.Millisecond)
				isOverloaded = m.scheduler.IsOverloaded(0, isOverloaded)
			}
			if isOverloaded != test.expected {
				t.Errorf("%s: IsOverloaded = %t, expected %t", name, isOverloaded, test.expected)
			}
		}
	})
}

func TestStallsOfAnotherCauseStartNoOverloadNearTheLimit(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		for _, stallTime := range []time.Duration{15 * time.Millisecond, 40 * time.Millisecond, 80 * time.Millisecond} {
			m := newCalibratedModel(v, v.getLimits())
			m.paymentRate = 0.88 * v.byteRate
			m.Advance(4 * time.Second)
			for start := time.Duration(0); start < time.Second; start += 200 * time.Millisecond {
				m.After(start, func() { m.stalledUntil = m.Now() + stallTime })
			}
			for range 100 {
				if m.Advance(50 * time.Millisecond); m.scheduler.IsOverloaded(0, false) {
					t.Fatalf("IsOverloaded = true at %v after stalls of %v, expected false", m.Now(), stallTime)
				}
			}
		}
	})
}

func TestDiskThatFallsFarBelowThePaymentsIsOverloaded(t *testing.T) {
	v := volume{byteRate: 80e6, operationRate: 3000, refillInterval: 100 * time.Millisecond, syncTime: time.Millisecond, paymentRate: 51e6}
	m, isOverloaded := newCalibratedModel(v, Limits{}), false
	m.byteRate = 32e6
	for range 50 {
		m.Advance(100 * time.Millisecond)
		isOverloaded = isOverloaded || m.scheduler.IsOverloaded(0, false)
	}
	knownissue.ExpectFailure(t, "established-shares-keep-a-degraded-disk-full", !isOverloaded, "IsOverloaded = false for 5 s, expected true")
}
