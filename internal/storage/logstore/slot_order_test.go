package logstore

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// makeRandomMemtable returns a sealed table with appends of several pieces, and with slots that no section links to.
func makeRandomMemtable(random *rand.Rand) *table {
	sealed := &table{memtable: newMemtable(), sections: make([]section, 5)}
	for number := range 600 {
		index := random.IntN(len(sealed.sections))
		if number < len(sealed.sections) {
			index = number
		}
		log := &sealed.sections[index]
		if random.IntN(200) == 0 { // The log was trimmed to its end.
			log.start, log.lastSlot = log.end, 0
		}
		previous := log.lastSlot
		log.incarnation, log.lastSlot = uint64(index), sealed.memtable.slotCount+1
		for range 1 + random.IntN(3) {
			sealed.memtable.addSlot(&log.end, wal.Location{Position: uint64(sealed.memtable.slotCount) * 10, Length: 7}, previous)
			log.end.Byte += 7
		}
		log.end.Offset += 1 + random.Uint64N(2)
	}
	return sealed
}

func listEntries(t *testing.T, source *table, incarnation, startOffset uint64) (listed []entry) {
	entries := cursor{incarnation: incarnation, tables: []*table{source}}
	found, err := entries.seekOffset(startOffset)
	for ; found && err == nil; found, err = entries.advance() {
		listed = append(listed, entry{entries.entry.start, entries.entry.end, slices.Clone(entries.entry.pieces)})
	}
	if err != nil {
		t.Fatalf("read incarnation %d from offset %d: %v", incarnation, startOffset, err)
	}
	return listed
}

func TestSlotOrderGivesTheEntriesOfTheLinks(t *testing.T) {
	for seed := range uint64(4) {
		linked, ordered := makeRandomMemtable(rand.New(rand.NewPCG(seed, 0))), makeRandomMemtable(rand.New(rand.NewPCG(seed, 0)))
		orderSlots([]*table{ordered})
		for _, log := range linked.sections {
			for offset := range log.end.Offset + 1 {
				actual, expected := listEntries(t, ordered, log.incarnation, offset), listEntries(t, linked, log.incarnation, offset)
				if !reflect.DeepEqual(actual, expected) || (len(actual) == 0) != (offset == log.end.Offset) {
					t.Fatalf("seed %d: entries of incarnation %d from offset %d = %v, expected %v", seed, log.incarnation, offset, actual, expected)
				}
			}
		}
	}
}
