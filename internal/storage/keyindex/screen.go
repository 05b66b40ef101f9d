package keyindex

import (
	"slices"
	"sync/atomic"
)

// minScreenedLookups is the number of lookups, since the runs last changed, from which a log is worth a runSummary.
const minScreenedLookups = 4

// Screen checks the filters of one log's runs off the loop, which is most of the work of looking up a new key.
// It is safe for concurrent use.
type Screen struct {
	summary atomic.Pointer[runSummary] // Nil unless it describes the current runs.
}

// runSummary is an immutable copy of what a lookup needs from a log's sections.
type runSummary struct {
	probes  []probe
	filters [][]filter // For each probe, those of the partitions that its section spans.
}

// GetScreen returns the Screen of a log. It has no effect after the log has been dropped.
func (x *Index) GetScreen(logID uint64) *Screen { return &x.getLog(logID).screen }

// MarkIfAbsent records in key that no run holds it, if that is certain. Get then skips the runs, unless they
// have changed meanwhile. No result of Get depends on this call.
func (s *Screen) MarkIfAbsent(key *Key) {
	summary := s.summary.Load()
	if summary == nil {
		return
	}
	var buffer [16]selectedProbe
	selected := selectProbes(buffer[:0], summary.probes, key, func(probeIndex int, slot uint32) *filter {
		return &summary.filters[probeIndex][slot/partitionSlots-summary.probes[probeIndex].firstSlot/partitionSlots]
	})
	if len(keepMatches(selected, key.Hash)) == 0 {
		key.absentFrom = summary
	}
}

// countRunSearch publishes the log's summary once its runs have been searched often enough.
func (x *Index) countRunSearch(log *logState) {
	if log.runSearchCount++; log.runSearchCount == 1 {
		x.searchedLogs = append(x.searchedLogs, log)
	}
	if log.runSearchCount != minScreenedLookups {
		return
	}
	summary := &runSummary{probes: slices.Clone(log.probes), filters: make([][]filter, len(log.probes))}
	filters := make([]filter, 0, len(log.probes))
	for index, p := range log.probes {
		start := len(filters)
		for partition := p.firstSlot / partitionSlots; partition <= (p.firstSlot+p.slotCount-1)/partitionSlots; partition++ {
			filters = append(filters, *x.runs[p.runIndex].getFilter(partition * partitionSlots))
		}
		summary.filters[index] = filters[start:]
	}
	log.screen.summary.Store(summary)
}

// withdrawSummaries follows each change of the runs, and each release of a filter's memory.
func (x *Index) withdrawSummaries() {
	for _, log := range x.searchedLogs {
		log.runSearchCount = 0
		log.screen.summary.Store(nil)
	}
	clear(x.searchedLogs)
	x.searchedLogs = x.searchedLogs[:0]
}
