package logstore

import (
	"testing"
	"time"
)

// openSiblings returns the harnesses of storeCount stores that share the loop and the WAL of first.
func openSiblings(first *harness, storeCount int) (harnesses []*harness) {
	siblings := NewSiblings(storeCount)
	for index := range storeCount {
		h, options := *first, first.store.options
		options.Siblings, h.logs = siblings, make([]modelLog, len(first.logs))
		var err error
		h.store, err = Open(h.loop, h.store.ioScheduler, h.fs, string(rune('a'+index)), nil, options)
		h.requireNoError(err)
		h.store.Start()
		harnesses = append(harnesses, &h)
	}
	return harnesses
}

// The loop does not run, so no sort ends. Each store writes a run of its own.
func TestSlowSortsOfSiblingsHoldAFewRunsTogether(t *testing.T) {
	first := newHarness(t, 1, testSegmentBytes, 1, 0)
	harnesses := openSiblings(first, 8)
	writeRuns := func() (runningCount int) {
		for _, h := range harnesses {
			for end := h.wal.GetEndPosition() + h.store.sorting.runBytes; h.wal.GetEndPosition() < end; {
				h.addAppend(0, 1, 1000, 1)
			}
			h.store.closeRun()
			runningCount += h.store.sorting.runningCount
		}
		return runningCount
	}
	for round := range 2 {
		if actual := writeRuns(); actual < maxSortCount || actual > maxHeldRunCount {
			t.Errorf("running sorts in round %d = %d, expected %d to %d", round, actual, maxSortCount, maxHeldRunCount)
		}
		first.wal.FlushAndNotify(func() {})
		first.loop.Advance(10 * time.Second)
	}
	for _, h := range harnesses {
		h.verifyLogs()
	}
}

func TestSegmentsThatSiblingsFillAreNotSparse(t *testing.T) {
	const storeCount = 4
	first := newHarness(t, 1, testSegmentBytes, 10, 0)
	harnesses := openSiblings(first, storeCount)
	for _, h := range harnesses {
		h.setRetention(time.Second)
	}
	for round := range 3000 {
		harnesses[round%storeCount].addAppend(round/storeCount%len(first.logs), 1, 1000, 1)
	}
	countSparseTables := func() (count int) {
		for _, h := range harnesses {
			h.store.Flush(func(_ []byte, err error) { h.requireNoError(err) })
		}
		first.loop.Advance(10 * time.Second)
		store := harnesses[0].store
		rules := store.makePolicy()
		rules.siblingDensities = store.options.Siblings.listOtherDensities(store)
		for _, usage := range newPlanner(rules, store.tables.current, store.snapshotLogs()).usages {
			if usage.isSparse {
				count++
			}
		}
		return count
	}
	if actual := countSparseTables(); actual != 0 {
		t.Errorf("sparse tables in full segments = %d, expected 0", actual)
	}
	for _, h := range harnesses[1:] {
		for logID := range h.logs {
			h.dropLog(logID)
		}
	}
	if countSparseTables() == 0 {
		t.Error("no table is sparse after the siblings have dropped their logs")
	}
}
