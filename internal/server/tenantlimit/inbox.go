package tenantlimit

import (
	"container/heap"
	"runtime"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// Work on the event loop is counted in small appends.
const (
	// roundWork bounds one event. A commit takes several rounds of the loop, so each must be short.
	roundWork = 512
	// keyCheckWork is the part of a full round that goes to appends which are already throttled.
	keyCheckWork = roundWork / 16
	eventWork    = 8
	bytesPerWork = 4 << 10
	// The leader pins each stream of an append and may search its version, and indexes each record that has one.
	streamsPerWork, streamRecordsPerWork = 2, 16

	// busyCallInterval is below the round trip of a sequential caller.
	busyCallInterval = 100 * time.Microsecond

	// maxInboxTime is the wait at which a tenant that is above its share is throttled.
	maxInboxTime = 500 * time.Millisecond
)

var inboxRefusal = newThrottled(maxInboxTime/4, "the tenant is over its share of the node's event loop")

// Inbox passes the tenants' work to the event loop of one shard, at most roundWork in one round and in order for each
// tenant. What does not fit waits in the accounts' queues, which are served by start-time fair queuing
// in proportion to the guaranteed rates.
type Inbox struct {
	// Shard may be called by the posted events.
	Shard nodeapi.Shard

	index      int // Of Shard.
	loop       eventloop.Loop
	roundEvent func() // runRound.

	mutex        sync.Mutex
	next         []entry // The next round, as far as it was filled while no account had a queue.
	nextWork     int
	backlogged   queueHeap
	virtualTime  float64
	pausedCount  int     // Of the queues with isPaused. At 0, an append reads no queue.
	keyChecks    []entry // Bounded by the pool KeyChecks.
	isPosted     bool
	isYielding   bool // A goroutine in unlockAndPostCall will post.
	lastCallTime time.Duration

	// Used on the loop only.
	spare    []entry
	requests []*nodeapi.Append
}

// entry is an append or else an event.
type entry struct {
	request *Append
	event   func()
	work    int
}

type accountQueue struct {
	account     *Account
	entries     []entry
	startTime   float64 // The virtual time of the first entry.
	isScheduled bool    // It is in Inbox.backlogged.
	isPaused    bool    // Until the tenant has paid its debt of processor time.
}

func newInbox(index int, shard nodeapi.Shard) *Inbox {
	b := &Inbox{Shard: shard, index: index, loop: shard.GetLoop()}
	b.roundEvent = b.runRound
	return b
}

// SubmitAppends passes admitted appends to their tenants' shards. The caller may run their loops briefly.
// It overwrites the elements of requests.
func (l *Limiter) SubmitAppends(requests ...*Append) {
	for _, request := range requests {
		if request.Pipeline == nil {
			request.inbox = request.account.FindInbox()
		}
	}
	scratch := submissionPool.Get().(*submission)
	defer submissionPool.Put(scratch)
	dispatch := eventloop.NewDispatch()
	defer dispatch.Run()
	// A shard may reuse its requests as soon as it has them, so those of the others are set aside first.
	for len(requests) > 0 {
		b, otherCount := requests[0].inbox, 0
		for _, request := range requests {
			if request.inbox == b {
				scratch.requests, scratch.appends = append(scratch.requests, request), append(scratch.appends, &request.Append)
			} else {
				requests[otherCount] = request
				otherCount++
			}
		}
		b.Shard.PrepareAppends(scratch.appends...)
		b.addAppends(scratch.requests, dispatch)
		clear(scratch.requests)
		clear(scratch.appends)
		requests, scratch.requests, scratch.appends = requests[:otherCount], scratch.requests[:0], scratch.appends[:0]
	}
}

// SubmitAppend is SubmitAppends for the goroutine of one call.
func (l *Limiter) SubmitAppend(request *Append) {
	b := request.account.FindInbox()
	request.inbox = b
	scratch := submissionPool.Get().(*submission)
	scratch.appends = append(scratch.appends, &request.Append)
	b.Shard.PrepareAppends(scratch.appends...)
	scratch.appends[0], scratch.appends = nil, scratch.appends[:0]
	submissionPool.Put(scratch)
	b.mutex.Lock()
	b.addAppend(request)
	b.unlockAndPostCall()
}

// submission is the scratch space of SubmitAppends: one shard's requests, and their embedded appends.
type submission struct {
	requests []*Append
	appends  []*nodeapi.Append
}

var submissionPool = sync.Pool{New: func() any { return new(submission) }}

func (b *Inbox) addAppends(requests []*Append, dispatch *eventloop.Dispatch) {
	b.mutex.Lock()
	for _, request := range requests {
		b.addAppend(request)
	}
	if b.unlock() {
		dispatch.Post(b.loop, b.roundEvent)
	}
}

func (b *Inbox) addAppend(request *Append) {
	if request.traceDecoding(); request.Refusal != nil {
		b.keyChecks = append(b.keyChecks, entry{request: request, work: 1})
	} else {
		b.addEntry(request.account, entry{request: request, work: request.estimateLoopWork()})
	}
}

func (r *Append) estimateLoopWork() int {
	work := 1 + r.chargedBytes/bytesPerWork
	if r.Streams != nil {
		work += len(r.Streams.Streams)/streamsPerWork + len(r.Streams.Indexes)/streamRecordsPerWork
	}
	return work
}

// Post runs event on the shard's loop, after the earlier events and appends of account in b, as SubmitAppends does.
// The caller holds a reservation, such as its call, that bounds the number of its events.
func (b *Inbox) Post(account *Account, event func()) {
	if account.IsShared() {
		b.loop.Post(event)
		return
	}
	b.mutex.Lock()
	b.addEntry(account, entry{event: event, work: eventWork})
	b.unlockAndPostCall()
}

// getQueue requires b.mutex. It allocates the queue at its first use, because a tenant has one shard at a time.
func (b *Inbox) getQueue(account *Account) *accountQueue {
	if account.queues[b.index] == nil {
		account.queues[b.index] = &accountQueue{account: account}
	}
	return account.queues[b.index]
}

func (b *Inbox) addEntry(account *Account, added entry) {
	if len(b.backlogged) == 0 && b.nextWork < roundWork && (b.pausedCount == 0 || !b.getQueue(account).isPaused) {
		b.next = append(b.next, added)
		b.nextWork += added.work
		return
	}
	queue := b.getQueue(account)
	queue.entries = append(queue.entries, added)
	b.scheduleQueue(queue)
}

func (b *Inbox) scheduleQueue(queue *accountQueue) {
	if len(queue.entries) > 0 && !queue.isScheduled && !queue.isPaused {
		queue.startTime, queue.isScheduled = max(queue.startTime, b.virtualTime), true
		heap.Push(&b.backlogged, queue)
	}
}

// ChargeSharedStreamWork is ChargeWork for appends on a stream that other tenants use too, and that therefore cannot
// wait. While the tenant is in debt, its appends wait in the inbox instead, and so in its clients' windows.
func (a *Account) ChargeSharedStreamWork(work time.Duration) {
	if a.ChargeWork(work); a.meter.getDelay() <= maxStartedWorkDelay {
		return
	}
	b := a.FindInbox()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.getQueue(a)
	if queue.isPaused {
		return
	}
	queue.isPaused, b.pausedCount = true, b.pausedCount+1
	go func() {
		a.AwaitWork(nil, 0) // In turn with the tenant's other calls, which would otherwise never see it without debt.
		b.mutex.Lock()
		queue.isPaused, b.pausedCount = false, b.pausedCount-1
		b.scheduleQueue(queue)
		b.unlockAndPost()
	}()
}

// unlock reports whether the caller must post roundEvent.
func (b *Inbox) unlock() (needsPost bool) {
	defer b.mutex.Unlock()
	needsPost, b.isPosted = !b.isPosted, true
	return needsPost
}

func (b *Inbox) unlockAndPost() {
	if b.unlock() {
		b.loop.PostAndRun(b.roundEvent)
	}
}

// unlockAndPostCall is unlockAndPost for the work of one call. While those arrive in quick succession, it first lets the
// runnable goroutines add theirs, because a batch of the loop costs more than a call's own work there.
func (b *Inbox) unlockAndPostCall() {
	now := ReadClock()
	isBusy := now-b.lastCallTime < busyCallInterval
	if b.lastCallTime = now; b.isYielding {
		b.mutex.Unlock()
		return
	}
	if isBusy && !b.isPosted {
		b.isYielding = true
		b.mutex.Unlock()
		runtime.Gosched()
		b.mutex.Lock()
		b.isYielding = false
	}
	b.unlockAndPost()
}

func (b *Inbox) runRound() {
	now := ReadClock()
	round, hasMore := b.takeRound()
	if hasMore {
		b.loop.Post(b.roundEvent)
	}
	for _, taken := range round {
		if request := taken.request; request != nil {
			request.recordInboxTime(now)
			b.requests = append(b.requests, &request.Append)
		} else {
			b.submitRequests()
			taken.event()
		}
	}
	b.submitRequests()
	clear(round)
	b.spare = round[:0]
}

func (b *Inbox) submitRequests() {
	if len(b.requests) > 0 {
		b.Shard.SubmitAppends(b.requests...)
		clear(b.requests)
		b.requests = b.requests[:0]
	}
}

// recordInboxTime also throttles a tenant whose clients ignore their windows, before its appends expire in the inbox.
func (r *Append) recordInboxTime(now time.Duration) {
	r.InboxTime = max(now-r.arrivalTime, 0)
	if a := r.account; r.InboxTime > maxInboxTime {
		if float64(a.holders[AppendBytes].GetUsed()) > 2*a.getShareBytes(r.InboxTime) {
			r.startThrottle(inboxRefusal, now)
		}
	}
}

func (b *Inbox) takeRound() (round []entry, hasMore bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	round, work := b.next, b.nextWork
	b.next, b.nextWork = b.spare, 0
	for work < roundWork && len(b.backlogged) > 0 {
		taken := b.takeEntry()
		round = append(round, taken)
		work += taken.work
	}
	checkCount := min(max(roundWork-work, keyCheckWork), len(b.keyChecks))
	round = append(round, b.keyChecks[:checkCount]...)
	clear(b.keyChecks[:checkCount])
	b.keyChecks = b.keyChecks[checkCount:]
	b.isPosted = len(b.backlogged) > 0 || len(b.keyChecks) > 0
	return round, b.isPosted
}

// takeEntry removes the entry with the earliest virtual start time.
func (b *Inbox) takeEntry() entry {
	queue := b.backlogged[0]
	taken := queue.entries[0]
	queue.entries[0] = entry{}
	b.virtualTime = queue.startTime
	queue.startTime += float64(taken.work) / float64(queue.account.weight.Load())
	if queue.entries = queue.entries[1:]; len(queue.entries) == 0 {
		queue.entries = nil
	}
	if queue.isScheduled = len(queue.entries) > 0 && !queue.isPaused; queue.isScheduled {
		heap.Fix(&b.backlogged, 0)
	} else {
		heap.Pop(&b.backlogged)
	}
	return taken
}

// queueHeap implements heap.Interface, ordered by the start times of the queues.
type queueHeap []*accountQueue

func (h queueHeap) Len() int           { return len(h) }
func (h queueHeap) Less(i, j int) bool { return h[i].startTime < h[j].startTime }
func (h queueHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *queueHeap) Push(queue any)    { *h = append(*h, queue.(*accountQueue)) }

func (h *queueHeap) Pop() any {
	last := len(*h) - 1
	queue := (*h)[last]
	*h = (*h)[:last]
	return queue
}
