package sdk

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// The caller, the sender and the receiver write a call and its tenant in turn, usually on three cores.
// Prefetching a batch overlaps its cache misses. See journal/commit-latency.md.

// maxPrefetchedBytes is the part of a record after which the processor prefetches by itself.
const maxPrefetchedBytes = 2 << 10

func prefetchSubmitted(calls []*call) {
	var prefetcher cpucache.Prefetcher
	for _, call := range calls {
		cpucache.AddValue(&prefetcher, call)
	}
	prefetcher.Run()
	for _, call := range calls {
		cpucache.AddValue(&prefetcher, call.tenant)
		cpucache.AddSlice(&prefetcher, call.request.Records[:1])
	}
	prefetcher.Run()
}

// prefetchCalls requires Client.mutex.
func (s *appendStream) prefetchCalls(results []*fairlogv1.AppendResult) {
	calls := &s.inFlight.calls
	var prefetcher cpucache.Prefetcher
	for _, result := range results {
		cpucache.AddValue(&prefetcher, calls.GetHomeSlot(result.RequestId))
	}
	prefetcher.Run()
	for _, result := range results {
		cpucache.AddValue(&prefetcher, calls.Get(result.RequestId))
	}
	prefetcher.Run()
	for _, result := range results {
		if call := calls.Get(result.RequestId); call != nil {
			cpucache.AddValue(&prefetcher, call.tenant)
			cpucache.AddValue(&prefetcher, &s.client.activeCalls.entries[call.activeIndex])
		}
	}
	prefetcher.Run()
}

// prefetchPayloads covers the first record of each call.
func prefetchPayloads(calls []*call) {
	var prefetcher cpucache.Prefetcher
	for _, call := range calls {
		record := call.request.Records[0]
		cpucache.AddSlice(&prefetcher, record[:min(len(record), maxPrefetchedBytes)])
	}
	prefetcher.Run()
}
