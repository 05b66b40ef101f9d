package keyindex

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const streamLogID = 1

func makeTestStream(number int) StreamKey { return StreamKey(makeTestKey(number).Hash) }

// streamFixture stores one version for each offset, whose commit time is the offset plus 1.
type streamFixture struct {
	*fixture
	t         *testing.T
	offsets   map[int][]uint64 // Of each version, by stream number.
	endOffset uint64
	// hasFormatVersion4 makes expireEntries store no backups.
	hasFormatVersion4 bool
}

func newStreamFixture(t *testing.T, options Options) *streamFixture {
	f := &streamFixture{fixture: newFixture(t, options), t: t, offsets: map[int][]uint64{}}
	random := rand.New(rand.NewPCG(1, 1))
	for range 10 {
		for range 500 {
			number := random.IntN(1 + random.IntN(1+random.IntN(200)))
			f.offsets[number] = append(f.offsets[number], f.endOffset)
			location := StreamLocation{CommitTime: int64(f.endOffset) + 1, FirstOffset: f.endOffset, BodyBytes: 1}
			f.PutStreamVersion(streamLogID, makeTestStream(number), uint64(len(f.offsets[number])), location)
			f.endOffset++
		}
		f.checkpointAndMerge()
	}
	f.manual.Advance(2 * time.Second)
	return f
}

// checkVersions returns the mean number of disk lookups.
func (f *streamFixture) checkVersions(logID, endOffset, probableVersion uint64) float64 {
	f.t.Helper()
	const streamCount = 200
	totalCount := 0
	for number := range streamCount {
		var expected uint64
		for _, offset := range f.offsets[number] {
			if offset < endOffset {
				expected++
			}
		}
		actual := uint64(math.MaxUint64)
		query := StreamQuery{LogID: logID, Stream: makeTestStream(number), EndOffset: endOffset, ProbableVersion: probableVersion, StartDeadline: math.MaxInt64}
		f.FindStreamVersion(query, func(version uint64, diskLookupCount int, _ error) {
			actual, totalCount = version, totalCount+diskLookupCount
		})
		if f.manual.RunUntilIdle(); actual != expected {
			f.t.Fatalf("version of stream %d at offset %d = %d, expected %d", number, endOffset, actual, expected)
		}
	}
	return float64(totalCount) / streamCount
}

func TestStreamVersionIsExactWithAnyFiltersAndGuess(t *testing.T) {
	for _, budgetBytes := range []uint64{0, 1} {
		t.Run(fmt.Sprint(budgetBytes), func(t *testing.T) {
			f := newStreamFixture(t, Options{MemoryBudgetBytes: budgetBytes, MemtableKeys: 1024})
			for _, probableVersion := range []uint64{0, 3, math.MaxUint64 - 1, math.MaxUint64} {
				if actual := f.checkVersions(streamLogID, f.endOffset, probableVersion); budgetBytes == 0 && actual > 1 {
					t.Errorf("disk lookups for each stream = %g, expected at most 1", actual)
				}
				f.checkVersions(streamLogID, f.endOffset/2, probableVersion)
			}
		})
	}
}

func TestStartedSearchDoesNotQueueAgain(t *testing.T) {
	f := newStreamFixture(t, Options{MemoryBudgetBytes: 1, MemtableKeys: 1024})
	const loadCount = 2000
	finishedCount, overtakingCount, lookupCount := 0, 0, 0
	query := StreamQuery{LogID: streamLogID, Stream: makeTestStream(1), EndOffset: f.endOffset, StartDeadline: math.MaxInt64}
	f.FindStreamVersion(query, func(_ uint64, diskLookupCount int, _ error) {
		overtakingCount, lookupCount = finishedCount, diskLookupCount
	})
	for range loadCount {
		f.Load(streamLogID|streamsBit, makeTestKey(0), func(Value, bool, error) { finishedCount++ })
	}
	if f.manual.RunUntilIdle(); lookupCount < 2 || overtakingCount > lookupCount*maxLogConcurrentLoads {
		t.Fatalf("%d later loads have finished before a search with %d lookups, expected at most %d for each of several", overtakingCount, lookupCount, maxLogConcurrentLoads)
	}
}

func (f *streamFixture) expireEntries(horizon, commitTime int64) {
	for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
		f.ListStreamFloors(streamLogID, horizon, cursor, func(floors []StreamFloor, nextCursor []byte, err error) {
			if cursor = nextCursor; err != nil || f.Import(streamLogID, EncodeStreamFloors(floors, commitTime, f.endOffset, !f.hasFormatVersion4)) != nil {
				f.t.Fatalf("list or import floors: %v", err)
			}
		})
		f.manual.RunUntilIdle()
	}
	f.SetStreamHorizon(streamLogID, horizon)
	f.checkpointAndMerge()
}

