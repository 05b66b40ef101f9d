// Package memorybudget divides memory among the tasks of a node's event loops, in the order of their requests.
package memorybudget

import (
	"sync"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
)

// Budget admits reservations up to its limit. One that exceeds the limit is admitted alone, so that minimum applies once
// for a node, whatever its number of loops. It is safe for concurrent use.
//
// A task must not wait for a reservation while it holds one.
type Budget struct {
	limitBytes int

	mutex     sync.Mutex
	usedBytes int
	waiters   []waiter
}

type waiter struct {
	sizeBytes int
	loop      eventloop.Loop
	granted   func()
}

// New returns an unused Budget.
func New(limitBytes int) *Budget { return &Budget{limitBytes: limitBytes} }

// Reserve posts granted to loop once sizeBytes are reserved. The caller must then Release them.
func (b *Budget) Reserve(loop eventloop.Loop, sizeBytes int, granted func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waiters = append(b.waiters, waiter{sizeBytes, loop, granted})
	b.grantReservations()
}

// TryReserve reports whether it has reserved sizeBytes without a wait. The caller must then Release them.
func (b *Budget) TryReserve(sizeBytes int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isGranted := len(b.waiters) == 0 && b.hasRoomFor(sizeBytes)
	if isGranted {
		b.usedBytes += sizeBytes
	}
	return isGranted
}

func (b *Budget) hasRoomFor(sizeBytes int) bool {
	return b.usedBytes == 0 || b.usedBytes+sizeBytes <= b.limitBytes
}

// Release returns sizeBytes of a reservation.
func (b *Budget) Release(sizeBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedBytes -= sizeBytes
	b.grantReservations()
}

// GetUsedBytes returns the sum of the granted reservations.
func (b *Budget) GetUsedBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}

func (b *Budget) grantReservations() {
	for len(b.waiters) > 0 && b.hasRoomFor(b.waiters[0].sizeBytes) {
		next := fifo.PopFirst(&b.waiters)
		b.usedBytes += next.sizeBytes
		next.loop.Post(next.granted)
	}
}
