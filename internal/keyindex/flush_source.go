package keyindex

import (
	"cmp"
	"maps"
	"slices"
)

// flushSource sorts frozen memtables into the content of a run.
type flushSource struct {
	memtables []*memtable
	logs      [][]memtableLog // A copy of each memtable's logs, which the loop may still change.

	// order lists the entries by (log, hash, age), each as memtable index * maxMemtableKeys + entry index.
	order         []uint32
	sectionStarts []uint32 // Index in order of each section, and len(order).
	unread        []uint32 // The rest of the current section.
}

func newFlushSource(memtables []*memtable) *flushSource {
	source := &flushSource{memtables: slices.Clone(memtables)}
	for _, table := range memtables {
		source.logs = append(source.logs, slices.Clone(table.logs))
	}
	return source
}

func (f *flushSource) getEntry(reference uint32) *memtableEntry {
	return f.memtables[reference/maxMemtableKeys].getEntry(reference % maxMemtableKeys)
}

func (f *flushSource) planSections() ([]section, error) {
	sections, sectionIndexes := f.listSections()
	visitEntries := func(visit func(reference uint32, stored *memtableEntry, s *section)) {
		for tableIndex, table := range f.memtables {
			for entryIndex := range uint32(table.entryCount) {
				stored := table.getEntry(entryIndex)
				if index := sectionIndexes[tableIndex][stored.logIndex]; index >= 0 {
					visit(uint32(tableIndex)*maxMemtableKeys+entryIndex, stored, &sections[index])
				}
			}
		}
	}
	visitEntries(func(_ uint32, stored *memtableEntry, s *section) {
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
	visitEntries(func(_ uint32, stored *memtableEntry, s *section) {
		bucketPositions[getSlot(s.firstSlot, s.keyCount, stored.hash)+1]++
	})
	for index := range keyCount {
		bucketPositions[index+1] += bucketPositions[index]
	}
	f.order = make([]uint32, keyCount)
	visitEntries(func(reference uint32, stored *memtableEntry, s *section) {
		position := &bucketPositions[getSlot(s.firstSlot, s.keyCount, stored.hash)]
		f.order[*position] = reference
		*position++
	})
	compareEntries := func(a, b uint32) int {
		return cmp.Or(compareHashes(f.getEntry(a).hash, f.getEntry(b).hash), cmp.Compare(a, b))
	}
	var start uint32
	for _, end := range bucketPositions[:keyCount] {
		if end-start > 1 {
			slices.SortFunc(f.order[start:end], compareEntries)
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
				sections[index].includePrefixes(log.minPrefix, log.maxPrefix)
			}
			sectionIndexes[tableIndex] = append(sectionIndexes[tableIndex], index)
		}
	}
	return sections, sectionIndexes
}

func (f *flushSource) startSection(index int) error {
	f.unread = f.order[f.sectionStarts[index]:f.sectionStarts[index+1]]
	return nil
}

func (f *flushSource) readEntry(destination *entry) (bool, error) {
	if len(f.unread) == 0 {
		return false, nil
	}
	winner := f.getEntry(f.unread[0])
	for f.unread = f.unread[1:]; len(f.unread) > 0; f.unread = f.unread[1:] {
		next := f.getEntry(f.unread[0])
		if next.hash != winner.hash {
			break
		}
		if next.commitTime > winner.commitTime {
			winner = next
		}
	}
	*destination = entry{winner.hash, winner.getValue()}
	return true, nil
}
