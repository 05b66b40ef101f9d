package keyindex

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func TestEachColumnHalvesFalsePositivesAndRejectsNoStoredKey(t *testing.T) {
	t.Parallel()
	const keyCount, groupCount = 29_000, (partitionSlots - 1 + ribbonSlots) / 8
	builder := newFilterBuilder(groupCount, 1)
	makeHash := func(number uint64) Hash { return makeTestKey(int(number)).Hash }
	for number := range uint64(keyCount) {
		builder.addKey(getSlot(0, partitionSlots, makeHash(number)), makeHash(number))
	}
	whole := builder.solveFilter(groupCount, maxColumns)
	for columnCount := range maxColumns + 1 {
		narrow, falsePositiveCount := whole.narrowTo(columnCount), 0.0
		for number := range uint64(2 * keyCount) {
			var query filterQuery
			hash := makeHash(number)
			query.setHash(hash)
			switch matches := narrow.mayContain(getRowGroup(getSlot(0, partitionSlots, hash)), &query); {
			case number < keyCount && !matches:
				t.Fatalf("%d columns reject stored key %d", columnCount, number)
			case number >= keyCount && matches:
				falsePositiveCount++
			}
		}
		if expected := math.Ldexp(keyCount, -columnCount); math.Abs(falsePositiveCount-expected) > 3+5*math.Sqrt(expected) {
			t.Errorf("false positives with %d columns = %g, expected about %.1f", columnCount, falsePositiveCount, expected)
		}
	}
}

func TestMemoryStaysWithinItsBudgetAsHistoryGrows(t *testing.T) {
	t.Parallel()
	const flushKeys, budgetBytes = 4000, 200_000
	f := newFixture(t, Options{MemtableKeys: 64, MemoryBudgetBytes: budgetBytes})
	for index := range 80 {
		f.putKeys(1, index*flushKeys, (index+1)*flushKeys)
		if err := f.runCheckpoint(); err != nil {
			t.Fatal(err)
		}
		for range 30 {
			if f.manual.Advance(100 * time.Millisecond); f.GetStats().MemoryBytes > budgetBytes {
				t.Fatalf("stats = %+v, expected at most %d bytes of memory", f.GetStats(), budgetBytes)
			}
		}
	}
	for range 2 {
		// The budget has about 4 bits for each key, in 3 runs.
		if rate := getDiskLookupRate(f, 1, 10_000); rate < 0.02 || rate > 0.2 {
			t.Fatalf("disk lookup rate = %g with stats %+v, expected 0.02 to 0.2", rate, f.GetStats())
		}
		f.checkKeys(1, 0, 5000, true)
		f.checkKeys(1, -2000, 0, false)
		f.crashAndReopen()
		f.manual.Advance(time.Minute)
	}
}

func TestBudgetWithoutRoomForFiltersKeepsAnswers(t *testing.T) {
	f := newFixture(t, Options{MemtableKeys: 64, MemoryBudgetBytes: 1})
	for index := range 3 {
		f.putKeys(1, index*5000, (index+1)*5000)
		f.checkpointAndMerge()
	}
	for range 2 {
		if f.manual.Advance(time.Minute); f.getFilterBytes() > 1 {
			t.Fatalf("filter bytes = %d, expected at most 1", f.getFilterBytes())
		}
		f.checkKeys(1, 4900, 5100, true)
		f.checkKeys(1, 15_000, 15_200, false)
		f.crashAndReopen()
	}
}

func TestShortMemoryGoesToTheLogThatIsLookedUp(t *testing.T) {
	t.Parallel()
	const keyCount = 150_000
	f := newFixture(t, Options{MemtableKeys: 64, MemoryBudgetBytes: 250_000})
	f.putKeys(1, 0, keyCount)
	f.putKeys(2, 0, keyCount)
	for _, ledLogID := range []uint64{1, 2} {
		var rate float64
		for index := range 20 {
			rate = getDiskLookupRate(f, ledLogID, 10_000)
			f.putKeys(1, keyCount+index, keyCount+index+1)
			f.putKeys(2, keyCount+index, keyCount+index+1)
			f.checkpointAndMerge()
		}
		// Equal shares would have 5 or 6 columns, and read the disk for over 2%.
		if rate > 0.012 {
			t.Errorf("disk lookup rate of log %d = %g, expected at most 0.012", ledLogID, rate)
		}
	}
}

