// Package snapshotlist keeps mutable items in the order of their IDs, and takes snapshots of them without a pause.
//
// A snapshot copies nothing at first. Each page of items is copied by whoever needs it first: the owner of the list,
// before it changes one of them, or a reader of the snapshot. So an event loop can hand the state of any number of
// logs to a job. See journal/many-tenants.md.
package snapshotlist

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// maxPageItemCount bounds the time of one copy to a few microseconds.
const maxPageItemCount = 64

// List holds items, of which a Snapshot has a Value each. Only one goroutine at a time may use it.
type List[Item, Value any] struct {
	copyItem func(*Item) Value
	pages    []*page[Item, Value]
	firstIDs []uint64 // For each page, a lower bound of its IDs that exceeds those of the earlier pages.
	count    int
	// pendingCount is the number of pages that a snapshot has and nobody has copied.
	pendingCount atomic.Int64
}

type page[Item, Value any] struct {
	ids     []uint64
	items   []*Item
	pending atomic.Pointer[pageCopy[Item, Value]] // While it is set, nothing may change the page or its items.
}

type pageCopy[Item, Value any] struct {
	once   sync.Once
	source *page[Item, Value]
	ids    []uint64
	values []Value
}

// New returns an empty list. copyItem can run on any goroutine, so it may read only what PrepareChange protects.
func New[Item, Value any](copyItem func(*Item) Value) *List[Item, Value] {
	return &List[Item, Value]{copyItem: copyItem}
}

// findPage returns the index of the page where id belongs. firstIDs must not be empty.
func findPage(firstIDs []uint64, id uint64) int {
	index, isFirst := slices.BinarySearch(firstIDs, id)
	if isFirst {
		return index
	}
	return max(index-1, 0)
}

func (l *List[Item, Value]) fillCopy(c *pageCopy[Item, Value]) {
	c.once.Do(func() {
		source := c.source
		for _, item := range source.items {
			cpucache.PrefetchValue(item)
		}
		c.source, c.ids, c.values = nil, slices.Clone(source.ids), make([]Value, len(source.items))
		for index, item := range source.items {
			c.values[index] = l.copyItem(item)
		}
		source.pending.Store(nil)
		l.pendingCount.Add(-1)
	})
}

// PrepareChange must precede each change of what copyItem reads of the item with id, unless it has been called
// since the last TakeSnapshot.
func (l *List[Item, Value]) PrepareChange(id uint64) {
	if l.pendingCount.Load() != 0 {
		l.preparePage(id)
	}
}

// PrepareAllChanges is PrepareChange for every item.
func (l *List[Item, Value]) PrepareAllChanges() {
	for _, id := range l.firstIDs {
		l.PrepareChange(id)
	}
}

func (l *List[Item, Value]) preparePage(id uint64) (pageIndex int) {
	if len(l.pages) == 0 {
		return 0
	}
	pageIndex = findPage(l.firstIDs, id)
	if pending := l.pages[pageIndex].pending.Load(); pending != nil {
		l.fillCopy(pending)
	}
	return pageIndex
}

// Set adds item, or replaces the one with id. It includes PrepareChange.
func (l *List[Item, Value]) Set(id uint64, item *Item) {
	pageIndex := l.preparePage(id)
	if len(l.pages) == 0 {
		l.insertPage(0, id, new(page[Item, Value]))
	}
	p := l.pages[pageIndex]
	index, exists := slices.BinarySearch(p.ids, id)
	if exists {
		p.items[index] = item
		return
	}
	p.ids, p.items, l.firstIDs[pageIndex] = slices.Insert(p.ids, index, id), slices.Insert(p.items, index, item), min(l.firstIDs[pageIndex], id)
	if l.count++; len(p.ids) <= maxPageItemCount {
		return
	}
	if index < maxPageItemCount { // Otherwise the IDs probably ascend, and the page stays full.
		index = maxPageItemCount / 2
	}
	l.insertPage(pageIndex+1, p.ids[index], &page[Item, Value]{ids: slices.Clone(p.ids[index:]), items: slices.Clone(p.items[index:])})
	p.ids, p.items = slices.Clone(p.ids[:index]), slices.Clone(p.items[:index])
}

