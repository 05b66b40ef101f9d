package ioscheduler

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// forEachBucket is forEachVolume for the token-bucket disks.
func forEachBucket(t *testing.T, check func(t *testing.T, v volume)) {
	forEachVolume(t, func(t *testing.T, v volume) {
		if v.refillInterval > 0 {
			check(t, v)
		}
	})
}

func (v volume) newRandomStalls(meanInterval time.Duration) func() (interval, length time.Duration) {
	random := rand.New(rand.NewPCG(v.seed, 1))
	return func() (interval, length time.Duration) {
		return time.Duration(random.ExpFloat64() * float64(meanInterval)), time.Duration(random.ExpFloat64() * float64(10*time.Millisecond))
	}
}

func newPeriodicStalls(period time.Duration) func() (interval, length time.Duration) {
	return func() (interval, length time.Duration) { return period, 20 * time.Millisecond }
}

func checkBudget(t *testing.T, name string, actual uint64, limit float64) {
	t.Helper()
	if math.Abs(float64(actual)/(utilization*limit)-1) > tolerance {
		t.Errorf("budget of %s = %d, expected %.0f", name, actual, utilization*limit)
	}
}

func TestCalibrationMeasuresATokenBucketAndLimitsNoQueue(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		if v.refillInterval > 0 {
			v.refillInterval = time.Duration([]int{40, 100, 250}[v.seed%3]) * time.Millisecond
		}
		report := newCalibratedModel(v, Limits{}).scheduler.GetReport()
		if v.refillInterval == 0 {
			if report.Source != "unknown" {
				t.Fatalf("report = %+v, expected no budget", report)
			}
			return
		}
		if report.Source != "measured" {
			t.Errorf("source = %q, expected measured", report.Source)
		}
		checkBudget(t, "bytes", report.Bytes, v.byteRate)
		checkBudget(t, "operations", report.Operations, v.operationRate)
	})
}

func TestDeclaredLimitsThatHoldNeedNoCalibration(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		m := newCalibratedModel(v, v.getLimits())
		m.hasFloods = true
		if m.Advance(30 * time.Second); m.calibrationBytes > 0 || m.scheduler.GetReport().Source != "declared" {
			t.Errorf("calibrations wrote %d bytes with the report %+v, expected 0 and declared limits", m.calibrationBytes, m.scheduler.GetReport())
		}
	})
}

func TestEveryFloodGetsWhatPaymentsLeaveOfTheMeasuredLimits(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		m := newCalibratedModel(v, Limits{})
		for range 4 {
			m.hasFloods = true
			r := m.measure(0, 10*time.Second)
			r.checkP99(t, 12*time.Millisecond)
			checkAtLeast(t, "rate of floods", r.floodRate, 0.9*v.getSpareRate())
			m.hasFloods = false
			m.measure(0, 20*time.Second).checkP99(t, v.getDeclaredP99())
		}
	})
}

func TestBudgetFollowsADiskThatLosesAndRegainsBandwidth(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		for _, limits := range []Limits{{}, v.getLimits()} {
			m := newCalibratedModel(v, limits)
			m.hasFloods = true
			m.Advance(3 * time.Second)
			m.byteRate = 0.4 * v.byteRate
			r := m.measure(2*time.Second, 10*time.Second)
			r.checkP99(t, 12*time.Millisecond)
			checkAtLeast(t, "rate of floods on the slower disk", r.floodRate, (1-tolerance)*utilization*m.byteRate-m.paymentRate)
			m.byteRate = v.byteRate
			r = m.measure(25*time.Second, 10*time.Second)
			r.checkP99(t, 20*time.Millisecond)
			checkAtLeast(t, "rate of floods on the recovered disk", r.floodRate, 0.9*v.getSpareRate())
		}
	})
}