func makeOrderedKey(number int) Key {
	return testHasher.MakeKey(1, fmt.Appendf(nil, "019b%04x-%04x-7000-8000-000000000000", number>>16, number&0xffff))
}

func TestTimeOrderedKeysNeedNoFilterAndNoRead(t *testing.T) {
	t.Parallel()
	const flushKeys, flushCount = 5000, 41
	f := newFixture(t, Options{MemtableKeys: 64})
	for number := range flushKeys * flushCount {
		if _, _, final := f.Get(1, makeOrderedKey(number)); !final || len(f.selectedProbes) > 0 {
			t.Fatalf("key %d probed %d runs, expected 0", number, len(f.selectedProbes))
		}
		f.Put(1, makeOrderedKey(number), Value{CommitTime: int64(number) * int64(lateKeyAge) / 100, RecordCount: 1})
		if (number+1)%flushKeys == 0 {
			f.checkpointAndMerge()
		}
	}
	for range 2 {
		if f.manual.Advance(3 * lateKeyAge); f.GetStats().MemoryBytes > flushKeys*flushCount/20 {
			t.Fatalf("stats = %+v, expected at most 0.05 bytes of memory for each key", f.GetStats())
		}
		if _, found, err := f.loadKey(1, makeOrderedKey(7)); !found || err != nil {
			t.Fatalf("Load of an old key = %t, %v, expected it to be found", found, err)
		}
		f.crashAndReopen()
	}
}

func TestOpenReadsNoFilterAndALookupAboutOneRangeOfBlocks(t *testing.T) {
	f := newFixture(t, Options{})
	f.putKeys(1, 0, 200_000)
	f.checkpointAndMerge()
	readCount := 0
	f.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			readCount++
		}
		return nil
	})
	if f.crashAndReopen(); readCount != 1 || !f.IsWarmingUp() || getDiskLookupRate(f, 1, 100) != 1 {
		t.Fatalf("Open made %d reads, expected 1 for the metadata and no filter", readCount)
	}
	if f.manual.Advance(time.Second); f.IsWarmingUp() || getDiskLookupRate(f, 1, 10_000) > 0.001 {
		t.Fatal("the filters were not loaded in the background")
	}
	readCount = 0
	if f.checkKeys(1, 0, 5000, true); readCount > 5500 {
		t.Errorf("5000 lookups made %d reads, expected at most 5500", readCount)
	}
}

func TestSyntheticKeysAreDurableAndHideNoRealKey(t *testing.T) {
	f := newFixture(t, Options{})
	f.putKeys(1, 0, 1000)
	f.AddSyntheticKeys(map[uint64]uint64{1: 100_000, 2: 3})
	f.manual.Advance(time.Second)
	f.checkpointAndMerge()
	f.crashAndReopen()
	f.manual.Advance(time.Second)
	f.checkKeys(1, 0, 1000, true)
	if actual, rate := f.GetStats().KeyCount, getDiskLookupRate(f, 1, 10_000); actual != 101_003 || rate > 0.001 {
		t.Errorf("KeyCount = %d and disk lookup rate = %v, expected 101003 and at most 0.001", actual, rate)
	}
}

func TestMergedRunGetsItsFiltersAtOnceWhenMemoryIsShort(t *testing.T) {
	t.Parallel()
	const flushKeyCount = 50_000
	f := newFixture(t, Options{MemtableKeys: 64, MemoryBudgetBytes: 300_000})
	for index := range f.options.MergeFanout {
		f.manual.Advance(time.Minute)
		f.putKeys(1, index*flushKeyCount, (index+1)*flushKeyCount)
		if err := f.runCheckpoint(); err != nil {
			t.Fatal(err)
		}
	}
	for f.mergeCount > 0 {
		f.requestFilterPlan() // Each flush does this, so a merge usually ends within planInterval.
		f.manual.Advance(mergePollInterval)
	}
	if rate := getDiskLookupRate(f, 1, 10_000); len(f.runs) != 1 || rate > 0.1 {
		t.Fatalf("disk lookup rate = %g with %d runs, expected at most 0.1 with 1", rate, len(f.runs))
	}
}
