package leader

import (
	"cmp"
	"slices"
	"time"
)

// pendingSet holds a Leadership's operations that are not yet proposed, with the newest mostly last. It repeats their deadlines,
// so that a scan reads no operation. In a backlog, one scan for each tick costs less than the cache misses of a heap.
type pendingSet struct {
	operations []*operation
	deadlines  []time.Duration
}

func (p *pendingSet) add(op *operation) {
	op.pendingIndex = len(p.operations)
	p.operations, p.deadlines = append(p.operations, op), append(p.deadlines, op.deadline)
}

func (p *pendingSet) contains(op *operation) bool {
	return op.pendingIndex < len(p.operations) && p.operations[op.pendingIndex] == op
}

func (p *pendingSet) remove(op *operation) {
	if !p.contains(op) {
		return
	}
	index, last := op.pendingIndex, len(p.operations)-1
	p.operations[index], p.deadlines[index] = p.operations[last], p.deadlines[last]
	p.operations[index].pendingIndex, p.operations[last] = index, nil
	p.operations, p.deadlines = p.operations[:last], p.deadlines[:last]
}

// setDeadline changes the deadline of op, which is in the set.
func (p *pendingSet) setDeadline(op *operation, deadline time.Duration) {
	p.remove(op)
	op.deadline = deadline
	p.add(op)
}

// removeExpired removes each operation whose deadline has passed, the earliest first, and passes it to refuse, which may change the set.
func (p *pendingSet) removeExpired(now time.Duration, refuse func(*operation)) {
	var expired []*operation
	for index, deadline := range p.deadlines {
		if deadline <= now {
			expired = append(expired, p.operations[index])
		}
	}
	slices.SortFunc(expired, func(a, b *operation) int { return cmp.Compare(a.deadline, b.deadline) })
	for _, op := range expired {
		if p.contains(op) && op.deadline <= now {
			p.remove(op)
			refuse(op)
		}
	}
}

func (p *pendingSet) list() []*operation { return slices.Clone(p.operations) }
