package leader

import (
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// The functions of this file prefetch what the later stages of a batch of appends will access. They change no result.

func prefetchOperations(operations []*operation) {
	for _, op := range operations {
		cpucache.PrefetchValue(op)
	}
	for _, op := range operations {
		cpucache.PrefetchValue(op.tenant)
		cpucache.PrefetchValue(op.request)
	}
}

// prefetchSubmissions works in passes, so that the cache misses of different requests overlap.
func (s *Set) prefetchSubmissions(requests []*nodeapi.Append) {
	for _, request := range requests {
		cpucache.PrefetchValue(request)
	}
	var tenants [cpucache.BatchSize]*tenant
	for index, request := range requests {
		tenants[index] = s.findRoutedTenant(request.TenantID)
		cpucache.PrefetchValue(tenants[index])
		cpucache.PrefetchValue(request.Pipeline)
		cpucache.PrefetchSlice(request.Key)
	}
	for index, request := range requests {
		if t := tenants[index]; t != nil {
			cpucache.PrefetchValue(t.share)
			cpucache.PrefetchValue(t.applied)
			cpucache.PrefetchValue(t.leadership.locks.getBucket(request.PreparedKey.Hash))
			s.keys.PrefetchGet(t.logID, request.PreparedKey.Hash)
		}
	}
}

// prefetchPayloadBytes is the part of a record to prefetch. The processor detects the rest as a stream.
const prefetchPayloadBytes = 1024

// prefetchAdmissions prefetches the newest pending appends, which a round usually admits.
func (leadership *Leadership) prefetchAdmissions() {
	operations := leadership.pending.recent[max(len(leadership.pending.recent)-cpucache.BatchSize, 0):]
	prefetchOperations(operations)
	for _, op := range operations {
		cpucache.PrefetchValue(op.tenant.share)
		if op.request != nil && len(op.request.Records) > 0 {
			first := op.request.Records[0]
			cpucache.PrefetchSlice(first[:min(len(first), prefetchPayloadBytes)])
		}
	}
}
