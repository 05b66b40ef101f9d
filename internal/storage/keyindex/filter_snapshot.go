package keyindex

import (
	"slices"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// minSummaryLookups is the number of lookups, since the runs last changed, from which a log is worth a runSummary.
const minSummaryLookups = 4

// FilterSnapshot checks the filters of one log's runs off the loop, which is most of the work of looking up a new key.
// It is safe for concurrent use.
type FilterSnapshot struct {
	summary atomic.Pointer[runSummary] // Nil unless it describes the current runs.
}

// runSummary is an immutable copy of what a lookup needs from a log's sections.
type runSummary struct {
	// omitted is the newest of the log's first sections whose runs have no filters in memory, or nil. They are most
	// of the history of time-ordered keys, and the summary says nothing about a key that they can hold.
	omitted *probe
	// greatestPrefix is that of all sections. A time-ordered key is above it.
	greatestPrefix Prefix
	groupFilters   []bloomFilter // They stand for the sections that probes lacks.
	probes         []probe
	sections       []sectionSummary // For each probe.
}

type sectionSummary struct {
	filters []filter // Of the partitions that the section spans. Nil if its run has none in memory.
	spans   []hashSpan
}

// GetFilterSnapshot returns the FilterSnapshot of a log. It has no effect after the log has been dropped.
func (x *Index) GetFilterSnapshot(logID uint64) *FilterSnapshot {
	return &x.getLog(logID).filterSnapshot
}

// MaxMarkedKeyCount is the most keys of one MarkAbsentKeys.
const MaxMarkedKeyCount = 16

// MarkAbsentKeys records in each key that no run holds it, if that is certain from the element of snapshots with its
// index, which may be nil. Get then skips the runs, unless they have changed meanwhile. No result of Get depends on this call.
// It works in passes, so that the cache misses of different keys overlap.
func MarkAbsentKeys(snapshots []*FilterSnapshot, keys []*Key) {
	var summaries [MaxMarkedKeyCount]*runSummary
	for index, snapshot := range snapshots {
		if snapshot != nil {
			summaries[index] = snapshot.summary.Load()
			cpucache.PrefetchValue(summaries[index])
		}
	}
	for index, key := range keys {
		switch summary := summaries[index]; {
		case summary == nil:
		case summary.omitted != nil && !summary.omitted.greatestPrefix.isBelow(key.Prefix):
			summaries[index] = nil
		case summary.greatestPrefix.isBelow(key.Prefix):
			key.absentFrom, summaries[index] = summary, nil
		default:
			cpucache.PrefetchSlice(summary.groupFilters)
			cpucache.PrefetchSlice(summary.probes)
			cpucache.PrefetchSlice(summary.sections)
		}
	}
	for doneCount := 0; doneCount < len(keys); {
		doneCount += markFirstKeys(summaries[doneCount:], keys[doneCount:])
	}
}

// markFirstKeys checks the filters for as many keys as the CPU cache holds the rows of, and returns their number.
func markFirstKeys(summaries []*runSummary, keys []*Key) (keyCount int) {
	var buffer [64]selectedProbe
	var starts [MaxMarkedKeyCount + 1]int // Of each key's part of selected.
	selected := buffer[:0]
	for ; keyCount < len(keys); keyCount++ {
		if summary := summaries[keyCount]; summary != nil {
			if keyCount > 0 && len(selected)+len(summary.probes) > len(buffer) {
				break
			}
			selected = summary.selectProbes(selected, keys[keyCount])
			for _, f := range summary.groupFilters {
				cpucache.PrefetchValue(f.getWord(keys[keyCount].Hash))
			}
		}
		starts[keyCount+1] = len(selected)
	}
	prefetchFilters(selected)
	for index, key := range keys[:keyCount] {
		summary, isInGroup := summaries[index], func(f bloomFilter) bool { return f.mayContain(key.Hash) }
		if summary != nil && !slices.ContainsFunc(summary.groupFilters, isInGroup) &&
			len(keepMatches(selected[starts[index]:starts[index+1]], key.Hash)) == 0 {
			key.absentFrom = summary
		}
	}
	return keyCount
}

func (s *runSummary) selectProbes(selected []selectedProbe, key *Key) []selectedProbe {
	return selectProbes(selected, s.probes, key, func(probeIndex int) (*filter, uint32) {
		p, section := &s.probes[probeIndex], &s.sections[probeIndex]
		slot := getSpanSlot(section.spans, p.firstSlot, p.slotCount, key.Hash)
		if section.filters == nil {
			return &absentFilter, slot
		}
		return &section.filters[slot/partitionSlots-p.firstSlot/partitionSlots], slot
	})
}

// countRunSearch publishes the log's summary once its runs have been searched often enough.
func (x *Index) countRunSearch(log *logState) {
	if log.withdrawalNumber != x.withdrawalCount {
		log.withdrawalNumber, log.runSearchCount = x.withdrawalCount, 0
	}
	if log.runSearchCount++; log.runSearchCount != minSummaryLookups {
		return
	}
	x.summarizedLogs = append(x.summarizedLogs, log)
	omittedCount := 0
	for omittedCount < len(log.probes) && x.runs[log.probes[omittedCount].runIndex].filters == nil {
		omittedCount++
	}
	summary := &runSummary{}
	if omittedCount > 0 {
		summary.omitted = new(log.probes[omittedCount-1])
	}
	var lastGroup *runGroup
	for _, p := range log.probes[omittedCount:] {
		if group := x.runs[p.runIndex].group; group == nil {
			summary.probes = append(summary.probes, p)
		} else if group != lastGroup {
			summary.groupFilters, lastGroup = append(summary.groupFilters, group.filter), group
		}
		summary.greatestPrefix = p.greatestPrefix
	}
	summary.sections = make([]sectionSummary, len(summary.probes))
	filters := make([]filter, 0, len(summary.probes))
	for index, p := range summary.probes {
		r, start := x.runs[p.runIndex], len(filters)
		if summary.sections[index].spans = r.spans[p.sectionIndex]; r.filters != nil {
			filters = append(filters, r.filters[p.firstSlot/partitionSlots:(p.firstSlot+p.slotCount-1)/partitionSlots+1]...)
			summary.sections[index].filters = filters[start:]
		}
	}
	log.filterSnapshot.summary.Store(summary)
}

// withdrawSummaries follows each change of the runs, and each release of a filter's memory.
func (x *Index) withdrawSummaries() {
	for _, log := range x.summarizedLogs {
		log.filterSnapshot.summary.Store(nil)
	}
	clear(x.summarizedLogs)
	x.summarizedLogs = x.summarizedLogs[:0]
	x.withdrawalCount++
}
