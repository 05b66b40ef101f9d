package leader

import (
	"slices"
	"unsafe"

	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// The functions of this file prefetch what the later stages of a batch of appends will access. They change no result.

const (
	// A stream's append is its own sink, whose result lies within sinkBytes after the request.
	sinkBytes = 128
	// maxPrefetchedAdmissions of a round fit in a core's cache.
	maxPrefetchedAdmissions = 512
)

func prefetchOperations(operations []*operation) {
	for _, op := range operations {
		cpucache.PrefetchValue(op)
	}
	for _, op := range operations {
		cpucache.PrefetchValue(op.tenant)
		cpucache.PrefetchPrefix(op.request, unsafe.Sizeof(*op.request)+sinkBytes)
		op.prefetchPins()
	}
}

func (op *operation) prefetchPins() {
	for _, stream := range op.streams {
		cpucache.PrefetchValue(stream)
	}
}

// prefetchUnpins follows prefetchOperations.
func prefetchUnpins(operations []*operation) {
	for _, op := range operations {
		for _, stream := range op.streams {
			cpucache.PrefetchValue(op.tenant.streams.pins.getBucket(stream.key))
		}
	}
}

// prefetchSubmissions works in passes, so that the cache misses of different requests overlap.
func (s *Set) prefetchSubmissions(requests []*nodeapi.Append) {
	for _, request := range requests {
		cpucache.PrefetchValue(request)
	}
	for _, request := range requests {
		cpucache.PrefetchValue(s.routes.tenants.GetHomeSlot(request.TenantID))
	}
	for _, op := range s.idleOperations[max(len(s.idleOperations)-len(requests), 0):] {
		cpucache.PrefetchValue(op)
	}
	var tenants [cpucache.BatchSize]*tenant
	hasStreams := false
	for index, request := range requests {
		tenants[index] = s.findRoutedTenant(request.TenantID)
		cpucache.PrefetchValue(tenants[index])
		cpucache.PrefetchValue(request.Pipeline)
		cpucache.PrefetchSlice(request.Key)
		if request.Streams != nil {
			cpucache.PrefetchValue(request.Streams)
			hasStreams = true
		}
	}
	for index, request := range requests {
		if t := tenants[index]; t != nil {
			cpucache.PrefetchValue(t.share)
			cpucache.PrefetchValue(t.applied)
			cpucache.PrefetchValue(t.leadership.locks.getBucket(request.PreparedKey.Hash))
			s.keys.PrefetchGet(t.logID, request.PreparedKey.Hash)
		}
	}
	for _, t := range tenants[:len(requests)] {
		if t != nil {
			s.keys.PrefetchLog(t.logID)
		}
	}
	if hasStreams {
		s.prefetchStreams(requests, tenants[:])
	}
}

func (s *Set) prefetchStreams(requests []*nodeapi.Append, tenants []*tenant) {
	cache := s.keys.GetStreamCache()
	visitStreams := func(visit func(*tenantStreams, keyindex.StreamKey)) {
		for index, request := range requests {
			if t := tenants[index]; t != nil && t.streams != nil && request.Streams != nil {
				for streamIndex := range request.Streams.Streams {
					visit(t.streams, request.Streams.Streams[streamIndex].Key)
				}
			}
		}
	}
	visitStreams(func(streams *tenantStreams, key keyindex.StreamKey) {
		cache.PrefetchTable(streams.cacheOwner, key)
		cpucache.PrefetchValue(streams.pins.getBucket(key))
	})
	visitStreams(func(streams *tenantStreams, key keyindex.StreamKey) { cache.PrefetchVersion(streams.cacheOwner, key) })
}

// prefetchAdmissions prefetches the newest pending appends, which a round usually admits.
func (leadership *Leadership) prefetchAdmissions() {
	recent, maxCount := leadership.pending.operations, max(maxPrefetchedAdmissions/len(leadership.set.leaderships), cpucache.BatchSize)
	for operations := range slices.Chunk(recent[max(len(recent)-maxCount, 0):], cpucache.BatchSize) {
		prefetchOperations(operations)
		for _, op := range operations {
			cpucache.PrefetchValue(op.tenant.share)
			cpucache.PrefetchValue(op.tenant.applied)
		}
	}
}
