package groupstate

import (
	"math"
	"slices"
)

// TimeCuts converts a log's stored commit times to the dates that readers see. Stored times order the log's appends
// and keys, so they cannot return from the future. Instead, an interval that turned out to lie in the future is cut
// out: its times all get the date of its start, and later times are ahead of their dates by its length.
//
// The intervals are disjoint and ascend. A TimeCuts is immutable.
type TimeCuts []timeCut

type timeCut struct{ startTime, endTime int64 }

// FindDate returns the date of commitTime. Dates never decrease with commitTime.
func (cuts TimeCuts) FindDate(commitTime int64) int64 {
	date := commitTime
	for _, cut := range cuts {
		date -= min(max(commitTime, cut.startTime), cut.endTime) - cut.startTime
	}
	return date
}

// FindCommitTime returns the lowest stored time whose date is at least date. It saturates.
func (cuts TimeCuts) FindCommitTime(date int64) int64 {
	commitTime := date
	for _, cut := range cuts {
		if commitTime > cut.startTime {
			commitTime += min(cut.endTime-cut.startTime, math.MaxInt64-commitTime)
		}
	}
	return commitTime
}

// add returns the union of cuts and added, which does not end before any of them.
func (cuts TimeCuts) add(added timeCut) TimeCuts {
	for len(cuts) > 0 && cuts[len(cuts)-1].endTime >= added.startTime {
		added.startTime, cuts = min(added.startTime, cuts[len(cuts)-1].startTime), cuts[:len(cuts)-1]
	}
	return append(slices.Clip(cuts), added)
}
