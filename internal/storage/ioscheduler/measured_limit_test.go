package ioscheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestUndeclaredDiskServesACatchUpWithoutDelayingPayments(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, Limits{})
		m.keepBusy(CatchUp, largeCost)
		r := m.measure(2*time.Second, 10*time.Second)
		r.checkP99(t, 10*time.Millisecond)
		checkAtLeast(t, "rate of the catch-up", r.jobRates[CatchUp].bytes, 0.8*(v.byteRate-v.paymentRate))
	})
}

func TestUndeclaredDiskServesScatteredReadsWithoutDelayingPayments(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, Limits{})
		m.keepBusy(Read, scatteredCost)
		r := m.measure(2*time.Second, 7*time.Second)
		r.checkP99(t, 12*time.Millisecond)
		checkAtLeast(t, "operations of reads", r.jobRates[Read].operations, 0.25*v.operationRate)
	})
}

func TestMeasuredLimitCorrectsAMissingOrWrongDeclaration(t *testing.T) {
	for name, setUp := range map[string]func(*model){
		"undeclared": func(*model) {},
		"too high":   func(m *model) { m.scheduler.SetLimits(Limits{BytesPerSecond: uint64(3 * m.byteRate)}) },
		"degraded": func(m *model) {
			m.scheduler.SetLimits(m.getLimits())
			m.Advance(3 * time.Second)
			m.byteRate *= 0.4
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachVolume(t, func(t *testing.T, v volume) {
				m := newModel(v, Limits{})
				m.hasFloods = true
				setUp(m)
				r := m.measure(2*time.Second, 10*time.Second)
				r.checkP99(t, 20*time.Millisecond)
				minRate := 0.75*m.byteRate - v.paymentRate
				if v.refillInterval == 0 { // A FIFO disk's flushes can be late well below its bandwidth.
					minRate /= 3
				}
				checkAtLeast(t, "rate of floods", r.floodRate, minRate)
				if actual := m.scheduler.GetReport().Source; actual != "measured" {
					t.Errorf("source of the budget = %q, expected %q", actual, "measured")
				}
			})
		})
	}
}

func TestBudgetReturnsToTheDeclaredLimitAfterTheDiskRecovers(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newModel(v, v.getLimits())
		m.hasFloods, m.byteRate = true, 0.4*v.byteRate
		m.Advance(3 * time.Second)
		m.byteRate = v.byteRate
		checkAtLeast(t, "rate of floods", m.measure(7*time.Second, 2*time.Second).floodRate, 0.9*v.getSpareRate())
	})
}

func TestLimitFromABriefSlownessEnds(t *testing.T) {
	m := newQueueModel(2000e6, 100_000, 10e6)
	m.Advance(time.Second)
	m.syncTime = 20 * time.Millisecond
	m.Advance(600 * time.Millisecond)
	m.syncTime = time.Millisecond
	m.keepBusy(CatchUp, largeCost)
	checkAtLeast(t, "rate of the catch-up", m.measure(7*time.Second, time.Second).jobRates[CatchUp].bytes, 1500e6)
}

func TestRandomStallsDoNotStarveACatchUp(t *testing.T) {
	for _, meanInterval := range []time.Duration{50 * time.Millisecond, 100 * time.Millisecond, time.Second} {
		t.Run(meanInterval.String(), func(t *testing.T) {
			forEachVolume(t, func(t *testing.T, v volume) {
				m := newModel(v, Limits{})
				m.startStalls(rand.New(rand.NewPCG(uint64(v.byteRate), 0)), meanInterval, 10*time.Millisecond)
				m.keepBusy(CatchUp, largeCost)
				// A token bucket's limit is mistaken more often, the more frequent the stalls are.
				minRate := (v.byteRate - v.paymentRate) * min(3*meanInterval.Seconds(), 0.6)
				checkAtLeast(t, "rate of the catch-up", m.measure(0, 15*time.Second).jobRates[CatchUp].bytes, minRate)
			})
		})
	}
}

func newBucketModel(byteRate, operationRate, paymentRate float64) *model {
	return newModel(volume{
		byteRate: byteRate, operationRate: operationRate, refillInterval: 100 * time.Millisecond, syncTime: 150 * time.Microsecond, paymentRate: paymentRate,
	}, Limits{})
}

