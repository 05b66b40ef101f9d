package groupstate

import "sync/atomic"

// tenantHints predicts the tenant of a log for a goroutine that cannot read the State. Apply verifies each prediction.
//
// A slot, which the low bits of the log ID select, has the number of IDs between the tenant's and the log's. That is 0
// for a tenant's first log, so any number of such logs can share a slot. It is safe for concurrent use.
type tenantHints [1 << 16]atomic.Uint64

func (h *tenantHints) predictTenantID(logID uint64) uint64 {
	return logID - 1 - h[uint16(logID)].Load()
}

func (h *tenantHints) recordTenantID(logID, tenantID uint64) {
	h[uint16(logID)].Store(logID - 1 - tenantID)
}
