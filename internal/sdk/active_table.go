package sdk

import (
	"context"
	"time"
)

// activeTable has the unfinished calls. It repeats what a sweep needs of each, because the cache misses
// of visiting one tenant's 100,000 waiting calls would hold Client.mutex for tens of milliseconds.
type activeTable struct {
	entries     []activeEntry
	freeIndexes []int
}

type activeEntry struct {
	call     *call // Nil in a free entry.
	ctx      context.Context
	deadline time.Duration // At most call.getDeadline().
	sendTime time.Duration // never unless its last dispatch reached a node.
	// appendNode is call.node of a point append, and otherwise nil.
	appendNode *node
}

func (t *activeTable) getCount() int { return len(t.entries) - len(t.freeIndexes) }

func (t *activeTable) addCall(added *call) {
	if last := len(t.freeIndexes) - 1; last >= 0 {
		added.activeIndex, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	} else {
		added.activeIndex, t.entries = len(t.entries), append(t.entries, activeEntry{})
	}
	t.entries[added.activeIndex] = activeEntry{call: added, ctx: added.ctx, deadline: never, sendTime: never}
}

func (t *activeTable) removeCall(removed *call) {
	t.entries[removed.activeIndex] = activeEntry{}
	t.freeIndexes = append(t.freeIndexes, removed.activeIndex)
	if t.getCount() == 0 {
		t.entries, t.freeIndexes = t.entries[:0], t.freeIndexes[:0]
	}
}
