package tenantlimit

import "github.com/hollowmere/fairlog/internal/platform/cpucache"

// The goroutines of all streams of a tenant write its account in turn, so it is seldom in the caller's CPU cache.

// PrefetchAccount adds what the admission and the result of an append access to prefetcher.
func (a *Account) PrefetchAccount(prefetcher *cpucache.Prefetcher) {
	cpucache.AddValue(prefetcher, &a.throttle)
	cpucache.AddValue(prefetcher, &a.holders[AppendBytes])
	cpucache.AddValue(prefetcher, &a.weight)
	cpucache.AddValue(prefetcher, &a.meter)
	cpucache.AddValue(prefetcher, &a.route)
}

// PrefetchRoute adds what FindInbox reads to prefetcher. It follows PrefetchAccount.
func (a *Account) PrefetchRoute(prefetcher *cpucache.Prefetcher) {
	cpucache.AddValue(prefetcher, a.route.Load())
}

// GetAccount returns the account that has admitted r.
func (r *Append) GetAccount() *Account { return r.account }
