package node

import (
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// applyBatch has the groups that one frame or one flush has committed entries in. An entry has few appends, whose
// cache misses overlap only if all the groups apply together.
type applyBatch struct {
	groups []*group

	// The result of takeEntries.
	entries []groupstate.CommittedEntry
	steps   []applyStep
}

type applyStep struct {
	group *group
	index uint64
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
	for groups := batch.groups; len(groups) > 0 && !n.failed; {
		groups = batch.takeEntries(groups)
		n.indexes.PrefetchEntries(batch.entries)
		for _, step := range batch.steps {
			if step.group.leadership != nil {
				step.group.leadership.QueuePrefetch(step.index)
			}
		}
		n.PrefetchQueued()
		for _, step := range batch.steps {
			step.group.replica.ApplyCommittedThrough(step.index)
		}
		clear(batch.entries)
		clear(batch.steps)
	}
	clear(batch.groups)
	batch.groups = batch.groups[:0]
}

// takeEntries selects as many committed entries of groups as stay in the CPU cache, and returns the unfinished groups.
func (b *applyBatch) takeEntries(groups []*group) []*group {
	b.entries, b.steps = b.entries[:0], b.steps[:0]
	for appendCount := 0; len(groups) > 0; groups = groups[1:] {
		g := groups[0]
		for position, entry := range g.replica.ListCommitted() {
			if appendCount >= cpucache.BatchSize {
				return groups
			}
			b.steps = append(b.steps, applyStep{g, g.replica.GetAppliedIndex() + uint64(position) + 1})
			if scan, isScanned := entry.Decoded.(*groupstate.Scan); isScanned {
				b.entries = append(b.entries, groupstate.CommittedEntry{State: g.state, Scan: scan, Payload: entry.Data})
				appendCount += scan.CountAppends()
			}
		}
	}
	return nil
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
