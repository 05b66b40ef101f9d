package server

import (
	"slices"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	// chunkBytes is the memory of a deliveryChunk, unless it has one larger delivery.
	chunkBytes = smallResponseBytes
	// deliveryBytes is the memory of a delivery beside its appends.
	deliveryBytes = 48
	// maxQueuedChunkCount bounds a deliveryQueue, and maxBatchBytes what its sender takes at once.
	maxQueuedChunkCount = 256
	maxBatchBytes       = 512 << 10
	// stallTimeout is how long a batch may be unsent before its queue is discarded.
	stallTimeout = time.Second
	// maxSubscribedDelay is a debt that the waits of the tenant's appends have not prevented, as when another node takes them.
	// A read costs many times as much as a delivery, so ending a subscription at any debt would keep its tenant in debt.
	maxSubscribedDelay = 250 * time.Millisecond
	// A write costs the node and its client as much as 30 deliveries, and each shard's commit would cause one. So after a batch of
	// minBusyDeliveryCount, the next one waits until busyBatchInterval has passed or a chunk is full. See journal/append-cost.md.
	minBusyDeliveryCount = 4
	busyBatchInterval    = 2 * time.Millisecond
)

// deliveryQueue passes committed appends from the event loops to the sender of one stream. It has copies, so it pins no buffer
// of an engine. It never blocks: what it refuses or discards ends its subscription, and is then read from the log.
//
// The first chunk needs no reservation. Each other one has tenantlimit.DeliveryBytes.
type deliveryQueue struct {
	account    *tenantlimit.Account
	wakeup     chan struct{}
	stallTimer *time.Timer
	// intervalTimer expires busyBatchInterval after the takeBatch that has set isBusy.
	intervalTimer *time.Timer

	mutex      sync.Mutex
	chunks     []*deliveryChunk
	batch      []*deliveryChunk
	isBusy     bool // Only the sender writes it.
	isSending  bool // Between awaitBatch and finishBatch.
	isRefusing bool // The batch has stalled, or isClosed is set.
	isClosed   bool
}

type deliveryChunk struct {
	deliveries    []delivery
	data          []byte
	reservedBytes int
}

var chunkPool = sync.Pool{New: func() any { return &deliveryChunk{data: make([]byte, 0, chunkBytes)} }}

// delivery has the arguments of one AcceptAppends.
type delivery struct {
	subscription *subscription
	stored       []byte // In the data of its chunk.
	timeCuts     groupstate.TimeCuts
}

// subscription implements nodeapi.Subscriber.
type subscription struct {
	queue *deliveryQueue
	owner any // For the queue's sender, until onEnd.
	// onEnd is called once the subscription has ended and its deliveries are encoded or discarded. It must not block.
	onEnd func()

	// Protected by queue.mutex.
	unsentCount int32
	isEnded     bool
}

func newDeliveryQueue(account *tenantlimit.Account) *deliveryQueue {
	q := &deliveryQueue{account: account, wakeup: make(chan struct{}, 1), intervalTimer: time.NewTimer(0)}
	q.stallTimer = time.AfterFunc(stallTimeout, q.discardIfStalled)
	return q
}

// AcceptAppends implements nodeapi.Subscriber.
func (s *subscription) AcceptAppends(stored []byte, timeCuts groupstate.TimeCuts) bool {
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if s.isEnded || q.isRefusing {
		return false
	}
	chunk := q.findSpace(len(stored))
	if chunk == nil {
		return false
	}
	start := len(chunk.data)
	chunk.data = append(chunk.data, stored...)
	chunk.deliveries = append(chunk.deliveries, delivery{s, chunk.data[start:], timeCuts})
	s.unsentCount++
	return true
}

// EndSubscription implements nodeapi.Subscriber. Any goroutine may call it, more than once.
func (s *subscription) EndSubscription() {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	if !s.isEnded {
		if s.isEnded = true; s.unsentCount == 0 {
			s.onEnd()
		}
	}
}

// isAbandoned reports whether the subscription will accept nothing more.
func (s *subscription) isAbandoned() bool {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	return s.isEnded || s.queue.isClosed
}

// chargeWork ends the subscription of a tenant whose debt exceeds maxSubscribedDelay. It continues with reads, which wait.
func (s *subscription) chargeWork(payer *tenantlimit.Account, work time.Duration) {
	if payer.ChargeWork(work); payer.GetDelay() > maxSubscribedDelay {
		s.EndSubscription()
	}
}