func TestFlushesStayWithinATokenBucketOfOperations(t *testing.T) {
	for _, operationRate := range []float64{1200, 3000, 6000} {
		v := volume{byteRate: 2000e6, operationRate: operationRate, refillInterval: 100 * time.Millisecond, syncTime: 150 * time.Microsecond, paymentRate: 1e6}
		m := newCalibratedModel(v, Limits{})
		m.measure(0, time.Minute)
		if actual := slices.Max(m.latencies); actual > 5*time.Millisecond {
			t.Errorf("highest latency at %.0f operations/s = %v, expected at most 5ms", operationRate, actual)
		}
	}
}

func TestJobsTakeOnlyWhatTheWALLeavesOfAMeasuredLimit(t *testing.T) {
	for _, test := range []struct {
		priority          Priority
		byteRate, minRate float64
	}{{Sort, 105e6, 20e6}, {Read, 125e6, 35e6}} {
		v := volume{byteRate: test.byteRate, operationRate: 100_000, refillInterval: 100 * time.Millisecond, syncTime: time.Millisecond, paymentRate: 70e6}
		m := newCalibratedModel(v, Limits{})
		m.keepBusy(test.priority, GetSequentialCost(OperationBytes))
		r := m.measure(6*time.Second, 10*time.Second)
		checkAtLeast(t, "rate of jobs", r.jobRates[test.priority].bytes, test.minRate)
		if actual := slices.Max(m.latencies); actual > 12*time.Millisecond {
			t.Errorf("highest latency beside priority %d = %v, expected at most 12ms", test.priority, actual)
		}
	}
}

func TestStallsOfAnotherCauseLimitNothingBelowTheCapacity(t *testing.T) {
	forEachVolume(t, func(t *testing.T, v volume) {
		for name, drawStall := range map[string]func() (interval, length time.Duration){
			"period of 100 ms": newPeriodicStalls(100 * time.Millisecond), "period of 1.1 s": newPeriodicStalls(1100 * time.Millisecond),
			"mean of 30 ms": v.newRandomStalls(30 * time.Millisecond), "mean of 300 ms": v.newRandomStalls(300 * time.Millisecond),
		} {
			m := newModel(v, Limits{})
			m.addStalls(drawStall)
			m.enableCalibration()
			const duration = time.Minute
			for m.Now() < duration {
				m.Advance(time.Second)
				// A stall of a fifth of the time takes that part of the capacity.
				if r := m.scheduler.GetReport(); r.Bytes > 0 && float64(r.Bytes) < 0.6*v.byteRate || r.Operations > 0 && float64(r.Operations) < 0.6*v.operationRate {
					t.Fatalf("%s: report at %v = %+v, expected no budget below 60%% of the limits", name, m.Now(), r)
				}
			}
			if actual := float64(m.calibrationBytes) / v.byteRate; actual > 0.08*duration.Seconds() {
				t.Errorf("%s: calibrations took %.1f s of the disk, expected at most 8%% of %v", name, actual, duration)
			}
		}
	})
}

// The disk has no limit that spaced flushes could keep. The same stalls without calibrations give the payments' baseline.
func TestStallsOfAnotherCauseRarelySpaceFlushes(t *testing.T) {
	v := volume{byteRate: 2000e6, operationRate: 100_000, syncTime: 250 * time.Microsecond, paymentRate: 1e6, seed: 1}
	for _, test := range []struct {
		interval       time.Duration
		isRandom       bool
		maxSpacedShare float64
	}{
		{100 * time.Millisecond, false, 0.2}, {1100 * time.Millisecond, false, 0.2},
		{30 * time.Millisecond, true, 0.02}, {100 * time.Millisecond, true, 0.02}, {time.Second, true, 0.02},
	} {
		const warmup, duration = 10 * time.Second, time.Minute
		runModel := func(isCalibrated bool) (spacedShare, lateShare float64) {
			m, drawStall := newModel(v, Limits{}), newPeriodicStalls(test.interval)
			if test.isRandom {
				drawStall = v.newRandomStalls(test.interval)
			}
			if m.addStalls(drawStall); isCalibrated {
				m.enableCalibration()
			}
			m.Advance(warmup)
			m.spacedTime = 0
			m.measure(0, duration)
			return float64(m.spacedTime) / float64(duration), m.getLateShare(5 * time.Millisecond)
		}
		spacedShare, lateShare := runModel(true)
		if _, baseline := runModel(false); spacedShare > test.maxSpacedShare || lateShare > baseline+0.005 {
			t.Errorf("%+v: spaced share = %.3f and late share = %.4f, expected the latter within 0.005 of %.4f", test, spacedShare, lateShare, baseline)
		}
	}
}

