package logstore

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// slotOrder lists the appends of a sealed memtable by section. Following the links of one log misses the CPU cache at
// each slot, and the misses do not overlap. With this list, a cursor prefetches the slots. See journal/cpu-per-append.md.
type slotOrder struct {
	numbers []uint32 // The first slot of each append, by section and then newest first.
	starts  []uint32 // The index in numbers of each section, and len(numbers).
}

// orderSlots prepares the memtables among tables for a job that reads all of their entries. It runs in that job.
func orderSlots(tables []*table) {
	for _, t := range tables {
		if t.memtable != nil && t.memtable.order.Load() == nil {
			t.memtable.order.Store(newSlotOrder(t.memtable, t.getSections()))
		}
	}
}

// newSlotOrder reads the slots sequentially.
func newSlotOrder(m *memtable, sections []section) *slotOrder {
	owners := make([]uint32, m.slotCount+1) // By slot number: 1 plus the index of the section that links to the slot, or 0.
	for index := range sections {
		owners[sections[index].lastSlot] = uint32(index) + 1
	}
	starts := make([]uint32, len(sections)+1)
	for number := m.slotCount; number > 0; number-- {
		if owner := owners[number]; owner != 0 {
			owners[m.getSlot(number).previous] = owner
			starts[owner]++
		}
	}
	for index := range sections {
		starts[index+1] += starts[index]
	}
	numbers, nextIndexes := make([]uint32, starts[len(sections)]), slices.Clone(starts)
	for number := m.slotCount; number > 0; number-- {
		if owner := owners[number]; owner != 0 {
			numbers[nextIndexes[owner-1]] = number
			nextIndexes[owner-1]++
		}
	}
	return &slotOrder{numbers, starts}
}

// getNumbers returns the read-only part of numbers that belongs to a section.
func (o *slotOrder) getNumbers(sectionIndex int) []uint32 {
	return o.numbers[o.starts[sectionIndex]:o.starts[sectionIndex+1]]
}

// prefetchLastSlots prefetches the slots that the last cpucache.BatchSize of numbers name.
func (m *memtable) prefetchLastSlots(numbers []uint32) {
	for _, number := range numbers[max(len(numbers)-cpucache.BatchSize, 0):] {
		cpucache.PrefetchValue(m.getSlot(number))
	}
}