// findSpace returns the last chunk, which has room for sizeBytes, or nil.
func (q *deliveryQueue) findSpace(sizeBytes int) *deliveryChunk {
	if count := len(q.chunks); count > 0 {
		if last := q.chunks[count-1]; len(last.data)+sizeBytes+len(last.deliveries)*deliveryBytes <= chunkBytes {
			return last
		}
	}
	reservedBytes := 0
	if len(q.chunks) > 0 || sizeBytes > chunkBytes {
		reservedBytes = max(sizeBytes, chunkBytes)
		if len(q.chunks) == maxQueuedChunkCount || !q.account.GetHolder(tenantlimit.DeliveryBytes).TryAcquire(reservedBytes) {
			return nil
		}
	}
	var chunk *deliveryChunk
	if sizeBytes <= chunkBytes {
		chunk = chunkPool.Get().(*deliveryChunk)
	} else {
		chunk = &deliveryChunk{data: make([]byte, 0, sizeBytes)}
	}
	chunk.reservedBytes, q.chunks = reservedBytes, append(q.chunks, chunk)
	if !q.isBusy || reservedBytes > 0 {
		signalWakeup(q.wakeup)
	}
	return chunk
}

// awaitBatch returns false if canceled is closed first. Otherwise the sender calls takeBatch, releaseBatch and finishBatch in turn.
func (q *deliveryQueue) awaitBatch(canceled <-chan struct{}) bool {
	if !q.isBusy || !q.awaitInterval() {
		select {
		case <-q.wakeup:
		case <-canceled:
			return false
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isSending = true
	q.stallTimer.Reset(stallTimeout)
	return true
}

// awaitInterval reports whether a batch is due. Otherwise the next delivery signals wakeup.
func (q *deliveryQueue) awaitInterval() bool {
	select {
	case <-q.wakeup:
		return true
	case <-q.intervalTimer.C:
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isBusy = len(q.chunks) > 0
	return q.isBusy
}

// takeBatch removes the first chunks. The result is valid until releaseBatch.
func (q *deliveryQueue) takeBatch() []*deliveryChunk {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, deliveryCount := 0, 0
	for sizeBytes := 0; count < len(q.chunks) && sizeBytes < maxBatchBytes; count++ {
		sizeBytes, deliveryCount = sizeBytes+cap(q.chunks[count].data), deliveryCount+len(q.chunks[count].deliveries)
	}
	if q.isBusy = deliveryCount >= minBusyDeliveryCount; q.isBusy {
		q.intervalTimer.Reset(busyBatchInterval)
	}
	q.batch = append(q.batch[:0], q.chunks[:count]...)
	if q.chunks = slices.Delete(q.chunks, 0, count); len(q.chunks) > 0 {
		signalWakeup(q.wakeup)
	}
	return q.batch
}

// tryReserveEncoding exchanges the reservations of the batch for one of sizeBytes, so that a full queue can still be sent.
func (q *deliveryQueue) tryReserveEncoding(sizeBytes int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	holder := q.account.GetHolder(tenantlimit.DeliveryBytes)
	for _, chunk := range q.batch {
		holder.Release(chunk.reservedBytes)
		chunk.reservedBytes = 0
	}
	return holder.TryAcquire(sizeBytes)
}

// releaseBatch frees the batch once it is encoded. It can call onEnd, so the sender must keep later messages behind the batch.
func (q *deliveryQueue) releaseBatch() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseChunks(q.batch)
}

// finishBatch records that the batch has been written.
func (q *deliveryQueue) finishBatch() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isSending, q.isRefusing = false, false
}

func (q *deliveryQueue) releaseChunks(chunks []*deliveryChunk) {
	for _, chunk := range chunks {
		for index := range chunk.deliveries {
			s := chunk.deliveries[index].subscription
			if s.unsentCount--; s.unsentCount == 0 && s.isEnded {
				s.onEnd()
			}
		}
		if chunk.reservedBytes > 0 {
			q.account.Release(tenantlimit.DeliveryBytes, chunk.reservedBytes)
		}
		if clear(chunk.deliveries); cap(chunk.data) == chunkBytes {
			chunk.data, chunk.deliveries = chunk.data[:0], chunk.deliveries[:0]
			chunkPool.Put(chunk)
		}
	}
	clear(chunks)
}

func (q *deliveryQueue) discardIfStalled() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isSending {
		q.discardChunks()
	}
}

// close is the sender's last call.
func (q *deliveryQueue) close() {
	q.stallTimer.Stop()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.discardChunks()
}

func (q *deliveryQueue) discardChunks() {
	for _, chunk := range q.chunks {
		for index := range chunk.deliveries {
			chunk.deliveries[index].subscription.isEnded = true
		}
	}
	q.releaseChunks(q.chunks)
	q.chunks, q.isRefusing = nil, true
}
