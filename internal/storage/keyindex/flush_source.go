package keyindex

import (
	"maps"
	"slices"
)

// flushSource sorts frozen memtables into the content of a run.
type flushSource struct {
	memtables []*memtable
	logs      [][]memtableLog // A copy of each memtable's logs, which the loop may still change.

	sorted        []entry  // By (log, hash, age).
	sectionStarts []uint32 // Index in sorted of each section, and len(sorted).
	unread        []entry  // The rest of the current section.
}

func newFlushSource(memtables []*memtable) *flushSource {
	source := &flushSource{memtables: slices.Clone(memtables)}
	for _, table := range memtables {
		source.logs = append(source.logs, slices.Clone(table.logs))
	}
	return source
}

func (f *flushSource) planSections() ([]section, error) {
	sections, sectionIndexes := f.listSections()
	visitEntries := func(visit func(stored *memtableEntry, s *section)) {
		for tableIndex, table := range f.memtables {
			for entryIndex := range uint32(table.entryCount) {
				stored := table.getEntry(entryIndex)
				if index := sectionIndexes[tableIndex][stored.logIndex]; index >= 0 {
					visit(stored, &sections[index])
				}
			}
		}
	}
	visitEntries(func(stored *memtableEntry, s *section) {
		value := stored.getValue()
		s.includeValue(&value)
		s.keyCount++
	})
	var keyCount uint32
	for index := range sections {
		f.sectionStarts = append(f.sectionStarts, keyCount)
		sections[index].firstSlot = keyCount
		keyCount += sections[index].keyCount
	}
	f.sectionStarts = append(f.sectionStarts, keyCount)

	// Hashes are uniform, so a counting sort into one bucket per key leaves few entries in any bucket.
	bucketPositions := make([]uint32, keyCount+1)
	visitEntries(func(stored *memtableEntry, s *section) {
		bucketPositions[getSlot(s.firstSlot, s.keyCount, stored.hash)+1]++
	})
	for index := range keyCount {
		bucketPositions[index+1] += bucketPositions[index]
	}
	f.sorted = make([]entry, keyCount)
	visitEntries(func(stored *memtableEntry, s *section) {
		position := &bucketPositions[getSlot(s.firstSlot, s.keyCount, stored.hash)]
		f.sorted[*position] = entry{stored.hash, stored.getValue()}
		*position++
	})
	var start uint32
	for _, end := range bucketPositions[:keyCount] {
		if end-start > 1 {
			slices.SortStableFunc(f.sorted[start:end], func(a, b entry) int { return compareHashes(a.hash, b.hash) })
		}
		start = end
	}
	return sections, nil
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

func (f *flushSource) startSection(index int) error {
	f.unread = f.sorted[f.sectionStarts[index]:f.sectionStarts[index+1]]
	return nil
}

func (f *flushSource) readEntry(destination *entry) (bool, error) {
	if len(f.unread) == 0 {
		return false, nil
	}
	*destination = f.unread[0]
	for f.unread = f.unread[1:]; len(f.unread) > 0 && f.unread[0].hash == destination.hash; f.unread = f.unread[1:] {
		if f.unread[0].value.CommitTime > destination.value.CommitTime {
			destination.value = f.unread[0].value
		}
	}
	return true, nil
}
