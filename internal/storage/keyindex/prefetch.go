package keyindex

import "github.com/hollowmere/fairlog/internal/platform/cpucache"

// PrefetchGet prefetches what Get reads for a key that a Screen has marked.
func (x *Index) PrefetchGet(logID uint64, hash Hash) { x.prefetchBuckets(logID, hash, x.memtables) }

// PrefetchLog prefetches what the next call for a log needs to find its state.
func (x *Index) PrefetchLog(logID uint64) { x.logs.Prefetch(logID) }

// PrefetchPut prefetches what Put changes.
func (x *Index) PrefetchPut(logID uint64, hash Hash) {
	x.prefetchBuckets(logID, hash, x.memtables[max(len(x.memtables)-1, 0):])
}

func (x *Index) prefetchBuckets(logID uint64, hash Hash, memtables []*memtable) {
	cpucache.PrefetchValue(x.logs.Get(logID))
	for _, table := range memtables {
		cpucache.PrefetchValue(table.getBucket(hash, 0))
	}
}
