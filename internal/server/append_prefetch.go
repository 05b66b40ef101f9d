package server

import "github.com/hollowmere/fairlog/internal/platform/cpucache"

// The functions of this file overlap the cache misses of a batch of appends. They change no result.

// prefetchTenants prefetches what addAppend accesses, for at most maxSubmittedAppends appends.
func (s *appendSubmitter) prefetchTenants(appends []encodedAppend) {
	var buffer [maxSubmittedAppends]*streamTenant
	var prefetcher cpucache.Prefetcher
	tenants := buffer[:0]
	for index := range appends {
		if tenant := s.findCachedTenant(appends[index].tenantName); tenant != nil {
			tenants = append(tenants, tenant)
			cpucache.AddValue(&prefetcher, tenant)
		}
	}
	prefetcher.Run()
	for _, tenant := range tenants {
		tenant.account.PrefetchAccount(&prefetcher)
	}
	prefetcher.Run()
}

// prefetchCompleted prefetches what the reader and the event loop have written.
func prefetchCompleted(completed []*streamAppend) {
	var prefetcher cpucache.Prefetcher
	for _, finished := range completed {
		cpucache.AddValue(&prefetcher, finished)
	}
	prefetcher.Run()
	for _, finished := range completed {
		cpucache.AddValue(&prefetcher, finished.tenant)
		finished.GetAccount().PrefetchAccount(&prefetcher)
	}
	prefetcher.Run()
}
