package keyindex

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// getDiskLookupRate returns the fraction of new keys for which Get is not final.
func getDiskLookupRate(f *fixture, logID uint64, sampleCount int) float64 {
	loadCount := 0
	for number := range uint64(sampleCount) {
		key := Key{Hash: Hash{mixBits(number), mixBits(^number)}, Prefix: makeTestKey(0).Prefix}
		if _, _, final := f.Get(logID, key); !final {
			loadCount++
		}
	}
	return float64(loadCount) / float64(sampleCount)
}

func TestHashDependsOnSecretTenantAndKey(t *testing.T) {
	hashes := map[Hash]bool{}
	for _, hasher := range []Hasher{testHasher, NewHasher([16]byte{15: 1})} {
		for tenantID := range uint64(2) {
			for _, raw := range []string{"a", "a\x00", "b", string(make([]byte, 255)), string(make([]byte, 1000))} {
				hashes[hasher.MakeKey(tenantID, []byte(raw)).Hash] = true
			}
		}
	}
	if actual, expected := len(hashes), 20; actual != expected {
		t.Fatalf("distinct hashes = %d, expected %d", actual, expected)
	}
}

func TestFiltersMeetMemoryAndFalsePositiveGoals(t *testing.T) {
	t.Parallel()
	const flushKeys, flushCount = 2000, 63 // Seven runs of each of two sizes: the most before a merge.
	f := newFixture(t, Options{MemtableKeys: 256})
	for index := range flushCount {
		f.putKeys(1, index*flushKeys, (index+1)*flushKeys)
		f.checkpointAndMerge()
	}
	f.crashAndReopen()
	f.manual.Advance(time.Second)
	stats := f.GetStats()
	if stats.RunCount != 14 || stats.KeyCount != flushKeys*flushCount || stats.MemoryBytes > 2*stats.KeyCount {
		t.Fatalf("stats = %+v, expected 14 runs, %d keys and at most 2 bytes per key", stats, flushKeys*flushCount)
	}
	if rate := getDiskLookupRate(f, 1, 100_000); rate >= 0.001 {
		t.Fatalf("disk lookup rate = %g, expected under 0.001", rate)
	}
	for number := 0; number < flushKeys*flushCount; number += 5 {
		if _, _, final := f.Get(1, makeTestKey(number)); final {
			t.Fatalf("filters reject stored key %d", number)
		}
	}
	f.checkKeys(1, 15_500, 16_500, true)
}

func TestExpiryAndDropFreeSpace(t *testing.T) {
	f := newFixture(t, Options{})
	for index := range 11 {
		f.putKeys(1, index*3000, (index+1)*3000)
		f.putKeys(2, index*100, (index+1)*100)
		f.checkpointAndMerge()
	}
	initialBytes := f.disk.GetUsedBytes()
	f.SetHorizon(1, makeTestValue(31_000).CommitTime)
	f.checkpointAndMerge()
	if actual := f.disk.GetUsedBytes(); actual > initialBytes/4 {
		t.Fatalf("disk bytes after expiry = %d, expected under a quarter of %d", actual, initialBytes)
	}
	f.checkKeys(1, 30_900, 31_000, false)
	f.checkKeys(1, 31_000, 31_100, true)
	f.checkKeys(2, 0, 1100, true)

	f.Drop(1)
	f.Drop(2)
	f.manual.RunUntilIdle()
	if !f.NeedsFlush() {
		t.Fatal("NeedsFlush = false although a new manifest would free every run")
	}
	f.checkpointAndMerge()
	if files := f.disk.ListFiles(testDirectory); len(files) != 0 || f.NeedsFlush() {
		t.Fatalf("after Drop: files = %v, NeedsFlush = %t", files, f.NeedsFlush())
	}
}

func TestSizeStaysFlatUnderRetention(t *testing.T) {
	t.Parallel()
	const flushKeys, retainedKeys = 200, 20_000
	f := newFixture(t, Options{MemtableKeys: flushKeys})
	for index := range 600 {
		f.putKeys(1, index*flushKeys, (index+1)*flushKeys)
		f.SetHorizon(1, int64(index*flushKeys-retainedKeys))
		f.checkpointAndMerge()
		if stats := f.GetStats(); stats.KeyCount > 2*retainedKeys || stats.RunCount > 20 {
			t.Fatalf("stats after flush %d = %+v, expected at most %d keys in 20 runs", index, stats, 2*retainedKeys)
		}
	}
}

