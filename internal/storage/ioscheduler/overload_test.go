package ioscheduler

import (
	"math/rand/v2"
	"testing"
	"time"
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
	for deadline := m.Now() + 2*time.Second; m.Now() < deadline && !isOverloaded; {
		m.Advance(100 * time.Millisecond)
		isOverloaded = m.scheduler.IsOverloaded(0, false)
	}
	if actual := float64(m.scheduler.GetReport().Bytes); !isOverloaded || actual > 1.25*m.byteRate || actual < m.byteRate/2 {
		t.Errorf("IsOverloaded within 2 s = %t with a budget of %.0f, expected true and 0.5 to 1.25 times %.0f", isOverloaded, actual, m.byteRate)
	}
}

func TestLongerLatencyAndLongStallsStartNoOverload(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		random := rand.New(rand.NewPCG(v.seed, 1))
		for name, startFault := range map[string]func(m *model){
			"slow syncs": func(m *model) { m.syncTime = 150 * time.Millisecond },
			"stalls": func(m *model) {
				m.addStalls(func() (interval, length time.Duration) {
					return time.Duration(50+random.IntN(500)) * time.Millisecond, time.Duration(20+random.IntN(380)) * time.Millisecond
				})
			},
		} {
			m := newCalibratedModel(v, v.getLimits())
			startFault(m)
			for range 300 {
				if m.Advance(100 * time.Millisecond); m.scheduler.IsOverloaded(0, false) {
					t.Fatalf("%s: IsOverloaded = true at %v, expected false", name, m.Now())
				}
			}
		}
	})
}

func TestGraduallyRisingLatencyStartsNoOverload(t *testing.T) {
	v := volume{byteRate: 125e6, operationRate: 10_000, refillInterval: 100 * time.Millisecond, syncTime: time.Millisecond, paymentRate: 25e6}
	m := newCalibratedModel(v, v.getLimits())
	for range 40 {
		m.syncTime += 10 * time.Millisecond
		if m.Advance(100 * time.Millisecond); m.scheduler.IsOverloaded(0, false) {
			t.Fatalf("IsOverloaded = true at a syncTime of %v, expected false", m.syncTime)
		}
	}
}

// The payments keep their rate, as they do while the disk is flagged slow.
func TestOverloadEndsOnceTheDiskStoresMoreThanItsLoweredLimit(t *testing.T) {
	v := volume{byteRate: 80e6, operationRate: 3000, refillInterval: 100 * time.Millisecond, syncTime: time.Millisecond, paymentRate: 51e6}
	m := newCalibratedModel(v, v.getLimits())
	m.byteRate = 32e6
	for deadline := m.Now() + 2*time.Second; !m.scheduler.IsOverloaded(0, false); m.Advance(100 * time.Millisecond) {
		if m.Now() > deadline {
			t.Fatal("IsOverloaded = false for 2 s on the degraded disk, expected true")
		}
	}
	m.byteRate = 4 * v.byteRate
	if m.Advance(1500 * time.Millisecond); m.scheduler.IsOverloaded(0, true) {
		t.Error("IsOverloaded = true 1.5 s after the disk's recovery, expected false")
	}
}
