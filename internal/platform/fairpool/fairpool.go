// Package fairpool is a weighted semaphore that no few holders can exhaust.
//
// A holder may grow to a third of what is free, as with the dynamic thresholds of a shared-memory
// switch. So n holders take at most n/(n+3) of the capacity, and the rest is a reserve for those
// that hold nothing, whose first reservation only has to fit. Such reservations overtake a larger one
// that waits. Once it waits only for them, they must leave room for it, so they cannot starve it.
package fairpool

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
)

const (
	// FreeDivisor gives a holder's limit as a part of the free capacity.
	FreeDivisor = 3
	// sharedFactor gives a shared holder's limit as a multiple of the free capacity.
	sharedFactor = 7
	// minCapacityDivisor bounds the effect of LimitGrowth.
	minCapacityDivisor = 4
)

// Pool is the capacity. It and its holders are safe for concurrent use, and take no lock while nobody waits.
type Pool struct {
	maxCapacity   int64
	capacity      atomic.Int64 // See LimitGrowth.
	used          atomic.Int64
	holderCount   atomic.Int32 // Of the holders that have a reservation.
	newcomerCount atomic.Int32 // The length of newcomers.

	mutex     sync.Mutex
	newcomers list.List // Of *Holder: those that wait and hold nothing, oldest first.
}

// Holder is one party's part of a Pool. It must not be copied after its first use.
type Holder struct {
	Pool *Pool
	// IsShared marks a holder that stands for many parties. Alone, it may take 7/8 of the capacity.
	IsShared bool

	used  atomic.Int64
	queue atomic.Pointer[waitQueue] // Nil unless a reservation waits. Changed under Pool.mutex.
}

type waitQueue struct {
	waiters  list.List     // Of *waiter, oldest first.
	newcomer *list.Element // In Pool.newcomers, or nil.
}

type waiter struct {
	amount  int64
	ctx     context.Context // Of its Acquire, which it identifies.
	granted chan struct{}

	// What holders have reserved since this became the first newcomer's reservation, and still hold.
	fitting reservationSet // Fits into the capacity beside amount.
	excess  reservationSet // Granted only while the preceding reservations alone leave no room for amount.
}

// New returns a Pool. capacity must be at least 1.
func New(capacity int) *Pool {
	p := &Pool{maxCapacity: int64(capacity)}
	p.capacity.Store(p.maxCapacity)
	return p
}

// LimitGrowth sets the capacity to the usage plus amount, which can be negative, but to at most the argument of New and at
// least a quarter of that. A reservation above the capacity is then granted once the pool is empty.
func (p *Pool) LimitGrowth(amount int) {
	capacity := min(max(p.used.Load()+int64(amount), p.maxCapacity/minCapacityDivisor, 1), p.maxCapacity)
	if p.capacity.Swap(capacity) < capacity {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.grantNewcomers()
	}
}

// GetCapacity returns the argument of New, unless LimitGrowth has lowered it.
func (p *Pool) GetCapacity() int { return int(p.capacity.Load()) }

// GetUsed returns the sum of all reservations.
func (p *Pool) GetUsed() int { return int(p.used.Load()) }

// GetMeanUsed returns the mean of Holder.GetUsed over the holders that have a reservation.
func (p *Pool) GetMeanUsed() int { return p.GetUsed() / max(int(p.holderCount.Load()), 1) }

// limitAmount lets a reservation of any size be granted, without taking the whole capacity.
func (p *Pool) limitAmount(amount int) int64 {
	return min(int64(amount), p.maxCapacity-p.maxCapacity/4)
}

// GetUsed returns the sum of the holder's reservations.
func (h *Holder) GetUsed() int { return int(h.used.Load()) }

// GetLimit returns what the holder may hold while the pool's usage stays as it is.
func (h *Holder) GetLimit() int {
	return int(h.computeLimit(h.Pool.capacity.Load() - h.Pool.used.Load()))
}

func (h *Holder) computeLimit(free int64) int64 {
	if h.IsShared {
		return free * sharedFactor
	}
	return free / FreeDivisor
}