func TestFullDiskPostponesFlushAndMerge(t *testing.T) {
	f := newFixture(t, Options{MergeFanout: 2})
	f.putKeys(1, 0, 2000)
	f.checkpointAndMerge()
	f.putKeys(1, 2000, 4000)
	f.disk.SetCapacity(f.disk.GetUsedBytes() + blockBytes)
	if err := f.runCheckpoint(); !vfs.IsNoSpace(err) {
		t.Fatalf("Flush error = %v, expected ENOSPC", err)
	}
	for _, step := range []struct {
		capacityBytes int64
		runCount      int
	}{{3 * f.disk.GetUsedBytes(), 2}, {1 << 30, 1}} {
		f.disk.SetCapacity(step.capacityBytes)
		f.checkpointAndMerge()
		if actual := f.GetStats().RunCount; actual != step.runCount {
			t.Fatalf("RunCount with capacity %d = %d, expected %d", step.capacityBytes, actual, step.runCount)
		}
	}
	f.crashAndReopen()
	f.checkKeys(1, 0, 4000, true)
}

func TestFailedRunIsRemovedAfterAFailedRemoval(t *testing.T) {
	f := newFixture(t, Options{})
	f.putKeys(1, 0, 2000)
	f.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync || operation == vfs.OperationRemove {
			return syscall.ENOSPC
		}
		return nil
	})
	if err := f.runCheckpoint(); !vfs.IsNoSpace(err) || !f.HasErasedKeys() {
		t.Fatalf("Flush error = %v and HasErasedKeys = %t, expected ENOSPC and true", err, f.HasErasedKeys())
	}
	f.disk.SetHook(nil)
	if f.manual.Advance(time.Minute); len(f.disk.ListFiles(testDirectory)) > 0 || f.HasErasedKeys() {
		t.Fatalf("files = %v and HasErasedKeys = %t, expected none and false", f.disk.ListFiles(testDirectory), f.HasErasedKeys())
	}
}

func TestLargeMergeWithoutSpaceDoesNotHoldBackSmallOnes(t *testing.T) {
	f := newFixture(t, Options{MergeFanout: 2})
	f.putKeys(1, 0, 20_000)
	f.checkpointAndMerge()
	f.disk.SetCapacity(4 * f.disk.GetUsedBytes())
	f.putKeys(1, 20_000, 40_000)
	for index := range 17 {
		f.checkpointAndMerge()
		f.putKeys(2, index*100, (index+1)*100)
	}
	if actual := f.GetStats().RunCount; actual != 3 {
		t.Fatalf("RunCount = %d, expected the 2 large runs and 1 small one", actual)
	}
}

func TestDamageIsReportedAndNeverServed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.putKeys(1, 0, 300)
	f.checkpointAndMerge()
	original, damaged := f.disk, f.runs[0]
	checkDamage := func(name string, damage func() error) {
		f.disk = original.Clone()
		if err := damage(); err != nil {
			t.Fatal(err)
		}
		var fatalErr error
		err := f.openIndex(Options{OnFatal: func(err error) { fatalErr = err }})
		for number := 0; number < 300 && err == nil; number++ {
			var value Value
			if value, _, err = f.loadKey(1, makeTestKey(number)); err == nil && value != makeTestValue(number) {
				t.Fatalf("%s: key %d has value %+v", name, number, value)
			}
		}
		if err = cmp.Or(err, fatalErr); !errors.Is(err, vfs.ErrCorrupt) {
			t.Fatalf("%s: error = %v, expected ErrCorrupt", name, err)
		}
	}
	for offset := int64(0); offset < int64(damaged.metadataOffset+damaged.metadataBytes); offset += 29 {
		checkDamage(fmt.Sprint("bit at offset ", offset), func() error { return f.disk.FlipBit(damaged.path, offset, int(offset%8)) })
	}
	checkDamage("truncated", func() error { return f.disk.Truncate(damaged.path, blockBytes) })
	checkDamage("missing", func() error { return f.disk.Remove(damaged.path) })
	checkDamage("manifest", func() error { f.manifest[2] ^= 1; return nil })
}

func TestMergeReportsDamage(t *testing.T) {
	var fatalErr error
	f := newFixture(t, Options{MergeFanout: 2, OnFatal: func(err error) { fatalErr = err }})
	f.putKeys(1, 0, 300)
	f.checkpointAndMerge()
	if err := f.disk.FlipBit(f.runs[0].path, 5000, 0); err != nil {
		t.Fatal(err)
	}
	f.putKeys(1, 300, 600)
	f.checkpointAndMerge()
	if !errors.Is(fatalErr, vfs.ErrCorrupt) {
		t.Fatalf("OnFatal error = %v, expected ErrCorrupt", fatalErr)
	}
}

func TestMergeIsPaced(t *testing.T) {
	f := newFixture(t, Options{MergeFanout: 2})
	for index := range 2 {
		f.putKeys(1, index*40_000, (index+1)*40_000)
		if err := f.runCheckpoint(); err != nil {
			t.Fatal(err)
		}
	}
	for _, expected := range []int{1, 0} {
		f.manual.Advance(500 * time.Millisecond)
		if actual := f.GetStats().MergeCount; actual != expected {
			t.Fatalf("MergeCount at %v = %d, expected %d", f.manual.Now(), actual, expected)
		}
	}
}

