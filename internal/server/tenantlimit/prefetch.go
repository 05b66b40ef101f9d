package tenantlimit

import (
	"unsafe"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// The goroutines of all streams of a tenant write its account in turn, so it is seldom in the caller's CPU cache.

// PrefetchAccount adds what the admission and the result of an append access to prefetcher.
func (a *Account) PrefetchAccount(prefetcher *cpucache.Prefetcher) {
	cpucache.AddPrefix(prefetcher, a, unsafe.Offsetof(a.holders)+uintptr(AppendBytes+1)*unsafe.Sizeof(a.holders[0]))
}

// GetAccount returns the account that has admitted r.
func (r *Append) GetAccount() *Account { return r.account }
