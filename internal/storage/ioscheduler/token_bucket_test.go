package ioscheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// runFlushes flushes as often as the I/O scheduler allows, and returns the shares of 5 minutes that were spent in
// stalls and with spaced flushes. getStall returns the added time of a flush that starts at now.
func runFlushes(getStall func(now time.Duration) time.Duration) (stalledShare, spacedShare float64) {
	const flushTime, warmup, duration = 250 * time.Microsecond, 10 * time.Second, 5 * time.Minute
	loop := eventloop.NewManual()
	for ioScheduler := New(loop); loop.Now() < warmup+duration; {
		stall, interval := getStall(loop.Now()), ioScheduler.GetFlushInterval()
		loop.Advance(flushTime + stall)
		ioScheduler.RecordFlush(Flush{DeviceTime: flushTime + stall, Baseline: flushTime})
		loop.Advance(max(interval-flushTime-stall, 0))
		if loop.Now() > warmup {
			stalledShare += float64(stall) / float64(duration)
			spacedShare += float64(interval) / float64(duration)
		}
	}
	return stalledShare, spacedShare
}

// newOperationBucket returns the stalls of a disk that gets its operations in slices of 100 ms.
func newOperationBucket(operationRate int) func(now time.Duration) time.Duration {
	const refillPeriod = 100 * time.Millisecond
	var refillTime time.Duration
	tokenCount := 0
	return func(now time.Duration) (stall time.Duration) {
		if tokenCount <= 0 || now >= refillTime {
			stall = max(refillTime-now, 0)
			refillTime, tokenCount = now+stall+refillPeriod, operationRate/int(time.Second/refillPeriod)
		}
		tokenCount -= operationsPerFlush
		return stall
	}
}

// newPeriodicStalls returns stalls that do not depend on the load.
func newPeriodicStalls(period time.Duration) func(now time.Duration) time.Duration {
	var nextStall time.Duration
	return func(now time.Duration) time.Duration {
		if now < nextStall {
			return 0
		}
		nextStall = now + period
		return 20 * time.Millisecond
	}
}

func TestFlushesStayWithinATokenBucketOfOperations(t *testing.T) {
	for _, operationRate := range []int{1200, 3000, 6000} {
		stalledShare, _ := runFlushes(newOperationBucket(operationRate))
		if stalledShare > 0.005 {
			t.Errorf("stalled share at %d operations/s = %.4f, expected at most 0.005", operationRate, stalledShare)
		}
	}
}

func TestStallsOfAnotherCauseRarelySpaceFlushes(t *testing.T) {
	for _, period := range []time.Duration{100 * time.Millisecond, 1100 * time.Millisecond} {
		_, spacedShare := runFlushes(newPeriodicStalls(period))
		if spacedShare > 0.2 {
			t.Errorf("spaced share with a stall every %v = %.2f, expected at most 0.2", period, spacedShare)
		}
	}
}

func TestSortTakesOnlyWhatTheWALLeavesOfATokenBucketOfBytes(t *testing.T) {
	d := newModelDisk(2000e6, 100_000, 70e6)
	d.bucketByteRate = 105e6
	d.keepBusy(Sort, GetSequentialCost(stepBytes))
	rates, _ := d.measure()
	if actual := slices.Max(d.flushTimes); actual > 12*time.Millisecond || rates[Sort].Bytes < 20e6 {
		t.Fatalf("longest flush = %v with a sort of %+v/s, expected at most %v and at least 20 MB", actual, rates[Sort], 12*time.Millisecond)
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

func TestRandomStallsDoNotSpaceFlushes(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 15 minutes of flushes")
	}
	for _, meanInterval := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, time.Second} {
		random := rand.New(rand.NewPCG(1, 1))
		var nextStall time.Duration
		_, spacedShare := runFlushes(func(now time.Duration) time.Duration {
			if now < nextStall {
				return 0
			}
			nextStall = now + time.Duration(random.ExpFloat64()*float64(meanInterval))
			return time.Duration(random.ExpFloat64() * float64(10*time.Millisecond))
		})
		if spacedShare > 0.02 {
			t.Errorf("spaced share with a mean interval of %v = %.2f, expected at most 0.02", meanInterval, spacedShare)
		}
	}
}

func TestBucketIsRecognizedRightAfterPeriodicStallsOfAnotherCause(t *testing.T) {
	getOtherStall, getBucketStall := newPeriodicStalls(100*time.Millisecond), newOperationBucket(3000)
	stalledShare, _ := runFlushes(func(now time.Duration) time.Duration {
		if now < 9*time.Second {
			return getOtherStall(now)
		}
		return getBucketStall(now)
	})
	if stalledShare > 0.005 {
		t.Fatalf("stalled share = %.4f, expected at most 0.005", stalledShare)
	}
}

func TestLimitOfTheWrongResourceIsUndone(t *testing.T) {
	const flushTime = 250 * time.Microsecond
	loop, getStall := eventloop.NewManual(), newOperationBucket(3000)
	ioScheduler := New(loop)
	for lastEnd := loop.Now(); loop.Now() < 10*time.Second; {
		deviceTime := flushTime + getStall(loop.Now())
		loop.Advance(max(deviceTime, ioScheduler.GetFlushInterval()))
		// At 200 MB/s the operations are so large that bytes are suspected first.
		ioScheduler.RecordFlush(Flush{SizeBytes: int(200e6 * (loop.Now() - lastEnd).Seconds()), DeviceTime: deviceTime, Baseline: flushTime})
		lastEnd = loop.Now()
	}
	if ioScheduler.IsCongested() || ioScheduler.GetFlushInterval() == 0 {
		t.Fatalf("bucket = %+v, expected a limit of operations that leaves room for sorts", ioScheduler.bucket)
	}
}

func TestReadsStayWithinATokenBucketOfBytes(t *testing.T) {
	d := newModelDisk(2000e6, 100_000, 70e6)
	d.bucketByteRate = 125e6
	d.keepBusy(Read, GetSequentialCost(stepBytes))
	rates, _ := d.measure()
	if actual := slices.Max(d.flushTimes); actual > 12*time.Millisecond || rates[Read].Bytes < 35e6 {
		t.Fatalf("longest flush = %v with reads of %+v/s, expected at most 12ms and at least 35 MB", actual, rates[Read])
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
