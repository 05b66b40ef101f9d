package keyindex

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// flushSource sorts frozen memtables into the content of a run.
type flushSource struct {
	memtables []*memtable
	logs      [][]memtableLog // Of each memtable, at the start of the flush.
	extension *groupExtension // Or nil.

	// grouped has a number for each entry, by section and then by age: its memtable's index times maxMemtableKeys, plus its own.
	grouped       []uint32
	sectionStarts []uint32 // Index in grouped of each section, and len(grouped).

	entries      []entry  // Of the current section.
	order        []uint32 // Their indexes, by hash and then by age.
	readCount    int      // Of order.
	bucketStarts []uint32 // Scratch space of startSection.
}

func newFlushSource(memtables []*memtable) *flushSource {
	source := &flushSource{memtables: slices.Clone(memtables)}
	for _, table := range memtables {
		source.logs, table.isShared = append(source.logs, table.logs), true
	}
	return source
}

// planSections groups the entries by section. startSection then copies and sorts each group in the CPU's cache.
func (f *flushSource) planSections() ([]section, error) {
	if f.extension != nil {
		f.extension.addKeys(f.memtables)
	}
	sections, sectionIndexes := f.listSections()
	f.sectionStarts = make([]uint32, len(sections)+1)
	entrySections := make([][]int32, len(f.memtables))
	for tableIndex, table := range f.memtables {
		entrySections[tableIndex] = make([]int32, table.entryCount)
		for entryIndex := range uint32(table.entryCount) {
			stored := table.getEntry(entryIndex)
			index := sectionIndexes[tableIndex][stored.logIndex]
			if entrySections[tableIndex][entryIndex] = int32(index); index >= 0 {
				value := stored.getValue()
				sections[index].includeValue(&value)
				sections[index].keyCount++
			}
		}
	}
	for index := range sections {
		f.sectionStarts[index+1] = f.sectionStarts[index] + sections[index].keyCount
	}
	f.grouped = make([]uint32, f.sectionStarts[len(sections)])
	positions := slices.Clone(f.sectionStarts)
	for tableIndex, indexes := range entrySections {
		for entryIndex, index := range indexes {
			if index >= 0 {
				f.grouped[positions[index]] = uint32(tableIndex*maxMemtableKeys + entryIndex)
				positions[index]++
			}
		}
	}
	return sections, nil
}

func (f *flushSource) getEntry(number uint32) *memtableEntry {
	return f.memtables[number/maxMemtableKeys].getEntry(number % maxMemtableKeys)
}

// copySection returns the entries of a section, which are valid until the next call.
func (f *flushSource) copySection(sectionIndex int) []entry {
	grouped := f.grouped[f.sectionStarts[sectionIndex]:f.sectionStarts[sectionIndex+1]]
	f.entries = slices.Grow(f.entries[:0], len(grouped))
	var prefetcher cpucache.Prefetcher
	for numbers := range slices.Chunk(grouped, 4*cpucache.BatchSize) {
		for _, number := range numbers {
			cpucache.AddValue(&prefetcher, f.getEntry(number))
		}
		prefetcher.Run()
		for _, number := range numbers {
			stored := f.getEntry(number)
			f.entries = append(f.entries, entry{stored.hash, stored.getValue()})
		}
	}
	return f.entries
}

func (f *flushSource) getDistribution(sectionIndex int) distribution {
	if f.sectionStarts[sectionIndex+1]-f.sectionStarts[sectionIndex] <= minSkewKeys {
		return nil
	}
	return measureDistribution(f.copySection(sectionIndex))
}

func accumulateCounts(counts []uint32) {
	for index := 1; index < len(counts); index++ {
		counts[index] += counts[index-1]
	}
}

// listSections returns a section for each log, and for each memtableLog its section's index or -1.
func (f *flushSource) listSections() ([]section, [][]int) {
	var logIDs []uint64
	for _, logs := range f.logs {
		logIDs = slices.Grow(logIDs, len(logs))
		for _, log := range logs {
			if !log.dropped {
				logIDs = append(logIDs, log.logID)
			}
		}
	}
	slices.Sort(logIDs)
	logIDs = slices.Compact(logIDs)
	sections := make([]section, len(logIDs))
	for index, logID := range logIDs {
		sections[index] = section{bounds: emptyBounds, logID: logID}
	}
	sectionIndexes := make([][]int, len(f.logs))
	for tableIndex, logs := range f.logs {
		sectionIndexes[tableIndex] = make([]int, 0, len(logs))
		for _, log := range logs {
			index := -1
			if !log.dropped {
				index, _ = slices.BinarySearch(logIDs, log.logID)
				sections[index].prefixes.includeRange(log.prefixes)
			}
			sectionIndexes[tableIndex] = append(sectionIndexes[tableIndex], index)
		}
	}
	return sections, sectionIndexes
}

// startSection sorts by counting. With one bucket for each key, few share a bucket unless they are copied keys.
func (f *flushSource) startSection(index int) error {
	entries := f.copySection(index)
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
	f.order, f.bucketStarts, f.readCount = order, starts, 0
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
