package logstore

import (
	"fmt"

	"github.com/hollowmere/fairlog/internal/platform/memorybudget"
)

// A task holds at least one whole append, which can exceed its store's part of Options.CacheBytes. It reserves that excess
// from a budget of all Siblings. See journal/bugs/shards-multiply-compaction-memory.md.

// maxUnreservedAppendBytes exceeds the size of a point append.
const maxUnreservedAppendBytes = 128 << 10

// MaxUnreservedUploadBytes is the size up to which ReadForUpload allocates an append that exceeds its destination.
const MaxUnreservedUploadBytes = 1 << 20

// appendBudgets has one budget for each priority of disk work, so that no task waits for the memory of a slower one.
type appendBudgets struct{ sorts, compactions, reads, copies *memorybudget.Budget }

func newAppendBudgets(totalCacheBytes int) appendBudgets {
	return appendBudgets{
		sorts: memorybudget.New(totalCacheBytes / 4), compactions: memorybudget.New(totalCacheBytes / 8),
		reads: memorybudget.New(totalCacheBytes / 16), copies: memorybudget.New(totalCacheBytes / 16),
	}
}

// AppendSizeError is the result of a ReadForUpload whose first append needs a larger destination.
type AppendSizeError struct{ SizeBytes int }

func (e *AppendSizeError) Error() string {
	return fmt.Sprintf("the append has %d bytes, which exceed the destination", e.SizeBytes)
}

func (c *compaction) getBudget(s *Store) *memorybudget.Budget {
	if c.isRun {
		return s.options.Siblings.budgets.sorts
	}
	return s.options.Siblings.budgets.compactions
}

// awaitMemory reports whether the next step must wait for the memory of large appends, and then calls resume later.
func (c *compaction) awaitMemory(s *Store, resume func()) bool {
	sizeBytes := c.window.excessBytes
	if sizeBytes == c.reservedBytes {
		return false
	}
	c.getBudget(s).Reserve(s.loop, sizeBytes, func() {
		c.reservedBytes = sizeBytes
		resume()
	})
	return true
}

// releaseWindow frees a finished window that has needed a reservation.
func (c *compaction) releaseWindow(s *Store) {
	if c.reservedBytes > 0 {
		c.getBudget(s).Release(c.reservedBytes)
		c.window, c.unwritten, c.reservedBytes = window{}, nil, 0
	}
}

// getUnreservedBytes returns the size up to which the read's result needs no grant.
func (r *readRequest) getUnreservedBytes() int {
	if r.isUpload { // Its destination is small at the end of an object, where a grant would delay the other logs.
		return max(r.maxBytes, MaxUnreservedUploadBytes)
	}
	return max(r.maxBytes, maxUnreservedAppendBytes)
}

// takeGrant reports whether request has got the memory of its large append. Otherwise a later activateReads gets it.
func (r *readScheduler) takeGrant(request *readRequest) bool {
	sizeBytes := request.reservedBytes
	if sizeBytes <= r.grantedBytes {
		request.grantedBytes, r.grantedBytes = r.grantedBytes, 0
		return true
	}
	if !r.awaitsGrant {
		r.awaitsGrant = true
		r.budget.Reserve(r.store.loop, sizeBytes, func() {
			r.awaitsGrant, r.grantedBytes = false, sizeBytes
			r.activateReads()
			r.budget.Release(r.grantedBytes) // It is 0 unless the read has ended, or another log's has passed it.
			r.grantedBytes = 0
		})
	}
	return false
}

func (r *readScheduler) releaseGrant(request *readRequest) {
	if request.grantedBytes > 0 {
		r.budget.Release(request.grantedBytes)
		request.grantedBytes = 0
	}
}