func TestLoadsAreFairBetweenLogs(t *testing.T) {
	f := newFixture(t, Options{})
	var order []uint64
	for _, logID := range append(slices.Repeat([]uint64{1}, 1000), 2) {
		f.Load(logID, makeTestKey(0), func(Value, bool, error) { order = append(order, logID) })
	}
	f.manual.RunUntilIdle()
	if position := slices.Index(order, 2); len(order) != 1001 || position > maxConcurrentLoads+1 {
		t.Fatalf("log 2 finished at position %d of %d, expected at most %d of 1001", position, len(order), maxConcurrentLoads+1)
	}
}

func TestOneLogLeavesLoadJobsForOthers(t *testing.T) {
	f := newFixture(t, Options{})
	for _, logID := range append(slices.Repeat([]uint64{1}, 1000), 2) {
		f.Load(logID, makeTestKey(0), func(Value, bool, error) {})
	}
	if actual, expected := f.loadQueues[Urgent].loadCount, maxLogConcurrentLoads+1; actual != expected {
		t.Fatalf("loadCount = %d, expected %d", actual, expected)
	}
	if f.manual.RunUntilIdle(); f.loadQueues[Urgent].queuedCount != 0 || f.loadQueues[Urgent].loadCount != 0 {
		t.Fatalf("queuedCount = %d and loadCount = %d, expected 0", f.loadQueues[Urgent].queuedCount, f.loadQueues[Urgent].loadCount)
	}
}

func TestLateLoadsDoNotDelayANewOne(t *testing.T) {
	f := newFixture(t, Options{})
	busyCount, isLoaded := 0, false
	for range 1000 {
		f.LoadBefore(f.manual.Now(), Urgent, 1, makeTestKey(0), func(_ Value, _ bool, err error) {
			if errors.Is(err, ErrBusy) {
				busyCount++
			}
		})
	}
	f.LoadBefore(f.manual.Now()+1, Urgent, 1, makeTestKey(0), func(_ Value, _ bool, err error) { isLoaded = err == nil })
	if f.manual.RunUntilIdle(); busyCount != 1000 || !isLoaded {
		t.Fatalf("busyCount = %d and isLoaded = %t, expected 1000 and true", busyCount, isLoaded)
	}
}

func TestExportSurvivesMergesAndRestartsBetweenPages(t *testing.T) {
	for _, maxBytes := range []int{1000, 64 << 10} {
		source, target := newFixture(t, Options{MergeFanout: 3}), newFixture(t, Options{})
		for index := range 5 {
			source.putKeys(1, index*1000, index*1000+2000)
			source.putKeys(2, 10_000+index*100, 10_100+index*100)
			source.checkpointAndMerge()
		}
		var cursor []byte
		for pageIndex := 0; pageIndex == 0 || cursor != nil; pageIndex++ {
			page, nextCursor, err := source.exportPage(1, makeTestValue(1500).CommitTime, cursor, maxBytes)
			if err = errors.Join(err, ValidatePage(page), target.Import(7, page)); err != nil || len(page) > maxBytes {
				t.Fatalf("page %d has %d bytes (limit %d) and error %v", pageIndex, len(page), maxBytes, err)
			}
			if cursor = nextCursor; pageIndex < 4 {
				source.putKeys(1, 20_000+pageIndex*3000, 23_000+pageIndex*3000)
				source.checkpointAndMerge()
				source.crashAndReopen()
			}
		}
		target.checkpointAndMerge()
		target.checkKeys(7, 0, 1500, false)
		target.checkKeys(7, 1500, 6000, true)
		target.checkKeys(7, 10_000, 10_500, false)
	}
}

func TestExportHandlesUnknownLogAndBadCursor(t *testing.T) {
	f := newFixture(t, Options{})
	page, cursor, err := f.exportPage(1, math.MinInt64, nil, 0)
	if err = errors.Join(err, f.Import(2, page)); err != nil || cursor != nil || f.GetStats().KeyCount != 0 {
		t.Fatalf("unknown log: cursor = %x, error = %v, KeyCount = %d", cursor, err, f.GetStats().KeyCount)
	}
	if _, _, err := f.exportPage(1, 0, []byte{1}, 1000); err == nil {
		t.Fatal("Export accepted a cursor of 1 byte")
	}
}

func TestGetAndPutDoNotAllocate(t *testing.T) {
	f := newFixture(t, Options{})
	f.putKeys(1, 0, 1000)
	f.checkpointAndMerge()
	raw, number := []byte("payment-000"), 0
	if count := testing.AllocsPerRun(500, func() {
		number++
		key := testHasher.MakeKey(uint64(number), raw)
		f.Get(1, key)
		f.Put(1, key, makeTestValue(number))
	}); count != 0 {
		t.Fatalf("allocations per MakeKey, Get and Put = %g, expected 0", count)
	}
}
