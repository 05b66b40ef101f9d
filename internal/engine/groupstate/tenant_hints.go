package groupstate

import "sync/atomic"

// tenantHints predicts the tenant of a log for a goroutine that cannot read the State. Apply verifies each prediction.
//
// A slot, which the low bits of the log ID select, has the number of IDs between the tenant's and the log's. That is 0
// for a tenant's first log, so any number of such logs can share a slot. It is safe for concurrent use.
type tenantHints struct {
	// usedBits has a bit for each 16 slots with equal low bits, which is set once one of them is written.
	// Unlike the slots, it stays in the CPU cache.
	usedBits [64]atomic.Uint64
	slots    [1 << 16]atomic.Uint64
}

func (h *tenantHints) findUsedBit(logID uint64) (word *atomic.Uint64, mask uint64) {
	return &h.usedBits[logID/64%64], 1 << (logID % 64)
}

func (h *tenantHints) predictTenantID(logID uint64) uint64 {
	if word, mask := h.findUsedBit(logID); word.Load()&mask == 0 {
		return logID - 1
	}
	return logID - 1 - h.slots[uint16(logID)].Load()
}

func (h *tenantHints) recordTenantID(logID, tenantID uint64) {
	h.slots[uint16(logID)].Store(logID - 1 - tenantID)
	word, mask := h.findUsedBit(logID)
	word.Or(mask)
}
