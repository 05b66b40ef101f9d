package ioscheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

var (
	largeCost     = GetSequentialCost(OperationBytes)
	smallCost     = GetSequentialCost(4096)
	scatteredCost = Cost{7 * 4096, 7}
)

// newQueueModel returns a FIFO disk without declared limits.
func newQueueModel(byteRate, operationRate, paymentRate float64) *model {
	return newModel(volume{byteRate: byteRate, operationRate: operationRate, syncTime: time.Millisecond, paymentRate: paymentRate}, Limits{})
}

func (m *model) measureSettled() result { return m.measure(10*time.Second, 10*time.Second) }

func checkRate(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if actual < 0.9*expected || actual > 1.1*expected {
		t.Errorf("%s = %.0f, expected %.0f", name, actual, expected)
	}
}

func TestBackgroundWorkUsesTheScarceResourceWithoutDelayingFlushes(t *testing.T) {
	for name, test := range map[string]struct {
		byteRate, operationRate float64
		cost                    Cost
		minRate                 load
	}{
		"bytes":      {125e6, 100_000, largeCost, load{bytes: 50e6}},
		"operations": {500e6, 3000, scatteredCost, load{operations: 1500}},
		"fast disk":  {2000e6, 100_000, largeCost, load{bytes: 1500e6}},
	} {
		m := newQueueModel(test.byteRate, test.operationRate, 20e6)
		m.keepBusy(Read, test.cost)
		r := m.measureSettled()
		if rate := r.jobRates[Read]; rate.bytes < test.minRate.bytes || rate.operations < test.minRate.operations || r.flushP99 > 9*time.Millisecond {
			t.Errorf("%s: reads = %+v/s with a flush p99 of %v, expected at least %+v and at most %v", name, rate, r.flushP99, test.minRate, 9*time.Millisecond)
		}
	}
}

func TestSlowSyncsSlowNoWork(t *testing.T) {
	const byteRate, writeRate = 500e6, 80e6
	for priority := Read; priority < priorityCount; priority++ {
		m := newQueueModel(byteRate, 100_000, writeRate)
		m.After(time.Second, func() { m.syncTime = 11 * time.Millisecond })
		m.keepBusy(priority, largeCost)
		expected := byteRate - writeRate
		if priority.isProportional() {
			expected = 2 * writeRate
		}
		checkRate(t, fmt.Sprintf("rate of priority %d", priority), m.measureSettled().jobRates[priority].bytes, expected)
	}
}

func TestScatteredReadsDoNotStarveACopy(t *testing.T) {
	m := newQueueModel(500e6, 3000, 20e6)
	m.keepBusy(Read, scatteredCost)
	m.keepBusy(CatchUp, largeCost)
	r := m.measureSettled()
	checkAtLeast(t, "rate of the copy", r.jobRates[CatchUp].bytes, 80e6)
	checkAtLeast(t, "operations of reads", r.jobRates[Read].operations, 500)
}

func TestReadsDoNotStarveASort(t *testing.T) {
	m := newQueueModel(500e6, 3000, 80e6)
	m.keepBusy(Read, largeCost)
	m.keepBusy(Sort, largeCost)
	r := m.measureSettled()
	checkAtLeast(t, "rate of the sort", r.jobRates[Sort].bytes, 80e6)
	checkAtLeast(t, "rate of reads", r.jobRates[Read].bytes, 160e6)
}

func TestReadsDoNotWaitForMaintenance(t *testing.T) {
	m := newModel(volume{byteRate: 125e6, operationRate: 3000, syncTime: time.Millisecond, paymentRate: 20e6}, Limits{BytesPerSecond: 125e6})
	m.keepBusy(Read, largeCost)
	m.keepBusy(Maintenance, largeCost)
	r := m.measureSettled()
	checkAtLeast(t, "rate of reads", r.jobRates[Read].bytes, 4*r.jobRates[Maintenance].bytes)
}

func TestDelayOfTheProcessorsDoesNotSlowASort(t *testing.T) {
	m := newQueueModel(500e6, 100_000, 80e6)
	m.After(time.Second, func() { m.syncTime, m.handoffTime = 12*time.Millisecond, 8*time.Millisecond })
	m.keepBusy(Sort, largeCost)
	checkAtLeast(t, "rate of the sort", m.measure(time.Second, 2*time.Second).jobRates[Sort].bytes, 100e6)
}

