package leader

import (
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// The functions of this file prefetch what the later stages of a batch of appends will access. They change no result.

// PrefetchItems implements admission.Source.
func (term *Term) PrefetchItems(items []*admission.Item) {
	operations := make([]*operation, 0, cpucache.BatchSize)
	for _, item := range items {
		if op, ok := item.Owner.(*operation); ok {
			operations = append(operations, op)
		}
	}
	prefetchOperations(operations)
	for _, op := range operations {
		cpucache.PrefetchValue(op.tenant.record)
		cpucache.PrefetchSlice(op.request.Key)
		if records := op.request.Records; len(records) > 0 {
			cpucache.PrefetchSlice(records[0][:min(len(records[0]), maxPrefetchBytes)])
		}
	}
}

// maxPrefetchBytes is the part of a record to prefetch. The processor detects the rest as a stream.
const maxPrefetchBytes = 1024

func prefetchOperations(operations []*operation) {
	for _, op := range operations {
		cpucache.PrefetchValue(op)
	}
	for _, op := range operations {
		cpucache.PrefetchValue(op.tenant)
		cpucache.PrefetchValue(op.request)
	}
}
