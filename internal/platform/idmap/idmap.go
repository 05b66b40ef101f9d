// Package idmap maps IDs to pointers with one memory access for most lookups. A built-in map that is not in the
// CPU cache takes three or four dependent ones. See journal/engine.md.
package idmap

import "math/bits"

type slot[Value any] struct {
	id    uint64
	value *Value // Nil if the slot is free.
}

// Map is a hash table with linear probing, for IDs that no client can choose. The zero value is empty.
type Map[Value any] struct {
	slots []slot[Value] // Its length is a power of two, and at most half are used.
	count int
}

func (m *Map[Value]) getHomeIndex(id uint64) int {
	const goldenRatio = 0x9e3779b97f4a7c15 // Spreads any arithmetic sequence evenly.
	index, _ := bits.Mul64(id*goldenRatio, uint64(len(m.slots)))
	return int(index)
}

// findIndex returns the slot of id, or the free slot where it belongs.
func (m *Map[Value]) findIndex(id uint64) int {
	index := m.getHomeIndex(id)
	for m.slots[index].value != nil && m.slots[index].id != id {
		index = (index + 1) & (len(m.slots) - 1)
	}
	return index
}

// Get returns the value of id, or nil.
func (m *Map[Value]) Get(id uint64) *Value {
	if m.count == 0 {
		return nil
	}
	return m.slots[m.findIndex(id)].value
}

// GetHomeSlot returns the address of the slot that Get reads first, or nil, for a prefetch.
func (m *Map[Value]) GetHomeSlot(id uint64) *uint64 {
	if m.count == 0 {
		return nil
	}
	return &m.slots[m.getHomeIndex(id)].id
}

// Set sets the value of id, which must not be nil.
func (m *Map[Value]) Set(id uint64, value *Value) {
	if 2*m.count >= len(m.slots) {
		previous := m.slots
		m.slots = make([]slot[Value], max(2*len(previous), 4))
		for _, moved := range previous {
			if moved.value != nil {
				m.slots[m.findIndex(moved.id)] = moved
			}
		}
	}
	target := &m.slots[m.findIndex(id)]
	if target.value == nil {
		m.count++
	}
	*target = slot[Value]{id, value}
}

// Delete removes id, if it is present.
func (m *Map[Value]) Delete(id uint64) {
	if m.Get(id) == nil {
		return
	}
	m.count--
	// The rest of the cluster is inserted again, so that the free slot hides none of it.
	for index := m.findIndex(id); m.slots[index].value != nil; index = (index + 1) & (len(m.slots) - 1) {
		moved := m.slots[index]
		m.slots[index] = slot[Value]{}
		if moved.id != id {
			m.slots[m.findIndex(moved.id)] = moved
		}
	}
}

// GetCount returns the number of IDs.
func (m *Map[Value]) GetCount() int { return m.count }

// IterateValues is an iter.Seq of all values.
func (m *Map[Value]) IterateValues(yield func(*Value) bool) {
	for _, used := range m.slots {
		if used.value != nil && !yield(used.value) {
			return
		}
	}
}

// Clear removes all IDs.
func (m *Map[Value]) Clear() {
	clear(m.slots)
	m.count = 0
}
