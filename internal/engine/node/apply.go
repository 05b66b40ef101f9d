package node

import (
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// applyBatch has the groups that one frame or one flush has committed entries in. An entry has few appends, whose
// cache misses overlap only if all the groups apply together.
type applyBatch struct {
	groups  []*group
	entries []groupstate.CommittedEntry // Scratch space.
}

// queueCommitted follows each call that can raise the replica's commit index. applyCommitted follows in the same event.
func (g *group) queueCommitted() {
	batch := &g.node.applying
	if isQueued := len(batch.groups) > 0 && batch.groups[len(batch.groups)-1] == g; !isQueued && len(g.replica.ListCommitted()) > 0 {
		batch.groups = append(batch.groups, g)
	}
}

func (n *Node) applyCommitted() {
	batch := &n.applying
	if len(batch.groups) == 0 {
		return
	}
	for _, g := range batch.groups {
		for _, entry := range g.replica.ListCommitted() {
			if scan, isScanned := entry.Decoded.(*groupstate.Scan); isScanned {
				batch.entries = append(batch.entries, groupstate.CommittedEntry{State: g.state, Scan: scan, Payload: entry.Data})
			}
		}
	}
	n.indexes.PrefetchEntries(batch.entries)
	n.PrefetchCommitted()
	for _, g := range batch.groups {
		if !n.failed {
			g.replica.ApplyCommitted()
		}
	}
	clear(batch.groups)
	clear(batch.entries)
	batch.groups, batch.entries = batch.groups[:0], batch.entries[:0]
}

// ApplyEntry implements replica.Host.
func (g *group) ApplyEntry(index uint64, entry replica.Entry, location wal.Location) {
	g.copies.AbandonSnapshot()
	if observer := g.node.observer; observer != nil {
		observer.ObserveEntry(g.id, index, entry.Term, entry.Data)
	}
	scan, _ := entry.Decoded.(*groupstate.Scan)
	g.state.Apply(&g.node.indexes, index, entry.Term, entry.Data, scan, location)
	if g.leadership != nil && g.leadership.term == entry.Term {
		g.leadership.HandleApplied(index)
	}
}
