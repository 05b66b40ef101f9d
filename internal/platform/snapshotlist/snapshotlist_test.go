package snapshotlist

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func copyInteger(item *int) int { return *item }

func checkSnapshot(t *testing.T, snapshot Snapshot[int, int], expected map[uint64]int, searchedID uint64) {
	value, exists := expected[searchedID]
	if found := snapshot.Find(searchedID); (found != nil) != exists || exists && *found != value {
		t.Errorf("Find(%d) = %v, expected %d (exists: %v)", searchedID, found, value, exists)
	}
	var ids []uint64
	actual := map[uint64]int{}
	for id, value := range snapshot.IterateValues {
		ids, actual[id] = append(ids, id), *value
	}
	if !maps.Equal(actual, expected) || !slices.IsSorted(ids) || len(ids) != len(expected) || snapshot.GetCount() != len(expected) {
		t.Errorf("a snapshot with count %d has the IDs %v and the values %v, expected %v", snapshot.GetCount(), ids, actual, expected)
	}
}

func TestSnapshotKeepsItsValuesDuringAndAfterChanges(t *testing.T) {
	const idCount = 10 * maxPageItemCount
	random, list := rand.New(rand.NewPCG(1, 1)), New(copyInteger)
	items, values := map[uint64]*int{}, map[uint64]int{}
	var readers sync.WaitGroup
	var lateChecks []func()
	for step := range 30_000 {
		id, isShrinking := random.Uint64N(idCount), step/7500%2 == 1
		switch choice := random.IntN(100); {
		case choice == 0:
			snapshot, expected := list.TakeSnapshot(), maps.Clone(values)
			if check := func() { checkSnapshot(t, snapshot, expected, id) }; step%2 == 0 {
				readers.Go(check)
			} else {
				lateChecks = append(lateChecks, check)
			}
		case choice == 1:
			expected := slices.DeleteFunc(slices.Sorted(maps.Keys(items)), func(other uint64) bool { return other < id })
			var actual []uint64
			for id := range list.IterateFrom(id) {
				actual = append(actual, id)
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("step %d: IterateFrom(%d) = %v, expected %v", step, id, actual, expected)
			}
		case choice < 40 && items[id] != nil:
			list.PrepareChange(id)
			*items[id], values[id] = step, step
		case isShrinking || choice < 50:
			list.Delete(id)
			delete(items, id)
			delete(values, id)
		default:
			items[id], values[id] = new(step), step
			list.Set(id, items[id])
		}
	}
	readers.Wait()
	for _, check := range lateChecks {
		check()
	}
	if actual := list.pendingCount.Load(); actual != 0 {
		t.Errorf("pendingCount = %d after all snapshots have been read, expected 0", actual)
	}
}

func TestOwnerCopiesOnlyThePageThatItChanges(t *testing.T) {
	copyCount := 0
	list := New(func(item *int) int { copyCount++; return *item })
	for id := range uint64(100 * maxPageItemCount) {
		list.Set(id, new(int))
	}
	list.TakeSnapshot()
	list.TakeSnapshot()
	list.PrepareChange(1000)
	list.PrepareChange(1001)
	if copyCount != maxPageItemCount {
		t.Fatalf("copyCount = %d, expected %d", copyCount, maxPageItemCount)
	}
}
