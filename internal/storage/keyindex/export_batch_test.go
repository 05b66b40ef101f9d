package keyindex

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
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
	t.Parallel()
	const logCount, roundCount, longLogID = 600, 6, 7
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := newFixture(t, Options{MergeFanout: 2 + 6*int(seed%2)})
		for round := range roundCount {
			for logID := range uint64(logCount) {
				keyCount := []int{0, 1, 3, 40, 400}[random.IntN(4)+random.IntN(2)*random.IntN(2)]
				f.putKeys(logID, round*1000, round*1000+keyCount)
				f.Put(logID, makeTestKey(-1), Value{CommitTime: int64(round / 2 * 2000), Digest: uint64(round)}) // Ties, and replaced values.
				if logID%3 == 0 {
					f.putKeys(logID|streamsBit, round*1000, round*1000+keyCount/2)
				}
			}
			f.putKeys(longLogID, 10_000+round*2000, 12_000+round*2000)
			f.checkpointAndMerge()
		}
		f.SetHorizon(3, 4000)
		f.SetStreamHorizon(6, 4000)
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
			var pages []RangePages
			f.ExportBatch(ranges, false, func(exported []RangePages, _ error) { pages = exported })
			if f.manual.RunUntilIdle(); len(pages) == 0 {
				t.Fatalf("seed %d: ExportBatch returned no page", seed)
			}
			for index, page := range pages {
				if (page.Keys == nil) != (ranges[index].LogID == longLogID) {
					t.Fatalf("seed %d: log %d has a page of %d bytes, expected nil only for log %d", seed, ranges[index].LogID, len(page.Keys), longLogID)
				}
				if page.Keys != nil {
					f.comparePageWithExport(page, ranges[index])
				}
			}
			ranges = ranges[len(pages):]
		}
	}
}

func (f *fixture) comparePageWithExport(pages RangePages, r KeyRange) {
	var cursor []byte
	for index, page := range [][]byte{pages.Keys, pages.Streams} {
		actual, expected := map[Hash]Value{}, map[Hash]Value{}
		if page != nil {
			f.collectPage(actual, page)
		}
		var err error
		if index == 0 || cursor != nil {
			var wholePage []byte
			wholePage, cursor, err = f.exportPage(r.LogID, r.SinceTime, cursor, stepBytes)
			f.collectPage(expected, wholePage)
		}
		if err != nil || !maps.Equal(actual, expected) || page != nil && IsStreamsPage(page) != (index == 1) {
			f.t.Fatalf("%+v: page %d has %d entries that differ from the %d of Export, whose error is %v", r, index, len(actual), len(expected), err)
		}
	}
	if cursor != nil {
		f.t.Fatalf("%+v: Export has a further page", r)
	}
}

// delayingLoop starts each job after jobDelay.
type delayingLoop struct {
	*eventloop.Manual
	jobDelay time.Duration
}

func (l delayingLoop) Go(work, done func()) { l.After(l.jobDelay, func() { l.Manual.Go(work, done) }) }

func TestExportBatchReadsSeveralRunsAtATime(t *testing.T) {
	const runCount, jobDelay = 16, 100 * time.Millisecond
	f := newFixture(t, Options{MergeFanout: 2 * runCount})
	for index := range runCount {
		f.putKeys(1, 10*index, 10*index+10)
		if err := f.runCheckpoint(); err != nil {
			t.Fatal(err)
		}
	}
	if len(f.runs) != runCount {
		t.Fatalf("run count = %d, expected %d", len(f.runs), runCount)
	}
	f.ioScheduler = ioscheduler.New(delayingLoop{f.manual, jobDelay})
	values := map[Hash]Value{}
	f.ExportBatch([]KeyRange{{LogID: 1}}, false, func(pages []RangePages, _ error) { f.collectPage(values, pages[0].Keys) })
	if f.manual.Advance(runCount / 4 * jobDelay); len(values) != 10*runCount {
		t.Fatalf("key count after %d job delays = %d, expected %d", runCount/4, len(values), 10*runCount)
	}
}
