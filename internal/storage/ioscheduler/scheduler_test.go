package ioscheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

const (
	stepBytes = OperationBytes
	baseline  = time.Millisecond
)

// modelDisk is a loop with a FIFO device, a WAL that flushes without pause, and background jobs.
type modelDisk struct {
	*eventloop.Manual
	ioScheduler             *Scheduler
	byteRate, operationRate float64
	writeRate               float64
	addedDelay              time.Duration // Of each flush, whatever the load.
	handoffTime             time.Duration
	queueEnd                time.Duration
	jobCost                 Cost // Set by the work of the job that is starting.

	flushTimes []time.Duration
	completed  [priorityCount]Cost
}

func newModelDisk(byteRate, operationRate, writeRate float64) *modelDisk {
	d := &modelDisk{Manual: eventloop.NewManual(), byteRate: byteRate, operationRate: operationRate, writeRate: writeRate}
	d.ioScheduler = New(d)
	d.startFlush(0)
	return d
}

func (d *modelDisk) runOperation(sizeBytes int, done func()) {
	d.queueEnd = max(d.queueEnd, d.Now()) + max(divideByRate(sizeBytes, d.byteRate), divideByRate(1, d.operationRate))
	d.After(d.queueEnd-d.Now(), done)
}

func (d *modelDisk) startFlush(sizeBytes int) {
	start := d.Now()
	d.runOperation(sizeBytes, func() {
		d.After(baseline+d.addedDelay, func() {
			flushTime := d.Now() - start
			d.flushTimes = append(d.flushTimes, flushTime)
			d.ioScheduler.RecordFlush(Flush{SizeBytes: sizeBytes, DeviceTime: flushTime, HandoffTime: d.handoffTime, Baseline: baseline})
			d.startFlush(int(d.writeRate * flushTime.Seconds()))
		})
	})
}

func (d *modelDisk) Go(work, done func()) {
	work()
	cost := d.jobCost
	var runFrom func(index int)
	runFrom = func(index int) {
		if index == cost.OperationCount {
			done()
			return
		}
		d.runOperation(cost.Bytes/cost.OperationCount, func() { runFrom(index + 1) })
	}
	runFrom(0)
}

// keepBusy keeps maxJobCount jobs of cost outstanding.
func (d *modelDisk) keepBusy(priority Priority, cost Cost) { d.repeatJobs(priority, cost, maxJobCount) }

func (d *modelDisk) repeatJobs(priority Priority, cost Cost, jobCount int) {
	var submitJob func()
	submitJob = func() {
		d.ioScheduler.Submit(priority, Job{Cost: cost, Work: func() { d.jobCost = cost }, Done: func() {
			d.completed[priority].Bytes += cost.Bytes
			d.completed[priority].OperationCount += cost.OperationCount
			submitJob()
		}})
	}
	for range jobCount {
		submitJob()
	}
}

// measure returns the cost per second of each priority and the p99 of flushes, after the limits have settled.
func (d *modelDisk) measure() (rates [priorityCount]Cost, flushP99 time.Duration) {
	const seconds = 10
	d.Advance(10 * time.Second)
	d.flushTimes, d.completed = nil, rates
	d.Advance(seconds * time.Second)
	for priority, cost := range d.completed {
		rates[priority] = Cost{cost.Bytes / seconds, cost.OperationCount / seconds}
	}
	slices.Sort(d.flushTimes)
	return rates, d.flushTimes[len(d.flushTimes)*99/100]
}

func checkRate(t *testing.T, name string, actual int, expected float64) {
	t.Helper()
	if float64(actual) < 0.9*expected || float64(actual) > 1.1*expected {
		t.Errorf("%s = %d, expected %.0f", name, actual, expected)
	}
}

func TestBackgroundWorkUsesTheScarceResourceWithoutDelayingFlushes(t *testing.T) {
	for name, test := range map[string]struct {
		byteRate, operationRate float64
		cost, minRate           Cost
	}{
		"bytes":      {125e6, 100_000, GetSequentialCost(stepBytes), Cost{Bytes: 50e6}},
		"operations": {500e6, 3000, Cost{7 * 4096, 7}, Cost{OperationCount: 1500}},
		"fast disk":  {2000e6, 100_000, GetSequentialCost(stepBytes), Cost{Bytes: 1500e6}},
	} {
		d := newModelDisk(test.byteRate, test.operationRate, 20e6)
		d.keepBusy(Read, test.cost)
		rates, flushP99 := d.measure()
		if rates[Read].Bytes < test.minRate.Bytes || rates[Read].OperationCount < test.minRate.OperationCount || flushP99 > 9*time.Millisecond {
			t.Errorf("%s: reads = %+v/s with a flush p99 of %v, expected at least %+v and at most %v",
				name, rates[Read], flushP99, test.minRate, 9*time.Millisecond)
		}
	}
}

