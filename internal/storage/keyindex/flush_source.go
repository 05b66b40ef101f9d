package keyindex

import (
	"maps"
	"slices"
)

// flushSource sorts frozen memtables into the content of a run.
type flushSource struct {
	memtables []*memtable
	logs      [][]memtableLog // A copy of each memtable's logs, which the loop may still change.

	grouped       []entry  // By section, and then by age.
	sectionStarts []uint32 // Index in grouped of each section, and len(grouped).

	entries      []entry  // Of the current section.
	order        []uint32 // Their indexes, by hash and then by age.
	readCount    int      // Of order.
	bucketStarts []uint32 // Scratch space of startSection.
}

func newFlushSource(memtables []*memtable) *flushSource {
	source := &flushSource{memtables: slices.Clone(memtables)}
	for _, table := range memtables {
		source.logs = append(source.logs, slices.Clone(table.logs))
	}
	return source
}

// planSections groups the entries by section. startSection then sorts each group while it is in the CPU's cache.
func (f *flushSource) planSections() ([]section, error) {
	sections, sectionIndexes := f.listSections()
	visitEntries := func(visit func(stored *memtableEntry, sectionIndex int)) {
		for tableIndex, table := range f.memtables {
			for entryIndex := range uint32(table.entryCount) {
				stored := table.getEntry(entryIndex)
				if index := sectionIndexes[tableIndex][stored.logIndex]; index >= 0 {
					visit(stored, index)
				}
			}
		}
	}
	f.sectionStarts = make([]uint32, len(sections)+1)
	visitEntries(func(_ *memtableEntry, sectionIndex int) { f.sectionStarts[sectionIndex+1]++ })
	accumulateCounts(f.sectionStarts)
	f.grouped = make([]entry, f.sectionStarts[len(sections)])
	positions := slices.Clone(f.sectionStarts)
	visitEntries(func(stored *memtableEntry, sectionIndex int) {
		f.grouped[positions[sectionIndex]] = entry{stored.hash, stored.getValue()}
		positions[sectionIndex]++
	})
	for index := range sections {
		sections[index].keyCount = f.sectionStarts[index+1] - f.sectionStarts[index]
		for position := f.sectionStarts[index]; position < f.sectionStarts[index+1]; position++ {
			sections[index].includeValue(&f.grouped[position].value)
		}
	}
	return sections, nil
}

func (f *flushSource) getDistribution(sectionIndex int) distribution {
	return measureDistribution(f.grouped[f.sectionStarts[sectionIndex]:f.sectionStarts[sectionIndex+1]])
}

func accumulateCounts(counts []uint32) {
	for index := 1; index < len(counts); index++ {
		counts[index] += counts[index-1]
	}
}

// listSections returns a section for each log, and for each memtableLog its section's index or -1.
func (f *flushSource) listSections() ([]section, [][]int) {
	indexByLog := map[uint64]int{}
	for _, logs := range f.logs {
		for _, log := range logs {
			if !log.dropped {
				indexByLog[log.logID] = 0
			}
		}
	}
	sections := make([]section, len(indexByLog))
	for index, logID := range slices.Sorted(maps.Keys(indexByLog)) {
		sections[index], indexByLog[logID] = section{bounds: emptyBounds, logID: logID}, index
	}
	sectionIndexes := make([][]int, len(f.logs))
	for tableIndex, logs := range f.logs {
		for _, log := range logs {
			index := -1
			if !log.dropped {
				index = indexByLog[log.logID]
				sections[index].prefixes.includeRange(log.prefixes)
			}
			sectionIndexes[tableIndex] = append(sectionIndexes[tableIndex], index)
		}
	}
	return sections, sectionIndexes
}

// startSection sorts by counting. With one bucket for each key, few share a bucket unless they are copied keys.
func (f *flushSource) startSection(index int) error {
	entries := f.grouped[f.sectionStarts[index]:f.sectionStarts[index+1]]
	count := len(entries)
	order, starts := slices.Grow(f.order[:0], count)[:count], slices.Grow(f.bucketStarts[:0], count+1)[:count+1]
	clear(starts)
	for index := range entries {
		starts[getSlot(1, uint32(count), entries[index].hash)]++
	}
	accumulateCounts(starts)
	for index := range entries {
		position := &starts[getSlot(0, uint32(count), entries[index].hash)]
		order[*position] = uint32(index)
		*position++
	}
	bucketStart := uint32(0)
	for _, bucketEnd := range starts[:count] {
		if bucketEnd-bucketStart > 1 {
			slices.SortStableFunc(order[bucketStart:bucketEnd], func(a, b uint32) int { return compareHashes(entries[a].hash, entries[b].hash) })
		}
		bucketStart = bucketEnd
	}
	f.entries, f.order, f.bucketStarts, f.readCount = entries, order, starts, 0
	return nil
}

func (f *flushSource) readEntry(destination *entry) (bool, error) {
	if f.readCount == len(f.order) {
		return false, nil
	}
	*destination = f.entries[f.order[f.readCount]]
	for f.readCount++; f.readCount < len(f.order) && f.entries[f.order[f.readCount]].hash == destination.hash; f.readCount++ {
		if later := &f.entries[f.order[f.readCount]].value; later.CommitTime > destination.value.CommitTime {
			destination.value = *later
		}
	}
	return true, nil
}
