package keyindex

import "testing"

// countFilterMatches returns how many runs 10,000 new keys of a log would read in all.
func (f *fixture) countFilterMatches(logID uint64) (matchCount int) {
	for number := 1 << 30; number < 1<<30+10_000; number++ {
		key := markKey(f, logID, number)
		f.Get(logID, key)
		matchCount += len(f.matchedProbes)
	}
	return matchCount
}

func TestFiltersOfCopiedKeysRejectNewKeys(t *testing.T) {
	t.Parallel()
	const keyCount, pageBytes, maxMatchCount = 200_000, 64 << 10, 100
	for _, fanout := range []int{2, 3, 64} {
		source, target := newFixture(t, Options{}), newFixture(t, Options{MergeFanout: fanout})
		source.putKeys(1, 0, keyCount)
		source.checkpointAndMerge()
		liveCount := 0
		for cursor, pageCount := []byte(nil), 0; pageCount == 0 || cursor != nil; pageCount++ {
			page, nextCursor, err := source.exportPage(1, 0, cursor, pageBytes)
			if cursor = nextCursor; err != nil || target.Import(1, page) != nil {
				t.Fatalf("page %d: error = %v, or it is invalid", pageCount, err)
			}
			if pageCount%9 == 8 || cursor == nil {
				if pageCount > 40 { // The later sections also have keys from the whole range of hashes.
					target.putKeys(1, keyCount+liveCount, keyCount+liveCount+5000)
					liveCount += 5000
				}
				target.checkpointAndMerge()
			}
		}
		for range 2 {
			if actual := target.countFilterMatches(1); actual > maxMatchCount {
				t.Fatalf("fanout %d: 10,000 new keys match %d filters of %d runs, expected at most %d", fanout, actual, len(target.runs), maxMatchCount)
			}
			for number := 0; number < keyCount+liveCount; number += 7 {
				if markKey(target, 1, number).absentFrom != nil {
					t.Fatalf("fanout %d: stored key %d is marked as absent", fanout, number)
				}
				target.checkKeys(1, number, number+1, true)
			}
			target.crashAndReopen()
			target.checkpointAndMerge()
		}
	}
}