func TestDelayOfAnotherCauseSlowsOnlyPostponableWork(t *testing.T) {
	const byteRate, writeRate = 500e6, 80e6
	for priority, expected := range map[Priority]float64{
		Read: byteRate - writeRate, CatchUp: byteRate - writeRate, OverdueMerge: byteRate - writeRate,
		Checkpoint: writeRate, Removal: writeRate, Sort: 10e6, Maintenance: 10e6,
	} {
		d := newModelDisk(byteRate, 100_000, writeRate)
		d.addedDelay = 10 * time.Millisecond
		d.keepBusy(priority, GetSequentialCost(stepBytes))
		rates, _ := d.measure()
		checkRate(t, fmt.Sprintf("rate of priority %d", priority), rates[priority].Bytes, expected)
	}
}

// slowJobLoop gives each job a fixed duration, as a device does that serves operations in parallel.
type slowJobLoop struct {
	*eventloop.Manual
	runningCount, peakCount int
}

func (l *slowJobLoop) Go(work, done func()) {
	l.runningCount++
	l.peakCount = max(l.peakCount, l.runningCount)
	l.After(8*time.Millisecond, func() {
		l.runningCount--
		work()
		done()
	})
}

func TestDelayedTailOfFlushesLimitsConcurrentReads(t *testing.T) {
	for tailTime, expected := range map[time.Duration]int{baseline: maxJobCount, 10 * time.Millisecond: 1} {
		loop := &slowJobLoop{Manual: eventloop.NewManual()}
		ioScheduler := New(loop)
		var submitJob func()
		submitJob = func() { ioScheduler.Go(Read, stepBytes, func() {}, submitJob) }
		for range 2 * maxJobCount {
			submitJob()
		}
		for index := range 10_000 {
			flushTime := baseline
			if index >= 2000 && index%50 == 0 {
				flushTime = tailTime
			}
			if index == 9000 {
				loop.peakCount = 0
			}
			loop.Advance(flushTime)
			ioScheduler.RecordFlush(Flush{DeviceTime: flushTime, Baseline: baseline})
		}
		if loop.peakCount != expected {
			t.Errorf("concurrent reads with 2%% of the flushes at %v = %d, expected %d", tailTime, loop.peakCount, expected)
		}
	}
}

func TestScatteredReadsDoNotStarveACopy(t *testing.T) {
	d := newModelDisk(500e6, 3000, 20e6)
	d.keepBusy(Read, Cost{7 * 4096, 7})
	d.keepBusy(CatchUp, GetSequentialCost(stepBytes))
	if rates, _ := d.measure(); rates[CatchUp].Bytes < 80e6 || rates[Read].OperationCount < 500 {
		t.Fatalf("copy = %+v/s and reads = %+v/s, expected at least 80 MB and 500 operations", rates[CatchUp], rates[Read])
	}
}

func TestReadsNeitherStarveASortNorWaitForMaintenance(t *testing.T) {
	d := newModelDisk(500e6, 3000, 80e6)
	d.keepBusy(Read, GetSequentialCost(stepBytes))
	d.keepBusy(Sort, GetSequentialCost(stepBytes))
	if rates, _ := d.measure(); rates[Sort].Bytes < 80e6 || rates[Read].Bytes < 160e6 {
		t.Errorf("sort = %+v/s and reads = %+v/s, expected at least 80 and 160 MB", rates[Sort], rates[Read])
	}
	d = newModelDisk(125e6, 3000, 20e6)
	d.addedDelay = 10 * time.Millisecond
	d.keepBusy(Read, GetSequentialCost(stepBytes))
	d.keepBusy(Maintenance, GetSequentialCost(stepBytes))
	if rates, _ := d.measure(); rates[Read].Bytes < 4*rates[Maintenance].Bytes {
		t.Errorf("reads = %+v/s, expected at least 4 times the maintenance of %+v/s", rates[Read], rates[Maintenance])
	}
}

func TestSortKeepsUpIfHandoffsAreAsLateAsFlushes(t *testing.T) {
	d := newModelDisk(2000e6, 100_000, 80e6)
	d.addedDelay, d.handoffTime = 8*time.Millisecond, 8*time.Millisecond
	d.keepBusy(Sort, GetSequentialCost(stepBytes))
	rates, _ := d.measure()
	if rates[Sort].Bytes < 100e6 {
		t.Fatalf("sort = %+v/s, expected at least 100 MB", rates[Sort])
	}
}

func TestSortIsNoBurst(t *testing.T) {
	for sortCount, expected := range map[int]float64{1: 100e6, 2: 160e6} {
		d := newModelDisk(2000e6, 100_000, 80e6)
		d.repeatJobs(Sort, GetSequentialCost(stepBytes), sortCount)
		rates, _ := d.measure()
		checkRate(t, fmt.Sprintf("rate of %d sorts", sortCount), rates[Sort].Bytes, expected)
	}
}

func TestIdleDiskLimitsOnlyConcurrency(t *testing.T) {
	loop := eventloop.NewManual()
	ioScheduler := New(loop)
	ioScheduler.RecordFlush(Flush{DeviceTime: baseline, Baseline: baseline})
	loop.Advance(time.Second)
	runningCount, peakCount, doneCount := 0, 0, 0
	for range 100 {
		ioScheduler.Go(Read, 1<<30, func() { runningCount++; peakCount = max(peakCount, runningCount) }, func() { runningCount--; doneCount++ })
	}
	if loop.RunUntilIdle(); doneCount != 100 || peakCount != maxJobCount {
		t.Fatalf("%d jobs finished with %d at once, expected 100 with %d", doneCount, peakCount, maxJobCount)
	}
}

