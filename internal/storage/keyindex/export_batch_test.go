package keyindex

import (
	"maps"
	"math/rand/v2"
	"testing"
)

// collectPage adds the keys of page to values, as Import would.
func (f *fixture) collectPage(values map[Hash]Value, page []byte) {
	if err := visitPage(page, func(current *entry, _ *bounds) {
		if previous, exists := values[current.hash]; !exists || current.value.CommitTime > previous.CommitTime {
			values[current.hash] = current.value
		}
	}); err != nil {
		f.t.Fatal(err)
	}
}

func TestExportBatchHasTheKeysOfExport(t *testing.T) {
	const logCount, roundCount, longLogID = 600, 6, 7
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := newFixture(t, Options{MergeFanout: 2 + 6*int(seed%2)})
		for round := range roundCount {
			for logID := range uint64(logCount) {
				keyCount := []int{0, 1, 3, 40, 400}[random.IntN(4)+random.IntN(2)*random.IntN(2)]
				f.putKeys(logID, round*1000, round*1000+keyCount)
				f.Put(logID, makeTestKey(-1), Value{CommitTime: int64(round / 2 * 2000), Digest: uint64(round)}) // Ties, and replaced values.
			}
			f.putKeys(longLogID, 10_000+round*2000, 12_000+round*2000)
			f.checkpointAndMerge()
		}
		f.SetHorizon(3, 4000)
		var ranges []KeyRange
		for logID := uint64(0); logID < logCount+10; logID++ {
			if logID <= longLogID || random.IntN(1+int(seed*seed)) == 0 {
				ranges = append(ranges, KeyRange{logID, int64(random.IntN(roundCount * 1000))})
			}
		}
		if seed == 1 {
			random.Shuffle(len(ranges), func(i, j int) { ranges[i], ranges[j] = ranges[j], ranges[i] })
		}
		for len(ranges) > 0 {
			var pages [][]byte
			f.ExportBatch(ranges, func(exported [][]byte, _ error) { pages = exported })
			if f.manual.RunUntilIdle(); len(pages) == 0 {
				t.Fatalf("seed %d: ExportBatch returned no page", seed)
			}
			for index, page := range pages {
				if (page == nil) != (ranges[index].LogID == longLogID) {
					t.Fatalf("seed %d: log %d has a page of %d bytes, expected nil only for log %d", seed, ranges[index].LogID, len(page), longLogID)
				}
				if page != nil {
					f.comparePageWithExport(page, ranges[index])
				}
			}
			ranges = ranges[len(pages):]
		}
	}
}

func (f *fixture) comparePageWithExport(page []byte, r KeyRange) {
	actual, expected := map[Hash]Value{}, map[Hash]Value{}
	f.collectPage(actual, page)
	wholePage, cursor, err := f.exportPage(r.LogID, r.SinceTime, nil, stepBytes)
	if f.collectPage(expected, wholePage); err != nil || cursor != nil || !maps.Equal(actual, expected) {
		f.t.Fatalf("%+v: the batch has %d keys that differ from the %d of Export, whose error is %v", r, len(actual), len(expected), err)
	}
}
