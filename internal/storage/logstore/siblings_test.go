package logstore

import (
	"testing"
	"time"
)

func TestSegmentsThatSiblingsFillAreNotSparse(t *testing.T) {
	const storeCount = 4
	first, siblings := newHarness(t, 1, testSegmentBytes, 10, 0), NewSiblings(storeCount)
	var harnesses []*harness
	for index := range storeCount {
		h, options := *first, first.store.options
		options.Siblings, h.logs = siblings, make([]modelLog, len(first.logs))
		var err error
		h.store, err = Open(h.loop, h.store.ioScheduler, h.fs, string(rune('a'+index)), nil, options)
		h.requireNoError(err)
		h.store.Start()
		h.setRetention(time.Second)
		harnesses = append(harnesses, &h)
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
		rules.siblingDensities = siblings.listOtherDensities(store)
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
