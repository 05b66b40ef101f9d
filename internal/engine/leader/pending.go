package leader

import (
	"container/heap"
	"slices"
	"time"
)

// pendingSet holds a Leadership's operations that are not yet proposed, and finds the expired ones without a scan.
// Most operations leave before the next search, so only those that outlast one are sorted by deadline.
type pendingSet struct {
	recent     operationHeap // Added since the last popExpired, in no order.
	byDeadline operationHeap
}

// pendingLink is an operation's position in a pendingSet.
type pendingLink struct {
	heap  *operationHeap // Nil if the operation is not in the set.
	index int
}

func (p *pendingSet) add(op *operation) { p.recent.Push(op) }

func (p *pendingSet) remove(op *operation) {
	switch op.link.heap {
	case &p.recent:
		p.recent.Swap(op.link.index, len(p.recent)-1)
		p.recent.Pop()
	case &p.byDeadline:
		heap.Remove(&p.byDeadline, op.link.index)
	}
}

// setDeadline changes the deadline of op, which is in the set.
func (p *pendingSet) setDeadline(op *operation, deadline time.Duration) {
	p.remove(op)
	op.deadline = deadline
	p.add(op)
}

// popExpired removes and returns an operation whose deadline has passed, or returns nil.
func (p *pendingSet) popExpired(now time.Duration) *operation {
	for len(p.recent) > 0 {
		heap.Push(&p.byDeadline, p.recent.Pop())
	}
	if len(p.byDeadline) == 0 || now < p.byDeadline[0].deadline {
		return nil
	}
	return heap.Pop(&p.byDeadline).(*operation)
}

func (p *pendingSet) list() []*operation { return slices.Concat(p.byDeadline, p.recent) }

// operationHeap implements heap.Interface, by deadline.
type operationHeap []*operation

func (h *operationHeap) Len() int           { return len(*h) }
func (h *operationHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *operationHeap) Swap(i, j int) {
	operations := *h
	operations[i], operations[j] = operations[j], operations[i]
	operations[i].link.index, operations[j].link.index = i, j
}

func (h *operationHeap) Push(value any) {
	op := value.(*operation)
	op.link = pendingLink{heap: h, index: len(*h)}
	*h = append(*h, op)
}

func (h *operationHeap) Pop() any {
	last := len(*h) - 1
	op := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	op.link = pendingLink{}
	return op
}
