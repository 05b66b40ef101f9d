package admission

import "container/heap"

const (
	// maxTagCost bounds how far an item's own size, or that of a canceled predecessor, delays its start.
	maxTagCost     = 64 << 10
	maxMissedBytes = 256 << 10
)

// Item is a unit of work that waits for admission. It is queued at most once.
type Item struct {
	Cost  int
	Owner any // For the caller's use.

	band  Band
	queue *fifo // Nil unless the item is queued.
}

// GetBand returns the band that the item was queued in.
func (i *Item) GetBand() Band { return i.band }

// Cancel removes the item from its queue, if it is in one.
func (i *Item) Cancel() {
	if queue := i.queue; queue != nil {
		i.queue = nil
		queue.queuedBytes -= i.Cost
		queue.dropCanceled()
	}
}

// fifo is a queue whose first item is never a canceled one.
type fifo struct {
	items       []*Item
	head        int
	queuedBytes int
}

func (q *fifo) isEmpty() bool { return len(q.items) == 0 }

func (q *fifo) push(item *Item, band Band) {
	if q.head > len(q.items)/2 {
		count := copy(q.items, q.items[q.head:])
		clear(q.items[count:])
		q.items, q.head = q.items[:count], 0
	}
	item.queue, item.band = q, band
	q.items = append(q.items, item)
	q.queuedBytes += item.Cost
}

func (q *fifo) peek() *Item { return q.items[q.head] }

// peekItems returns up to maxCount of the first items, which can include canceled ones.
func (q *fifo) peekItems(maxCount int) []*Item {
	return q.items[q.head:min(len(q.items), q.head+maxCount)]
}

func (q *fifo) pop() *Item {
	item := q.peek()
	item.Cancel()
	return item
}

func (q *fifo) dropCanceled() {
	for q.head < len(q.items) && q.items[q.head].queue != q {
		q.items[q.head] = nil
		q.head++
	}
	if q.head == len(q.items) {
		q.items, q.head = q.items[:0], 0
	}
}

// flow is one tenant's queue in one band.
type flow struct {
	fifo
	tenant    *Tenant
	startTag  float64 // Virtual time of its first item: cost served so far, over weight.
	finishTag float64 // Of the item that was first at the last enqueue into an idle flow, or dequeue.
	inHeap    bool
}

func (f *flow) updateFinishTag() {
	f.finishTag = f.startTag + float64(min(f.peek().Cost, maxTagCost))/f.tenant.weight
}

// fairQueue serves flows in the order of their finish tags, so a small item does not wait for a large one of every other flow.
// Several fairQueues can share a virtual time.
type fairQueue struct {
	flows       []*flow
	virtualTime *float64
}

func (q *fairQueue) Len() int           { return len(q.flows) }
func (q *fairQueue) Less(i, j int) bool { return q.flows[i].finishTag < q.flows[j].finishTag }
func (q *fairQueue) Swap(i, j int)      { q.flows[i], q.flows[j] = q.flows[j], q.flows[i] }
func (q *fairQueue) Push(value any)     { q.flows = append(q.flows, value.(*flow)) }

func (q *fairQueue) Pop() any {
	last := len(q.flows) - 1
	q.flows[last].inHeap = false
	q.flows[last] = nil
	q.flows = q.flows[:last]
	return nil
}

func (q *fairQueue) enqueue(target *flow, item *Item, band Band) {
	target.push(item, band)
	if !target.inHeap {
		target.inHeap, target.startTag = true, max(target.startTag, *q.virtualTime)
		target.updateFinishTag()
		heap.Push(q, target)
	}
}

// peekFlow returns the backlogged flow with the lowest finish tag, or nil.
func (q *fairQueue) peekFlow() *flow {
	for len(q.flows) > 0 {
		if !q.flows[0].isEmpty() {
			return q.flows[0]
		}
		heap.Pop(q)
	}
	return nil
}

// dequeue serves the flow that peekFlow returned.
func (q *fairQueue) dequeue() *Item {
	first := q.flows[0]
	item := first.pop()
	*q.virtualTime = max(*q.virtualTime, first.startTag)
	// A flow whose group had no credit keeps only a bounded claim to the service that it missed.
	first.startTag = max(first.startTag+float64(item.Cost)/first.tenant.weight, *q.virtualTime-maxMissedBytes)
	if first.isEmpty() {
		heap.Pop(q)
	} else {
		first.updateFinishTag()
		heap.Fix(q, 0)
	}
	return item
}