func (l *List[Item, Value]) insertPage(index int, firstID uint64, p *page[Item, Value]) {
	l.pages, l.firstIDs = slices.Insert(l.pages, index, p), slices.Insert(l.firstIDs, index, firstID)
}

// Delete removes the item with id, if there is one. It includes PrepareChange.
func (l *List[Item, Value]) Delete(id uint64) {
	if len(l.pages) == 0 {
		return
	}
	pageIndex := l.preparePage(id)
	p := l.pages[pageIndex]
	if index, exists := slices.BinarySearch(p.ids, id); exists {
		p.ids, p.items = slices.Delete(p.ids, index, index+1), slices.Delete(p.items, index, index+1)
		if l.count--; len(p.ids) == 0 {
			l.pages, l.firstIDs = slices.Delete(l.pages, pageIndex, pageIndex+1), slices.Delete(l.firstIDs, pageIndex, pageIndex+1)
		}
	}
}

// GetCount returns the number of items.
func (l *List[Item, Value]) GetCount() int { return l.count }

// ListIDs returns the IDs in order.
func (l *List[Item, Value]) ListIDs() []uint64 {
	ids := make([]uint64, 0, l.count)
	for _, p := range l.pages {
		ids = append(ids, p.ids...)
	}
	return ids
}

// IterateFrom returns the items whose ID is at least firstID, in order. The list must not change meanwhile.
func (l *List[Item, Value]) IterateFrom(firstID uint64) iter.Seq2[uint64, *Item] {
	return func(yield func(uint64, *Item) bool) {
		for _, p := range l.pages[findPage(l.firstIDs, firstID):] {
			for index, _ := slices.BinarySearch(p.ids, firstID); index < len(p.ids); index++ {
				if !yield(p.ids[index], p.items[index]) {
					return
				}
			}
		}
	}
}

// Snapshot has the values of a List at one time. It is safe for concurrent use, and the zero value is empty.
// Its values are read-only.
type Snapshot[Item, Value any] struct {
	list     *List[Item, Value]
	pages    []*pageCopy[Item, Value]
	firstIDs []uint64
	count    int
}

// TakeSnapshot costs about a nanosecond for each item. Until all of the result has been read or changed,
// PrepareChange needs a search.
func (l *List[Item, Value]) TakeSnapshot() Snapshot[Item, Value] {
	s := Snapshot[Item, Value]{l, make([]*pageCopy[Item, Value], len(l.pages)), slices.Clone(l.firstIDs), l.count}
	for index, p := range l.pages {
		if s.pages[index] = p.pending.Load(); s.pages[index] == nil {
			s.pages[index] = &pageCopy[Item, Value]{source: p}
			l.pendingCount.Add(1)
			p.pending.Store(s.pages[index])
		}
	}
	return s
}

// GetCount returns the number of values.
func (s Snapshot[Item, Value]) GetCount() int { return s.count }

// Find returns the value with id, or nil.
func (s Snapshot[Item, Value]) Find(id uint64) *Value {
	if len(s.pages) == 0 {
		return nil
	}
	c := s.pages[findPage(s.firstIDs, id)]
	s.list.fillCopy(c)
	if index, exists := slices.BinarySearch(c.ids, id); exists {
		return &c.values[index]
	}
	return nil
}

// IterateValues is an iter.Seq2 of the IDs and values, in order.
func (s Snapshot[Item, Value]) IterateValues(yield func(uint64, *Value) bool) {
	for _, c := range s.pages {
		s.list.fillCopy(c)
		for index, id := range c.ids {
			if !yield(id, &c.values[index]) {
				return
			}
		}
	}
}