func TestOnlyDelayedFlushesAreCongestion(t *testing.T) {
	d := newModelDisk(500e6, 3000, 1e6)
	for _, d.addedDelay = range []time.Duration{0, 10 * time.Millisecond, 0, 10 * time.Millisecond} {
		if d.Advance(2 * time.Second); d.addedDelay == 0 {
			d.Advance(maxPenalty)
		}
		if actual, expected := d.ioScheduler.IsCongested(), d.addedDelay > 0; actual != expected {
			t.Fatalf("IsCongested after a delay of %v = %t, expected %t", d.addedDelay, actual, expected)
		}
	}
	d.addedDelay = time.Hour
	if d.Advance(time.Second); d.ioScheduler.IsCongested() {
		t.Fatal("IsCongested without flushes = true, expected false")
	}
}

func TestSmallReadsStartAtOnceBesideLargeOnes(t *testing.T) {
	d := newModelDisk(125e6, 3000, 10e6)
	d.addedDelay = 20 * time.Millisecond // It holds the window at its minimum.
	d.Advance(time.Second)
	d.keepBusy(Read, GetSequentialCost(stepBytes))
	for range 1000 {
		d.Advance(2 * time.Millisecond)
		isStarted, cost := false, GetSequentialCost(4096)
		d.ioScheduler.Submit(SmallRead, Job{Cost: cost, Work: func() { d.jobCost, isStarted = cost, true }, Done: func() {}})
		if !isStarted {
			t.Fatalf("a small read was queued at %v, expected it to start", d.Now())
		}
	}
	d.keepBusy(SmallRead, GetSequentialCost(4096))
	if rates, _ := d.measure(); rates[Read].Bytes < 50e6 {
		t.Fatalf("large reads beside a flood of small ones = %+v/s, expected at least 50 MB", rates[Read])
	}
}

func TestSmallReadsDoNotStarveCheckpoints(t *testing.T) {
	d := newModelDisk(2000e6, 100_000, 10e6)
	d.addedDelay = 20 * time.Millisecond
	d.keepBusy(Checkpoint, GetSequentialCost(stepBytes))
	d.keepBusy(SmallRead, GetSequentialCost(4096))
	if rates, _ := d.measure(); rates[Checkpoint].Bytes < 10e6 {
		t.Fatalf("checkpoints = %+v/s, expected at least the WAL's 10 MB", rates[Checkpoint])
	}
}

func TestJobDoesNotWaitForTheLaterTimerOfAnotherPriority(t *testing.T) {
	loop := eventloop.NewManual()
	ioScheduler := New(loop)
	ioScheduler.RecordFlush(Flush{DeviceTime: baseline, Baseline: baseline})
	ioScheduler.busyUntil = time.Hour
	ioScheduler.classes[Maintenance].nextStart, ioScheduler.classes[Checkpoint].nextStart = time.Minute, time.Second
	isStarted := false
	ioScheduler.Go(Maintenance, stepBytes, func() {}, func() {})
	ioScheduler.Go(Checkpoint, stepBytes, func() { isStarted = true }, func() {})
	if loop.Advance(2 * time.Second); !isStarted {
		t.Fatal("the checkpoint has not started after 2 s, expected a start after 1 s")
	}
}

func TestSortKeepsUpDespiteOccasionalStallsOfAnotherCause(t *testing.T) {
	d := newModelDisk(2000e6, 100_000, 70e6)
	d.keepBusy(Sort, GetSequentialCost(stepBytes))
	for second := 3 * time.Second; second < 20*time.Second; second += 3 * time.Second {
		for _, start := range []time.Duration{second, second + 100*time.Millisecond, second + 200*time.Millisecond} {
			d.After(start, func() { d.addedDelay = 15 * time.Millisecond })
			d.After(start+5*time.Millisecond, func() { d.addedDelay = 0 })
		}
	}
	if rates, _ := d.measure(); rates[Sort].Bytes < 100e6 {
		t.Fatalf("sort = %+v/s, expected at least 100 MB", rates[Sort])
	}
}

func TestOneSecondOfStallsDoesNotLimitReads(t *testing.T) {
	d := newModelDisk(2000e6, 100_000, 70e6)
	d.keepBusy(Sort, GetSequentialCost(stepBytes))
	for start := 3300 * time.Millisecond; start < 3600*time.Millisecond; start += 100 * time.Millisecond {
		d.After(start, func() { d.addedDelay = 15 * time.Millisecond })
		d.After(start+5*time.Millisecond, func() { d.addedDelay = 0 })
	}
	d.Advance(5 * time.Second)
	d.keepBusy(Read, GetSequentialCost(stepBytes))
	if rates, _ := d.measure(); rates[Read].Bytes < 300e6 {
		t.Fatalf("reads = %+v/s, expected at least 300 MB", rates[Read])
	}
}
