package admission

import (
	"container/heap"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/fifo"
)

// Item is a unit of work that waits for admission. It is queued at most once.
type Item struct {
	Cost      int
	ArrivedAt time.Duration // Of a point append: when the leader received it.
	Deadline  time.Duration // From this time on, if it is not 0, the caller refuses the point append.
	Owner     any           // For the caller's use.
	// IsUrgent marks a chunk whose tenant is unavailable until it commits. No catch-up pauses it.
	IsUrgent bool

	flow        *flow // Nil unless the item is queued.
	link        fifo.Link[Item]
	band        Band
	grantBand   Band // Whose grant pays for it, unless it is InShare.
	isInShare   bool // It is a point append within its share, in any band.
	isSteady    bool // Its tenant's steady rate covers it.
	isOverShare bool
	isOverLimit bool
}

// IsOverShare reports whether a dequeued point append was beyond its tenant's share, or queued behind one that was.
func (i *Item) IsOverShare() bool { return i.isOverShare || i.isOverLimit }

// HasWaitedForLimit reports whether its tenant's limit_rate or a Throttle has delayed a dequeued point append.
func (i *Item) HasWaitedForLimit() bool { return i.isOverLimit }

// Cancel removes the item from its queue, if it is in one.
func (i *Item) Cancel() {
	if f := i.flow; f != nil {
		f.remove(i)
		f.tenant.unscheduleEmptyFlows()
	}
}

// flow is a FIFO queue of one tenant's items of one kind.
type flow struct {
	fifo.List[Item]
	tenant *Tenant

	limitedUntil time.Duration // The end of the last wait for Tenant.pointLimit.
}

func (f *flow) push(item *Item) {
	item.flow, item.grantBand = f, InShare
	f.PushElement(item, &item.link, item.Cost)
}

func (f *flow) remove(item *Item) {
	item.flow = nil
	f.RemoveElement(&item.link, item.Cost)
}

func (f *flow) pop() *Item {
	item := f.GetFirst()
	f.remove(item)
	item.isOverLimit = max(item.ArrivedAt, 0) < f.limitedUntil
	return item
}

// queueKind names one of a group's queues of tenants.
type queueKind uint8

const (
	// steadyQueue has the waiting tenants of a noisy path, by the time from which their steady rate covers their oldest
	// append. They are in the following queues too.
	steadyQueue queueKind = iota
	// inShareQueue has the tenants whose point appends wait within their share, by the time at which the share
	// will have covered all that they have sent. So bursts and closed loops wait behind steady writers.
	inShareQueue
	// promotionQueue has the backlogged tenants, by the time at which their share covers their next append.
	promotionQueue
	// pointQueue has the same tenants in start-time fair order.
	pointQueue
	// chunkQueue has the tenants with bulk work, in start-time fair order.
	chunkQueue
	// firstUploadQueue and furtherUploadQueue have the tenants without and with a started upload, in that order too.
	firstUploadQueue
	furtherUploadQueue
	queueKindCount
)

// getBand returns the band whose window serves the queue.
func (k queueKind) getBand() Band {
	if k == chunkQueue {
		return Bulk
	}
	return OverShare
}

// queueEntry is a tenant's position in a tenantQueue. It keeps its tag while it is in none.
type queueEntry struct {
	tag    float64
	tenant *Tenant
	queue  *tenantQueue
	index  int
}

// moveTo puts the entry in queue with tag, and reports whether it was not there before.
func (e *queueEntry) moveTo(queue *tenantQueue, tag float64) (isNew bool) {
	if e.queue == queue {
		e.tag = tag
		heap.Fix(queue, e.index)
		return false
	}
	e.leaveQueue()
	e.tag = tag
	heap.Push(queue, e)
	return true
}

func (e *queueEntry) leaveQueue() {
	if e.queue != nil {
		heap.Remove(e.queue, e.index)
	}
}

// tenantQueue implements heap.Interface, by tag.
type tenantQueue []*queueEntry

func (q *tenantQueue) Len() int           { return len(*q) }
func (q *tenantQueue) Less(i, j int) bool { return (*q)[i].tag < (*q)[j].tag }

func (q *tenantQueue) Swap(i, j int) {
	entries := *q
	entries[i], entries[j] = entries[j], entries[i]
	entries[i].index, entries[j].index = i, j
}

func (q *tenantQueue) Push(value any) {
	entry := value.(*queueEntry)
	entry.queue, entry.index = q, len(*q)
	*q = append(*q, entry)
}

func (q *tenantQueue) Pop() any {
	last := len(*q) - 1
	(*q)[last].queue = nil
	(*q)[last], *q = nil, (*q)[:last]
	return nil
}