func TestBucketIsMeasuredWhenAFloodFindsIt(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		unlimited := v
		unlimited.byteRate, unlimited.operationRate = 100e9, 10e6
		m := newCalibratedModel(unlimited, Limits{})
		m.byteRate, m.hasFloods = v.byteRate, true
		m.measure(2*time.Second, 5*time.Second).checkP99(t, 12*time.Millisecond)
		checkBudget(t, "bytes", m.scheduler.GetReport().Bytes, v.byteRate)
	})
}

func TestSlowerDiskIsMeasuredAlthoughItsStallsEndUnevenly(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		m := newCalibratedModel(v, Limits{})
		m.byteRate, m.hasFloods = 0.4*v.byteRate, true
		for m.scheduler.calibration.measurement == nil {
			m.Advance(time.Millisecond)
		}
		for refill := m.Now().Truncate(v.refillInterval) + v.refillInterval; refill < m.Now()+2*time.Second; refill += 3 * v.refillInterval {
			m.After(max(refill-m.Now()-v.refillInterval, 0), func() { m.lateRefill = refill })
		}
		m.Advance(2 * time.Second)
		checkBudget(t, "bytes", m.scheduler.GetReport().Bytes, m.byteRate)
	})
}

func TestBucketWithLongRefillsIsMeasuredOnlyOnceAFloodEmptiesIt(t *testing.T) {
	v := volume{byteRate: 125e6, operationRate: 3000, refillInterval: time.Second, syncTime: time.Millisecond, paymentRate: 10e6}
	m := newModel(v, Limits{})
	m.enableCalibration()
	m.measure(2100*time.Millisecond, 10*time.Second).checkP99(t, 5*time.Millisecond)
	m.hasFloods = true
	m.Advance(15 * time.Second)
	checkBudget(t, "bytes", m.scheduler.GetReport().Bytes, v.byteRate)
	m.measure(0, 10*time.Second).checkP99(t, 12*time.Millisecond)
}

func TestPaymentsBeyondTheLimitsNeitherRaiseThemNorStartCalibrations(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		m := newCalibratedModel(v, Limits{})
		m.calibrationBytes = 0
		for range 10 {
			m.paymentRate = 1.2 * v.byteRate
			m.Advance(time.Second)
			m.paymentRate = 0.8 * v.byteRate
			m.Advance(time.Second)
			checkBudget(t, "bytes", m.scheduler.GetReport().Bytes, v.byteRate)
		}
		if m.calibrationBytes > 0 {
			t.Errorf("calibrations wrote %d bytes, expected 0", m.calibrationBytes)
		}
	})
}

func TestShortPeriodicStallsStartNoCalibration(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		m := newCalibratedModel(v, Limits{})
		m.calibrationBytes = 0
		m.addStalls(func() (interval, length time.Duration) { return 100 * time.Millisecond, 9 * time.Millisecond })
		if m.Advance(5 * time.Second); m.calibrationBytes > 0 {
			t.Errorf("calibrations wrote %d bytes, expected 0", m.calibrationBytes)
		}
	})
}

func TestMeasuredOperationsThatAreTooFewDelayNoPayment(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		for _, limits := range []Limits{{}, v.getLimits()} {
			m := newCalibratedModel(v, limits)
			m.scheduler.capacity.measured[operationResource] = 100
			m.measure(0, 5*time.Second).checkP99(t, 6*time.Millisecond)
		}
	})
}