// repeatStalls stops the disk for length in each period until end, whatever the load.
func (m *model) repeatStalls(period, length, end time.Duration) {
	for start := m.Now(); start < end; start += period {
		m.After(start-m.Now(), func() { m.stalledUntil = m.Now() + length })
	}
}

// measureStalledShare returns the part of five minutes that flushes spend beyond a millisecond.
func (m *model) measureStalledShare() (share float64) {
	m.measure(10*time.Second, 5*time.Minute)
	for _, flushTime := range m.flushTimes {
		share += max(flushTime-time.Millisecond, 0).Minutes() / 5
	}
	return share
}

func TestFlushesStayWithinATokenBucketOfOperations(t *testing.T) {
	for _, operationRate := range []float64{1200, 3000, 6000} {
		if share := newBucketModel(2000e6, operationRate, 1e6).measureStalledShare(); share > 0.005 {
			t.Errorf("stalled share at %.0f operations per second = %.4f, expected at most 0.005", operationRate, share)
		}
	}
}

func TestLimitFromScarceOperationsLeavesTheBytesForASort(t *testing.T) {
	m := newBucketModel(2000e6, 3000, 200e6)
	m.keepBusy(Sort, largeCost)
	r := m.measureSettled()
	r.checkP99(t, 10*time.Millisecond)
	checkAtLeast(t, "rate of the sort", r.jobRates[Sort].bytes, 200e6)
}

func TestBucketIsRecognizedRightAfterPeriodicStallsOfAnotherCause(t *testing.T) {
	m := newBucketModel(2000e6, 3000, 1e6)
	m.repeatStalls(100*time.Millisecond, 20*time.Millisecond, 9*time.Second)
	if share := m.measureStalledShare(); share > 0.005 {
		t.Fatalf("stalled share = %.4f, expected at most 0.005", share)
	}
}

func TestStallsOfAnotherCauseRarelySpaceFlushes(t *testing.T) {
	const duration = time.Minute
	for _, period := range []time.Duration{100 * time.Millisecond, 1100 * time.Millisecond} {
		m := newBucketModel(2000e6, 100_000, 1e6)
		m.repeatStalls(period, 20*time.Millisecond, duration)
		if m.Advance(duration); m.spacedTime > duration/5 {
			t.Errorf("sum of the flush intervals with a stall every %v = %v, expected at most %v", period, m.spacedTime, duration/5)
		}
	}
}

func TestRandomStallsDoNotSpaceFlushes(t *testing.T) {
	const duration = time.Minute
	for _, meanInterval := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, time.Second} {
		m := newBucketModel(2000e6, 100_000, 1e6)
		m.startStalls(rand.New(rand.NewPCG(1, 1)), meanInterval, 10*time.Millisecond)
		if m.Advance(duration); m.spacedTime > duration/50 {
			t.Errorf("sum of the flush intervals with a mean of %v between stalls = %v, expected at most %v", meanInterval, m.spacedTime, duration/50)
		}
	}
}

func TestJobsTakeOnlyWhatTheWALLeavesOfATokenBucketOfBytes(t *testing.T) {
	for priority, test := range map[Priority]struct{ byteRate, minRate float64 }{Sort: {105e6, 20e6}, Read: {125e6, 35e6}} {
		m := newBucketModel(test.byteRate, 100_000, 70e6)
		m.keepBusy(priority, largeCost)
		checkAtLeast(t, "rate of the jobs", m.measureSettled().jobRates[priority].bytes, test.minRate)
		if actual := slices.Max(m.flushTimes); actual > 12*time.Millisecond {
			t.Errorf("longest flush beside priority %d = %v, expected at most 12ms", priority, actual)
		}
	}
}

func TestOccasionalStallsOfAnotherCauseLimitNeitherSortsNorReads(t *testing.T) {
	m := newQueueModel(2000e6, 100_000, 70e6)
	m.keepBusy(Sort, largeCost)
	for start := 3 * time.Second; start < 20*time.Second; start += 3 * time.Second {
		m.After(start, func() { m.repeatStalls(100*time.Millisecond, 15*time.Millisecond, start+250*time.Millisecond) })
	}
	checkAtLeast(t, "rate of the sort", m.measureSettled().jobRates[Sort].bytes, 100e6)
	m.keepBusy(Read, largeCost)
	checkAtLeast(t, "rate of reads", m.measure(0, time.Second).jobRates[Read].bytes, 300e6)
}
