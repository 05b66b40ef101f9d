package server

import (
	"context"
	"slices"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// sharedOwner is the owner of requests that belong to no one tenant. It has no limit of its own.
	sharedOwner = 0

	budgetRetryDelay = 500 * time.Millisecond
)

// budget is a weighted semaphore that is fair between tenants. A tenant holds at most
// 1/tenantDivisor of the capacity, or one larger reservation. Freed capacity goes to the waiting
// tenant that holds the least, and within a tenant to the oldest request.
type budget struct {
	capacity       int
	maxWaiterCount int

	mutex       sync.Mutex
	used        int
	usedByOwner map[uint64]int
	waiters     map[uint64][]*budgetWaiter
	waiterCount int
	sequence    uint64
}

type budgetWaiter struct {
	amount   int
	sequence uint64
	granted  chan struct{}
}

func newBudget(capacity, maxWaiterCount int) *budget {
	return &budget{
		capacity: capacity, maxWaiterCount: maxWaiterCount,
		usedByOwner: map[uint64]int{}, waiters: map[uint64][]*budgetWaiter{},
	}
}

// tryAcquire reserves amount if that needs no waiting.
func (b *budget) tryAcquire(owner uint64, amount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.tryAcquireLocked(owner, amount)
}

func (b *budget) tryAcquireLocked(owner uint64, amount int) bool {
	if len(b.waiters[owner]) > 0 || !b.fitsOwnerLimit(owner, amount) || !b.fitsCapacity(amount) {
		return false
	}
	if next, ok := b.findNextOwner(); ok && b.usedByOwner[next] <= b.usedByOwner[owner] {
		return false
	}
	b.addUsage(owner, amount)
	return true
}

// acquire reserves amount. It refuses if too many requests wait, or if ctx ends first.
func (b *budget) acquire(ctx context.Context, owner uint64, amount int) *fairlogv1.Failure {
	b.mutex.Lock()
	if b.tryAcquireLocked(owner, amount) {
		b.mutex.Unlock()
		return nil
	}
	if b.waiterCount >= b.maxWaiterCount || len(b.waiters[owner]) >= b.maxWaiterCount/tenantDivisor {
		b.mutex.Unlock()
		return newThrottled("too many requests are waiting for this node's request memory")
	}
	b.sequence++
	waiter := &budgetWaiter{amount: amount, sequence: b.sequence, granted: make(chan struct{})}
	b.waiters[owner] = append(b.waiters[owner], waiter)
	b.waiterCount++
	b.mutex.Unlock()

	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index := slices.Index(b.waiters[owner], waiter); index >= 0 {
		b.removeWaiter(owner, index)
	} else {
		b.addUsage(owner, -amount)
	}
	b.grantWaiters()
	return newThrottled("the deadline passed while the request waited for this node's request memory")
}

func (b *budget) release(owner uint64, amount int) {
	if amount == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addUsage(owner, -amount)
	b.grantWaiters()
}

func (b *budget) getUsed() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.used
}

// isDelayingOthers reports whether a request waits for capacity that owner holds.
func (b *budget) isDelayingOthers(owner uint64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	_, isCapacityShort := b.findNextOwner()
	return isCapacityShort || len(b.waiters[owner]) > 0
}

// hasHeadroom reports whether under half of the capacity and of owner's limit are in use.
func (b *budget) hasHeadroom(owner uint64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.used < b.capacity/2 && b.usedByOwner[owner] < b.capacity/tenantDivisor/2
}

func (b *budget) fitsCapacity(amount int) bool { return b.used == 0 || b.used+amount <= b.capacity }

func (b *budget) fitsOwnerLimit(owner uint64, amount int) bool {
	used := b.usedByOwner[owner]
	return owner == sharedOwner || used == 0 || used+amount <= b.capacity/tenantDivisor
}

func (b *budget) addUsage(owner uint64, amount int) {
	b.used += amount
	if b.usedByOwner[owner] += amount; b.usedByOwner[owner] == 0 {
		delete(b.usedByOwner, owner)
	}
}

// findNextOwner returns the owner whose oldest waiter is next, among those within their own limit.
func (b *budget) findNextOwner() (next uint64, found bool) {
	for owner, queue := range b.waiters {
		if !b.fitsOwnerLimit(owner, queue[0].amount) {
			continue
		}
		used, nextUsed := b.usedByOwner[owner], b.usedByOwner[next]
		if !found || used < nextUsed || used == nextUsed && queue[0].sequence < b.waiters[next][0].sequence {
			next, found = owner, true
		}
	}
	return next, found
}

func (b *budget) grantWaiters() {
	for {
		owner, found := b.findNextOwner()
		if !found || !b.fitsCapacity(b.waiters[owner][0].amount) {
			return
		}
		waiter := b.waiters[owner][0]
		b.removeWaiter(owner, 0)
		b.addUsage(owner, waiter.amount)
		close(waiter.granted)
	}
}

func (b *budget) removeWaiter(owner uint64, index int) {
	b.waiterCount--
	if b.waiters[owner] = slices.Delete(b.waiters[owner], index, index+1); len(b.waiters[owner]) == 0 {
		delete(b.waiters, owner)
	}
}
