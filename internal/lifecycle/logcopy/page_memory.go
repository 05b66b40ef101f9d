package logcopy

import (
	"sync"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// maxCopyMemoryBytes is the memory of a copy that stores one page and fetches the next. A page is at least one whole
// append, and its size is unknown before it is read.
const maxCopyMemoryBytes = 2 * fairlogv1.MaxPayloadBytes

// pageBudget limits the memory of one kind of copies in all shards of a node. Equal parts would not do, because each
// must have room for one copy.
type pageBudget struct {
	mutex                 sync.Mutex
	limitBytes, usedBytes uint64
}

// pageAccount is one shard's use of a pageBudget.
type pageAccount struct {
	budget    *pageBudget
	usedBytes uint64
}

// openAccount adds limitBytes to the budget. It must precede the use of any account.
func (b *pageBudget) openAccount(limitBytes uint64) pageAccount {
	b.limitBytes += limitBytes
	return pageAccount{budget: b}
}

func (a *pageAccount) setUsedBytes(usedBytes uint64) {
	if usedBytes != a.usedBytes {
		a.budget.mutex.Lock()
		defer a.budget.mutex.Unlock()
		a.budget.usedBytes, a.usedBytes = a.budget.usedBytes-a.usedBytes+usedBytes, usedBytes
	}
}

// reserveBytes reports whether it has added sizeBytes to the account. The node's only copy always fits.
func (a *pageAccount) reserveBytes(sizeBytes uint64) bool {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if sizeBytes > 0 && b.usedBytes > 0 && b.usedBytes+sizeBytes > b.limitBytes {
		return false
	}
	b.usedBytes, a.usedBytes = b.usedBytes+sizeBytes, a.usedBytes+sizeBytes
	return true
}

// SetMoveCount records the number of tenant moves that the shard runs.
func (s *Service) SetMoveCount(count int) {
	s.moveMemory.setUsedBytes(uint64(count) * maxCopyMemoryBytes)
}

// ReserveMoveMemory reports whether the node has memory for another move, which it counts until the next SetMoveCount.
func (s *Service) ReserveMoveMemory() bool { return s.moveMemory.reserveBytes(maxCopyMemoryBytes) }
