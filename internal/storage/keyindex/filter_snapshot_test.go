package keyindex

import "testing"

// markKey marks a key after enough lookups for the log to have a summary.
func markKey(f *fixture, logID uint64, number int) Key {
	key := makeTestKey(number)
	for range minSummaryLookups {
		f.Get(logID, key)
	}
	MarkAbsentKeys([]*FilterSnapshot{f.GetFilterSnapshot(logID)}, []*Key{&key})
	return key
}

func TestFilterSnapshotMarksOnlyKeysThatNoRunHolds(t *testing.T) {
	const storedCount = 3 * partitionSlots
	f := newFixture(t, Options{})
	f.putKeys(1, 0, partitionSlots*3/2) // The section of log 2 then starts inside a partition.
	for _, first := range []int{0, storedCount / 2} {
		f.putKeys(2, first, first+storedCount/2)
		f.checkpointAndMerge()
	}
	markedCount := 0
	for number := 0; number < 2*storedCount; number += 10 {
		if markKey(f, 2, number).absentFrom == nil {
			continue
		}
		if markedCount++; number < storedCount {
			t.Fatalf("stored key %d is marked as absent", number)
		}
	}
	if expected := storedCount / 10 * 99 / 100; markedCount < expected {
		t.Fatalf("%d new keys are marked, expected at least %d", markedCount, expected)
	}
}

func TestOutdatedMarkHidesNoKey(t *testing.T) {
	f := newFixture(t, Options{})
	key := markKey(f, 1, 7)
	if key.absentFrom == nil {
		t.Fatal("the key of an empty log is not marked")
	}
	expectNotAbsent := func(stage string, logID uint64) {
		markKey(f, logID, 8)
		if _, found, final := f.Get(logID, key); final && !found {
			t.Fatalf("%s: Get reports the stored key as absent", stage)
		}
	}
	f.putKeys(1, 7, 8)
	f.putKeys(2, 7, 8)
	expectNotAbsent("in the memtable", 1)
	f.checkpointAndMerge()
	expectNotAbsent("in a new run", 1)
	expectNotAbsent("in another log", 2)
}

func TestKeysOfOneBatchAreMarkedIndependently(t *testing.T) {
	f := newFixture(t, Options{MergeFanout: 64})
	for runIndex := range 20 { // The batch then needs more probes than one pass takes.
		for logID := range 2 {
			for number := logID*100 + runIndex; number < logID*100+100; number += 20 {
				f.putKeys(uint64(logID), number, number+1)
			}
			f.putKeys(uint64(logID), 1000*(runIndex+1), 1000*(runIndex+1)+50)
		}
		f.checkpointAndMerge()
	}
	var snapshots []*FilterSnapshot
	var actual []*Key
	var expected []Key
	for index := range MaxMarkedKeyCount {
		logID, number := uint64(index%2), index*13
		snapshot, marked := f.GetFilterSnapshot(logID), markKey(f, logID, number)
		if index%5 == 0 {
			snapshot, marked = nil, makeTestKey(number)
		}
		snapshots, actual, expected = append(snapshots, snapshot), append(actual, new(makeTestKey(number))), append(expected, marked)
	}
	if allocationCount := testing.AllocsPerRun(1, func() { MarkAbsentKeys(snapshots, actual) }); allocationCount > 0 {
		t.Errorf("MarkAbsentKeys makes %v allocations, expected none", allocationCount)
	}
	for index := range expected {
		if *actual[index] != expected[index] {
			t.Errorf("key %d of the batch = %+v, expected %+v", index, *actual[index], expected[index])
		}
	}
}

func TestUnmergedRunsShareAFilterThatHasAllTheirKeys(t *testing.T) {
	const runCount, runKeyCount = 2*defaultMergeFanout + 1, 500
	f := newFixture(t, Options{MergeFanout: 64})
	for runIndex := range runCount {
		f.putKeys(1, runIndex*runKeyCount, (runIndex+1)*runKeyCount)
		if err := f.runCheckpoint(); err != nil {
			t.Fatal(err)
		}
		for number := 0; number < (runIndex+1)*runKeyCount; number += 7 {
			if markKey(f, 1, number).absentFrom != nil {
				t.Fatalf("after %d flushes, stored key %d is marked as absent", runIndex+1, number)
			}
		}
	}
	if summary := f.GetFilterSnapshot(1).summary.Load(); len(summary.groupFilters) != 3 || len(summary.probes) != 0 {
		t.Errorf("a lookup reads %d shared filters and %d others, expected 3 and 0", len(summary.groupFilters), len(summary.probes))
	}
}
