package keyindex

import (
	"math"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

func TestLargeOwnerLeavesTheCachedVersionsOfASmallOne(t *testing.T) {
	const budgetBytes, smallCount, largeCount = 3 << 20, 5000, 1_000_000 // The cache has 57,344 entries.
	f := newFixture(t, Options{MemoryBudgetBytes: budgetBytes})
	cache, small, large := f.GetStreamCache(), f.GetStreamCacheOwner(1, nil), f.GetStreamCacheOwner(2, nil)
	storeVersions := func(owner uint64, streamCount int) {
		for number := range streamCount {
			cache.SetVersion(owner, makeTestStream(number), 1)
		}
	}
	countSmallEntries := func() (hitCount int) {
		for number := range smallCount {
			if _, found := cache.GetVersion(small, makeTestStream(number)); found {
				hitCount++
			}
		}
		return hitCount
	}
	storeVersions(small, smallCount)
	storeVersions(large, largeCount)
	if actual := countSmallEntries(); actual < smallCount*99/100 {
		t.Errorf("%d of %d entries remain, expected at least 99%%", actual, smallCount)
	}
	f.Drop(1)
	storeVersions(large, largeCount)
	if actual := countSmallEntries(); actual > smallCount/100 {
		t.Errorf("%d of %d entries of a dropped log remain, expected at most 1%%", actual, smallCount)
	}
}

func putStreamEntries(f *fixture, entryCount int) {
	for number := range entryCount {
		location := StreamLocation{CommitTime: int64(number) + 1, FirstOffset: uint64(number), BodyBytes: 1}
		f.PutStreamVersion(1, makeTestStream(0), uint64(number)+1, location)
	}
	f.checkpointAndMerge()
}

func TestEstimateOfStreamBytesFollowsTheFilesAndTheHorizon(t *testing.T) {
	const entryCount = 100_000
	f := newFixture(t, Options{})
	putStreamEntries(f, entryCount)
	estimate, diskBytes := f.EstimateStreamBytes(1), f.GetStats().DiskBytes
	if estimate < diskBytes*3/4 || estimate > diskBytes*5/4 || f.EstimateStreamBytes(2) != 0 {
		t.Errorf("estimates = %d and %d, expected about %d and 0", estimate, f.EstimateStreamBytes(2), diskBytes)
	}
	f.SetStreamHorizon(1, entryCount*3/4+1)
	if actual, expected := f.EstimateStreamBytes(1), estimate/4; actual != expected {
		t.Errorf("estimate after the expiry of three quarters = %d, expected %d", actual, expected)
	}
}

func TestStreamLookupsStayWithinTheDiskBudgetAndDelayNoUrgentOne(t *testing.T) {
	const lookupCount, operationRate = 5000, 1000
	f := newFixture(t, Options{})
	putStreamEntries(f, lookupCount)
	f.ioScheduler.SetLimits(ioscheduler.Limits{OperationsPerSecond: operationRate})
	finishedCount := 0
	for number := range uint64(lookupCount) {
		f.LoadStreamLocation(math.MaxInt64, 1, makeTestStream(0), number+1, func(location StreamLocation, err error) {
			if finishedCount++; err != nil || location.FirstOffset != number {
				t.Errorf("location of version %d = %+v, %v", number+1, location, err)
			}
		})
	}
	if f.manual.Advance(time.Second); finishedCount < operationRate/2 || finishedCount > operationRate*5/4 {
		t.Errorf("%d lookups have finished in 1 s, expected about %d", finishedCount, operationRate)
	}
	if _, found, err := f.loadKey(1|streamsBit, makeTestStream(0).makeEntryKey(1)); !found || err != nil {
		t.Errorf("urgent lookup = %t, %v; expected true without a wait", found, err)
	}
}