// HasHeadroom reports whether under half of the capacity and of the holder's limit are in use.
func (h *Holder) HasHeadroom() bool {
	return h.Pool.used.Load() < h.Pool.capacity.Load()/2 && h.GetUsed() < h.GetLimit()/2
}

// IsDelayingOthers reports whether a reservation waits for capacity that h holds.
func (h *Holder) IsDelayingOthers() bool {
	return h.queue.Load() != nil || h.Pool.newcomerCount.Load() > 0
}

// TryAcquire reserves amount if that needs no waiting.
func (h *Holder) TryAcquire(amount int) bool {
	return h.queue.Load() == nil && h.growWithoutWaiting(0, h.Pool.limitAmount(amount))
}

// TryGrow turns one reservation of amount, which may be 0, into a larger one of newAmount if that needs no waiting.
// The holder's only reservation just has to fit, as if it had had that size from the start.
func (h *Holder) TryGrow(amount, newAmount int) bool {
	if amount == 0 {
		return h.TryAcquire(newAmount)
	}
	limited := h.Pool.limitAmount(amount)
	return h.growWithoutWaiting(limited, h.Pool.limitAmount(newAmount)-limited)
}

// IsScarce reports whether a holder that has nothing waits, or more than 3/4 of the capacity is in use.
func (p *Pool) IsScarce() bool {
	return p.newcomerCount.Load() > 0 || p.used.Load() > p.capacity.Load()-p.capacity.Load()/4
}

