package keyindex

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// markedKey is a key after MarkAbsentKeys, which waits for its Get like an append in an inbox.
type markedKey struct {
	modelKey
	key Key
}

// markRandomKeys sometimes uses the FilterSnapshot of another log, as a leader does after a collision in its table.
func (m *modelRun) markRandomKeys() []markedKey {
	marked := make([]markedKey, MaxMarkedKeyCount)
	var snapshots []*FilterSnapshot
	var keys []*Key
	for index := range marked {
		chosen := m.chooseKey()
		marked[index] = markedKey{chosen, makeModelKey(chosen.number)}
		if m.random.IntN(8) == 0 {
			chosen = m.chooseKey()
		}
		snapshots, keys = append(snapshots, m.index.GetFilterSnapshot(chosen.logID)), append(keys, &marked[index].key)
	}
	MarkAbsentKeys(snapshots, keys)
	return marked
}

// checkMarkedKeys returns the number of keys that skipped the runs on the verdict of a shared filter.
func (m *modelRun) checkMarkedKeys(marked []markedKey) (sharedCount int) {
	for _, k := range marked {
		if summary := k.key.absentFrom; summary != nil && summary == m.index.GetFilterSnapshot(k.logID).summary.Load() && len(summary.groupFilters) > 0 {
			sharedCount++
		}
		expected, expectedFound := m.model.getValue(k.modelKey)
		if actual, found, final := m.index.Get(k.logID, k.key); final && (actual != expected || found != expectedFound) {
			m.t.Fatalf("Get(%v) of a marked key = %+v, %t; expected %+v, %t", k.modelKey, actual, found, expected, expectedFound)
		}
	}
	return sharedCount
}

func TestMarkedKeysMatchModelThroughCrashesErasuresAndBudgetChanges(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			m := &modelRun{
				t: t, random: random, options: Options{MemtableKeys: 16, MergeFanout: 2 << (seed % 3)}, logCount: 4, keyCount: 300,
				disk: vfs.NewMemory(random), checkpoints: []modelCheckpoint{{model: model{map[modelKey]Value{}, map[uint64]int64{}}}},
			}
			m.crashAndRecover()
			sharedCount := 0
			for range 1500 {
				marked := m.markRandomKeys()
				sharedCount += m.checkMarkedKeys(marked)
				switch random.IntN(100) {
				case 0:
					m.index.SetMemoryBudget(1 << (12 + random.IntN(16)))
				case 1:
					m.index.SetErasedLogs(func(uint64) bool { return true })
				}
				m.runOperation()
				m.checkMarkedKeys(marked)
			}
			if sharedCount == 0 {
				t.Error("no key was marked by a shared filter, expected some")
			}
		})
	}
}