func TestSortIsNoBurst(t *testing.T) {
	for sortCount, expected := range map[int]float64{1: 100e6, 2: 160e6} {
		m := newQueueModel(2000e6, 100_000, 80e6)
		for range sortCount {
			m.runJobs(Sort, largeCost, -1, nil)
		}
		checkRate(t, fmt.Sprintf("rate of %d sorts", sortCount), m.measureSettled().jobRates[Sort].bytes, expected)
	}
}

func TestIdleDiskLimitsOnlyConcurrency(t *testing.T) {
	loop := eventloop.NewManual()
	ioScheduler := New(loop)
	for range 100 { // It measures a limit.
		ioScheduler.StartFlush(4096, false)
		loop.Advance(10 * time.Millisecond)
		ioScheduler.RecordFlush(Flush{DeviceTime: 20 * time.Millisecond})
	}
	loop.Advance(time.Second)
	runningCount, peakCount, doneCount := 0, 0, 0
	for range 100 {
		ioScheduler.Go(Read, 1<<30, func() { runningCount++; peakCount = max(peakCount, runningCount) }, func() { runningCount--; doneCount++ })
	}
	if loop.RunUntilIdle(); doneCount != 100 || peakCount != maxJobCount {
		t.Fatalf("%d jobs finished with %d at once, expected 100 with %d", doneCount, peakCount, maxJobCount)
	}
}

func TestDiskIsCongestedWhileItCannotSortWhatTheWALWrites(t *testing.T) {
	m := newModel(volume{byteRate: 125e6, operationRate: 3000, syncTime: time.Millisecond, paymentRate: 20e6, refillInterval: 100 * time.Millisecond}, Limits{})
	for _, m.hasFloods = range []bool{false, true, false, true} {
		if m.Advance(3 * time.Second); m.scheduler.IsCongested() != m.hasFloods {
			t.Fatalf("IsCongested with hasFloods=%t = %t, expected the same", m.hasFloods, !m.hasFloods)
		}
	}
	m.stalledUntil = time.Hour
	if m.Advance(time.Second); m.scheduler.IsCongested() {
		t.Fatal("IsCongested without flushes = true, expected false")
	}
}

func TestSmallReadsStartAtOnceBesideLargeOnes(t *testing.T) {
	for _, limits := range []Limits{{}, {125e6, 3000}} {
		m := newModel(volume{byteRate: 125e6, operationRate: 3000, syncTime: time.Millisecond, paymentRate: 10e6}, limits)
		m.Advance(time.Second)
		m.keepBusy(Read, largeCost)
		for range 1000 {
			m.Advance(2 * time.Millisecond)
			isStarted := false
			m.scheduler.Submit(SmallRead, Job{Cost: smallCost, Work: func() { m.jobCost, isStarted = smallCost, true }, Done: func() {}})
			if !isStarted {
				t.Fatalf("with %+v, a small read was queued at %v, expected it to start", limits, m.Now())
			}
		}
		m.keepBusy(SmallRead, smallCost)
		checkAtLeast(t, "rate of large reads beside a flood of small ones", m.measureSettled().jobRates[Read].bytes, 50e6)
	}
}

func TestSmallReadsDoNotStarveCheckpoints(t *testing.T) {
	for _, limits := range []Limits{{}, {125e6, 3000}} {
		m := newModel(volume{byteRate: 2000e6, operationRate: 100_000, syncTime: time.Millisecond, paymentRate: 10e6}, limits)
		m.keepBusy(Checkpoint, largeCost)
		m.keepBusy(SmallRead, smallCost)
		checkAtLeast(t, "rate of checkpoints", m.measureSettled().jobRates[Checkpoint].bytes, 10e6)
	}
}

func TestJobDoesNotWaitForTheLaterTimerOfAnotherPriority(t *testing.T) {
	loop := eventloop.NewManual()
	ioScheduler := New(loop)
	ioScheduler.busyUntil = time.Hour
	ioScheduler.classes[Maintenance].nextStart, ioScheduler.classes[Checkpoint].nextStart = time.Minute, time.Second
	isStarted := false
	ioScheduler.Go(Maintenance, OperationBytes, func() {}, func() {})
	ioScheduler.Go(Checkpoint, OperationBytes, func() { isStarted = true }, func() {})
	if loop.Advance(2 * time.Second); !isStarted {
		t.Fatal("the checkpoint has not started after 2 s, expected a start after 1 s")
	}
}
