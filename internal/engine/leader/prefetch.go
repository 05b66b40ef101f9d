package leader

import (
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