func TestFloorsReplaceExpiredVersions(t *testing.T) {
	f := newStreamFixture(t, Options{})
	for index, horizon := range []int64{1000, 4000, 10_001, 20_000} {
		f.expireEntries(horizon, max(horizon, 10_000)+int64(index))
		f.checkVersions(streamLogID, f.endOffset, 0)
	}
	if actual, expected := f.GetStats().KeyCount, uint64(2*len(f.offsets)); actual != expected {
		t.Errorf("entries = %d, expected %d: a floor and its backup for each stream", actual, expected)
	}
}

func TestStreamsFollowTheKeysOfTheirLog(t *testing.T) {
	const copyID = 2
	f := newStreamFixture(t, Options{})
	f.SetHorizon(streamLogID, math.MaxInt64)
	for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
		page, nextCursor, err := f.exportPage(streamLogID, 0, cursor, 4096)
		if cursor = nextCursor; err != nil || f.Import(copyID, page) != nil {
			t.Fatalf("copy a page: %v", err)
		}
		if _, err := f.DiscardKeysFrom(copyID, page, f.endOffset/2); err != nil {
			t.Fatal(err)
		}
	}
	f.checkpointAndMerge()
	for number, offsets := range f.offsets {
		for len(offsets) > 0 && offsets[len(offsets)-1] >= f.endOffset/2 {
			offsets = offsets[:len(offsets)-1]
		}
		f.offsets[number] = offsets
	}
	f.checkVersions(copyID, f.endOffset, 0)

	f.crashAndReopen()
	f.putKeys(3, 0, 10_000)
	f.checkpointAndMerge()
	f.Drop(streamLogID)
	f.SetErasedLogs(func(logID uint64) bool { return logID == streamLogID })
	if f.HasStreams(streamLogID) || !f.HasStreams(copyID) || !f.HasErasedKeys() {
		t.Fatal("after Drop, expected only the copy to have streams, and the files to need an erasure")
	}
}

func TestStreamCacheReturnsOnlyTheLastVersionOfItsOwner(t *testing.T) {
	const budgetBytes, streamCount = 3 << 20, 100_000
	f := newFixture(t, Options{MemoryBudgetBytes: budgetBytes})
	cache := f.GetStreamCache()
	owners, random := []uint64{f.GetStreamCacheOwner(1, nil), f.GetStreamCacheOwner(2, nil)}, rand.New(rand.NewPCG(1, 2))
	versions, hitCount := map[[2]uint64]uint64{}, 0
	for range 5 * streamCount {
		owner, number := owners[random.IntN(2)], random.IntN(streamCount)
		id := [2]uint64{owner, uint64(number)}
		expected, isStored := versions[id]
		if actual, found := cache.GetVersion(owner, makeTestStream(number)); found && (!isStored || actual != expected) {
			t.Fatalf("cached version = %d, expected %d", actual, expected)
		} else if found {
			hitCount++
		}
		versions[id] = random.Uint64N(1<<33) >> random.IntN(34)
		cache.storeVersion(owner, makeTestStream(number), versions[id], random.IntN(2) == 0)
	}
	if hitCount < streamCount || cache.sizeBytes > budgetBytes/streamCacheDivisor {
		t.Errorf("%d hits in %d bytes, expected at least %d in a third of %d", hitCount, cache.sizeBytes, streamCount, budgetBytes)
	}
}

func TestOfferedVersionsReplaceFewEntriesThatAreRead(t *testing.T) {
	const budgetBytes, streamCount = 3 << 20, 37_500 // The cache has 57,344 entries.
	f := newFixture(t, Options{MemoryBudgetBytes: budgetBytes})
	for logID := range uint64(3) {
		f.GetStreamCacheOwner(logID, nil)
	}
	cache, random, missCount := f.GetStreamCache(), rand.New(rand.NewPCG(1, 2)), 0
	for index := range 12 * streamCount {
		cache.OfferVersion(2, makeTestStream(random.IntN(streamCount)), 1)
		cache.OfferVersion(3, makeTestStream(random.IntN(streamCount)), 1)
		stream := makeTestStream(random.IntN(streamCount))
		if _, found := cache.GetVersion(1, stream); !found {
			if cache.SetVersion(1, stream, 1); index >= 11*streamCount {
				missCount++
			}
		}
	}
	if missCount > streamCount/5 {
		t.Errorf("%d of %d reads missed, expected at most 20%%", missCount, streamCount)
	}
}

func TestStreamCacheKeepsItsEntriesWhileItGrows(t *testing.T) {
	const streamCount = 1 << 20
	cache, missCount := newFixture(t, Options{}).GetStreamCache(), 0
	for number := range streamCount {
		cache.SetVersion(1, makeTestStream(number), 1)
	}
	for number := range streamCount {
		if _, found := cache.GetVersion(1, makeTestStream(number)); !found {
			missCount++
		}
	}
	if missCount > streamCount/100 {
		t.Errorf("%d of %d entries are missing, expected at most 1%%", missCount, streamCount)
	}
}