// growWithoutWaiting is growReservation for a caller that is in no queue.
func (h *Holder) growWithoutWaiting(ownAmount, amount int64) bool {
	p := h.Pool
	if p.newcomerCount.Load() == 0 {
		return h.growReservation(ownAmount, amount)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	first := p.getFirstWaiter()
	if first == nil || ownAmount > 0 && first.fitting.amounts[h]+first.excess.amounts[h] == 0 { // It precedes the wait.
		return h.growReservation(ownAmount, amount)
	}
	spareAmount, precedingAmount := max(p.capacity.Load()-first.amount, 0), p.used.Load()-first.fitting.sum-first.excess.sum
	wasExcess := first.excess.amounts[h] > 0
	isFitting := !wasExcess && first.fitting.sum+amount <= spareAmount
	if !isFitting && !wasExcess && precedingAmount <= spareAmount || !h.growReservation(ownAmount, amount) {
		return false
	}
	if isFitting {
		first.fitting.setAmount(h, ownAmount+amount)
	} else {
		first.fitting.setAmount(h, 0)
		first.excess.setAmount(h, ownAmount+amount)
	}
	return true
}

// getFirstWaiter returns the next reservation of the first newcomer, or nil. It requires p.mutex.
func (p *Pool) getFirstWaiter() *waiter {
	if p.newcomers.Len() == 0 {
		return nil
	}
	return p.newcomers.Front().Value.(*Holder).queue.Load().waiters.Front().Value.(*waiter)
}

// reservationSet has some holders' amounts, and their sum.
type reservationSet struct {
	amounts map[*Holder]int64
	sum     int64
}

func (s *reservationSet) setAmount(holder *Holder, amount int64) {
	if s.amounts == nil {
		s.amounts = map[*Holder]int64{}
	}
	s.sum += amount - s.amounts[holder]
	if s.amounts[holder] = amount; amount == 0 {
		delete(s.amounts, holder)
	}
}

// applyRelease lowers the amount of holder to what it still holds.
func (s *reservationSet) applyRelease(holder *Holder) {
	if held := holder.used.Load(); held < s.amounts[holder] {
		s.setAmount(holder, held)
	}
}

// growReservation adds amount to a reservation of ownAmount. Only the pool's sole reservation exceeds the capacity.
// Concurrent calls of one holder can each take it just above its limit.
func (h *Holder) growReservation(ownAmount, amount int64) bool {
	for p := h.Pool; ; {
		poolUsed, held := p.used.Load(), h.used.Load()
		free := p.capacity.Load() - poolUsed
		mayGrow := held+amount <= h.computeLimit(free) && p.newcomerCount.Load() == 0
		if amount > free && poolUsed > ownAmount || held > ownAmount && !mayGrow {
			return false
		}
		if p.used.CompareAndSwap(poolUsed, poolUsed+amount) {
			if h.used.Add(amount) == amount && amount > 0 {
				p.holderCount.Add(1)
			}
			return true
		}
	}
}

// Acquire reserves amount, after the holder's earlier calls. It returns the error of ctx if that ends first.
// A holder that is at its limit tries again whenever it releases.
func (h *Holder) Acquire(ctx context.Context, amount int) error {
	if h.TryAcquire(amount) {
		return nil
	}
	p := h.Pool
	added := &waiter{amount: p.limitAmount(amount), ctx: ctx, granted: make(chan struct{})}
	p.mutex.Lock()
	h.queue.CompareAndSwap(nil, new(waitQueue))
	queue := h.queue.Load()
	element := queue.waiters.PushBack(added)
	p.grantWaiters(h)
	p.mutex.Unlock()

	select {
	case <-added.granted:
		return nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-added.granted:
		return nil
	default:
		queue.waiters.Remove(element)
		p.grantWaiters(h)
		return ctx.Err()
	}
}

// IsAmongFirstWaiters reports whether the Acquire with ctx is among the first count that the pool will grant to holders
// that have nothing. Each holder has at most one of those.
func (p *Pool) IsAmongFirstWaiters(ctx context.Context, count int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for element := p.newcomers.Front(); element != nil && count > 0; element, count = element.Next(), count-1 {
		if element.Value.(*Holder).queue.Load().waiters.Front().Value.(*waiter).ctx == ctx {
			return true
		}
	}
	return false
}

// Release ends one reservation of amount.
func (h *Holder) Release(amount int) { h.Shrink(amount, 0) }

// Shrink turns one reservation of amount into one of newAmount, which is not larger.
func (h *Holder) Shrink(amount, newAmount int) {
	p := h.Pool
	limited := p.limitAmount(amount) - p.limitAmount(newAmount)
	p.used.Add(-limited)
	if h.used.Add(-limited) == 0 && limited > 0 {
		p.holderCount.Add(-1)
	}
	if h.IsDelayingOthers() {
		p.mutex.Lock()
		if first := p.getFirstWaiter(); first != nil {
			first.fitting.applyRelease(h)
			first.excess.applyRelease(h)
		}
		p.grantWaiters(h)
		p.mutex.Unlock()
	}
}

// grantWaiters serves the waiters of changed and then the newcomers. It requires p.mutex.
func (p *Pool) grantWaiters(changed *Holder) {
	changed.grantOwnWaiters()
	p.grantNewcomers()
}

func (p *Pool) grantNewcomers() {
	for first := p.newcomers.Front(); first != nil; first = p.newcomers.Front() {
		first.Value.(*Holder).grantOwnWaiters()
		if p.newcomers.Front() == first {
			return
		}
	}
}

// grantOwnWaiters also updates the holder's membership in Pool.newcomers. It requires Pool.mutex.
func (h *Holder) grantOwnWaiters() {
	p, queue := h.Pool, h.queue.Load()
	if queue == nil {
		return
	}
	for p.newcomers.Front() == queue.newcomer && queue.waiters.Len() > 0 {
		first := queue.waiters.Front()
		if !h.growReservation(0, first.Value.(*waiter).amount) {
			break
		}
		close(queue.waiters.Remove(first).(*waiter).granted)
		p.removeNewcomer(queue)
	}
	if queue.waiters.Len() == 0 {
		p.removeNewcomer(queue)
		h.queue.Store(nil)
	} else if queue.newcomer == nil && h.used.Load() == 0 {
		queue.newcomer = p.newcomers.PushBack(h)
		p.newcomerCount.Add(1)
	}
}

func (p *Pool) removeNewcomer(queue *waitQueue) {
	if queue.newcomer != nil {
		p.newcomers.Remove(queue.newcomer)
		p.newcomerCount.Add(-1)
		queue.newcomer = nil
	}
}
