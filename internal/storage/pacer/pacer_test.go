package pacer

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

const stepBytes = 256 << 10

// measureRates keeps one job of each of priorities outstanding while the WAL reports flushTime, and
// returns the bytes per second of each priority after the budget has settled.
func measureRates(flushTime time.Duration, priorities ...Priority) (rates [priorityCount]float64) {
	loop := eventloop.NewManual()
	pacer := New(loop)
	pacer.RecordFlush(flushTime, time.Millisecond)
	for _, priority := range priorities {
		var submitJob func()
		submitJob = func() { pacer.Go(priority, stepBytes, func() { rates[priority] += stepBytes }, submitJob) }
		submitJob()
	}
	for elapsed := time.Duration(0); elapsed < 11*time.Second; elapsed += 10 * time.Millisecond {
		if elapsed == 10*time.Second {
			clear(rates[:])
		}
		loop.Advance(10 * time.Millisecond)
		pacer.RecordFlush(flushTime, time.Millisecond)
	}
	return rates
}

func checkRate(t *testing.T, priority Priority, actual, expected float64) {
	t.Helper()
	if actual < 0.95*expected || actual > 1.05*expected {
		t.Errorf("rate of priority %d = %.0f, expected %.0f", priority, actual, expected)
	}
}

func TestDelayedFlushesLeaveEachPriorityItsFloor(t *testing.T) {
	for priority, actual := range measureRates(10*time.Millisecond, Checkpoint, Read, CatchUp, Maintenance, OverdueMerge) {
		checkRate(t, Priority(priority), actual, classLimits[priority].floorRate)
	}
}

func TestFastFlushesGrowBudgetThatIsSplitByWeight(t *testing.T) {
	rates := measureRates(time.Millisecond, Read, Maintenance)
	checkRate(t, Read, rates[Read], maximumRate*4/5)
	checkRate(t, Maintenance, rates[Maintenance], maximumRate/5)
}

func TestIdleDiskLimitsOnlyConcurrency(t *testing.T) {
	loop := eventloop.NewManual()
	pacer := New(loop)
	pacer.RecordFlush(time.Millisecond, time.Millisecond)
	loop.Advance(time.Second)
	runningCount, peakCount, doneCount := 0, 0, 0
	for range 100 {
		pacer.Go(Read, 1<<30, func() { runningCount++; peakCount = max(peakCount, runningCount) }, func() { runningCount--; doneCount++ })
	}
	if loop.RunUntilIdle(); doneCount != 100 || peakCount != classLimits[Read].concurrency {
		t.Fatalf("%d jobs finished with %d at once, expected 100 with %d", doneCount, peakCount, classLimits[Read].concurrency)
	}
}

func TestOnlyDelayedFlushesAreCongestion(t *testing.T) {
	loop := eventloop.NewManual()
	pacer := New(loop)
	for _, flushTime := range []time.Duration{time.Millisecond, 10 * time.Millisecond, time.Millisecond, 10 * time.Millisecond} {
		for range 200 {
			loop.Advance(10 * time.Millisecond)
			pacer.RecordFlush(flushTime, time.Millisecond)
		}
		if actual, expected := pacer.IsCongested(), flushTime > time.Millisecond; actual != expected {
			t.Fatalf("IsCongested after flushes of %v = %t, expected %t", flushTime, actual, expected)
		}
	}
	if loop.Advance(time.Second); pacer.IsCongested() {
		t.Fatal("IsCongested of an idle WAL = true, expected false")
	}
}

func TestDelayedTailLimitsOnlyReads(t *testing.T) {
	loop := eventloop.NewManual()
	pacer := New(loop)
	for _, tailTime := range []time.Duration{10 * time.Millisecond, time.Millisecond} {
		for index := range 5000 {
			flushTime := time.Millisecond
			if index%50 == 0 {
				flushTime = tailTime
			}
			loop.Advance(2 * time.Millisecond)
			pacer.intervalCostBytes += 1 << 20 // Only a used budget grows.
			pacer.RecordFlush(flushTime, time.Millisecond)
		}
		expectedReadRate := maximumRate
		if tailTime > time.Millisecond {
			expectedReadRate = minimumReadLimit
		}
		checkRate(t, Read, pacer.getClassRate(Read), expectedReadRate)
		checkRate(t, Maintenance, pacer.getClassRate(Maintenance), maximumRate)
	}
}

// delayedLoop gives each job a fixed duration.
type delayedLoop struct {
	*eventloop.Manual
	jobTime                 time.Duration
	runningCount, peakCount int
}

func (l *delayedLoop) Go(work, done func()) {
	l.runningCount++
	l.peakCount = max(l.peakCount, l.runningCount)
	l.After(l.jobTime, func() {
		l.runningCount--
		work()
		done()
	})
}

func TestDelayedTailLimitsReadJobsButKeepsTheFloor(t *testing.T) {
	for _, test := range []struct {
		tailTime, jobTime time.Duration
		expectedPeakCount int
	}{
		{time.Millisecond, 8 * time.Millisecond, 8},
		{10 * time.Millisecond, 8 * time.Millisecond, 2},
		{10 * time.Millisecond, 50 * time.Millisecond, 5},
	} {
		loop := &delayedLoop{Manual: eventloop.NewManual(), jobTime: test.jobTime}
		pacer, readBytes := New(loop), 0.0
		var submitJob func()
		submitJob = func() { pacer.Go(Read, stepBytes, func() { readBytes += stepBytes }, submitJob) }
		for range 16 {
			submitJob()
		}
		for index := range 5500 {
			if index == 5000 {
				loop.peakCount, readBytes = 0, 0
			}
			flushTime := time.Millisecond
			if index%25 == 0 {
				flushTime = test.tailTime
			}
			loop.Advance(2 * time.Millisecond)
			pacer.RecordFlush(flushTime, time.Millisecond)
		}
		if floorRate := classLimits[Read].floorRate; loop.peakCount != test.expectedPeakCount || readBytes < 0.95*floorRate {
			t.Errorf("%+v: %d jobs at once read %.0f bytes/s, expected at least %.0f", test, loop.peakCount, readBytes, floorRate)
		}
	}
}
