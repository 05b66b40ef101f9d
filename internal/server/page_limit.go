package server

import "github.com/hollowmere/fairlog/internal/platform/fairpool"

// A page may be shorter than max_bytes. So a read waits for the tenantlimit.ResponseBytes of other tenants only if its
// first append needs them. See journal/bugs/stalled-readers-delay-other-tenants.md.

// computePageLimit returns the largest max_bytes of a page that is to be reserved in pool.
// It leaves the last quarter to first appends, which no max_bytes can shorten.
func computePageLimit(pool *fairpool.Pool) int {
	return max((pool.GetCapacity()*3/4-pool.GetUsed())/fairpool.FreeDivisor, smallResponseBytes)
}

// reduceReadBytes returns the max_bytes of the next attempt, after holder could not reserve sizeBytes for a page of maxBytes.
// It returns 0 if the read is to wait instead, because only the holder's own pages are at its limit.
func reduceReadBytes(holder *fairpool.Holder, maxBytes uint32, sizeBytes int) uint32 {
	if holder.GetUsed() > 0 && !holder.Pool.IsScarce() {
		return 0
	}
	// The memory of a forwarded page is a multiple of its max_bytes.
	targetBytes := min(computePageLimit(holder.Pool), sizeBytes/2)
	return uint32(max(min(int(maxBytes), sizeBytes)*targetBytes/sizeBytes, 1))
}