func TestStallsBelowTheLimitDoNotEndTheGrowthOfABudget(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		m := newCalibratedModel(v, Limits{})
		m.scheduler.capacity.measured[byteResource], m.hasFloods = v.byteRate/2, true
		for range 4 {
			m.Advance(2 * time.Second)
			for range 3 {
				m.stalledUntil = m.Now() + 9*time.Millisecond
				m.Advance(100 * time.Millisecond)
			}
		}
		m.Advance(15 * time.Second)
		checkAtLeast(t, "budget of bytes", float64(m.scheduler.GetReport().Bytes), 0.7*v.byteRate)
	})
}

func TestFailedCalibrationKeepsTheMeasuredLimits(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		m, writeCount := newCalibratedModel(v, Limits{}), 0
		m.scheduler.EnableCalibration(func(_ int, done func(start, end time.Duration, err error)) {
			writeCount++
			m.Post(func() { done(0, 0, errors.New("no space")) })
		})
		m.Advance(time.Second)
		checkBudget(t, "bytes", m.scheduler.GetReport().Bytes, v.byteRate)
		if expected := calibrationWriterCount; writeCount != expected {
			t.Errorf("writeCount = %d, expected %d", writeCount, expected)
		}
	})
}

func TestMeasuredLimitThatTheWALUsesUpStopsNoWork(t *testing.T) {
	v := volume{byteRate: 100e6, operationRate: 100_000, refillInterval: 100 * time.Millisecond, syncTime: time.Millisecond, paymentRate: 10e6}
	for _, priority := range []Priority{Read, Maintenance} {
		m := newCalibratedModel(v, Limits{})
		m.paymentRate = 0.87 * v.byteRate
		m.keepBusy(priority, GetSequentialCost(OperationBytes))
		r := m.measure(2*time.Second, 10*time.Second)
		checkAtLeast(t, "rate of jobs", r.jobRates[priority].bytes, 5.3e6) // A sixteenth of the budget.
		r.checkP99(t, 5*time.Millisecond)
	}
}

func TestDiskIsBusyWhileFloodsUseItsBudget(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		m := newCalibratedModel(v, Limits{})
		for _, hasFloods := range []bool{false, true, false} {
			m.hasFloods = hasFloods
			if m.Advance(3 * time.Second); m.scheduler.IsBusy() != hasFloods {
				t.Fatalf("IsBusy = %t, expected %t", !hasFloods, hasFloods)
			}
		}
	})
}

func TestMeasuredLimitOfFewOperationsServesPaymentsAndJobsLikeADeclaredOne(t *testing.T) {
	for _, operationRate := range []float64{600, 1000, 1400} {
		v := volume{
			byteRate: 125e6, operationRate: operationRate, refillInterval: 100 * time.Millisecond,
			syncTime: 500 * time.Microsecond, hasNewBlocks: true, paymentRate: 6e6,
		}
		t.Run(fmt.Sprint(operationRate), func(t *testing.T) {
			runModel := func(limits Limits) (alone, besideJobs result) {
				m := newCalibratedModel(v, limits)
				alone = m.measure(0, time.Minute)
				m.keepBusy(CatchUp, GetSequentialCost(OperationBytes))
				return alone, m.measure(0, time.Minute)
			}
			declaredAlone, declaredBesideJobs := runModel(v.getLimits())
			alone, besideJobs := runModel(Limits{})
			alone.checkP99(t, declaredAlone.paymentP99*5/4)
			besideJobs.checkP99(t, 20*time.Millisecond)
			checkAtLeast(t, "rate of jobs", besideJobs.jobRates[CatchUp].bytes, 0.8*declaredBesideJobs.jobRates[CatchUp].bytes)
		})
	}
}

func TestStallsFarAboveTheMeasuredOperationsDoNotConfirmThem(t *testing.T) {
	forEachBucket(t, func(t *testing.T, v volume) {
		m := newCalibratedModel(v, Limits{})
		m.scheduler.capacity.measured[operationResource] = 100
		for range 10 {
			m.stalledUntil = m.Now() + 20*time.Millisecond
			m.Advance(100 * time.Millisecond)
		}
		m.measure(0, 5*time.Second).checkP99(t, 6*time.Millisecond)
	})
}
