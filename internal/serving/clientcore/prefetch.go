package clientcore

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// The caller, the sender and the receiver write a call and its tenant in turn, usually on three cores.
// Prefetching a batch overlaps its cache misses. See journal/commit-latency.md.

func prefetchSubmitted(calls []*call) {
	for _, call := range calls {
		cpucache.PrefetchValue(call)
	}
	for _, call := range calls {
		cpucache.PrefetchValue(call.tenant)
	}
}

// prefetchCalls requires Client.mutex.
func (s *appendStream) prefetchCalls(results []*fairlogv1.AppendResult) {
	calls := &s.inFlight.calls
	var prefetcher cpucache.Prefetcher
	for _, result := range results {
		calls.Prefetch(&prefetcher, result.RequestId)
	}
	prefetcher.Run()
	for _, result := range results {
		cpucache.PrefetchValue(calls.Get(result.RequestId))
	}
	for _, result := range results {
		if call := calls.Get(result.RequestId); call != nil {
			cpucache.PrefetchValue(call.tenant)
			cpucache.PrefetchValue(&s.client.activeCalls.entries[call.activeIndex])
		}
	}
}
