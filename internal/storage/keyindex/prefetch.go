package keyindex

import "github.com/hollowmere/fairlog/internal/platform/cpucache"

// PrefetchGet prefetches the buckets that Get reads, and what PrefetchLog reads.
func (x *Index) PrefetchGet(logID uint64, hash Hash) {
	cpucache.PrefetchValue(x.logs.GetHomeSlot(logID))
	for _, table := range x.memtables {
		cpucache.PrefetchValue(table.getBucket(hash, 0))
	}
}

// PrefetchPut prefetches the bucket that Put changes, and what PrefetchLog reads.
func (x *Index) PrefetchPut(logID uint64, hash Hash) {
	cpucache.PrefetchValue(x.logs.GetHomeSlot(logID))
	if x.activeMemtable != nil {
		cpucache.PrefetchValue(x.activeMemtable.getBucket(hash, 0))
	}
}

// PrefetchStreamVersion prefetches the bucket that PutStreamVersion changes.
func (x *Index) PrefetchStreamVersion(stream StreamKey, version uint64) {
	if x.activeMemtable != nil {
		cpucache.PrefetchValue(x.activeMemtable.getBucket(stream.makeEntryKey(version).Hash, 0))
	}
}

// PrefetchLog prefetches the state of a log.
func (x *Index) PrefetchLog(logID uint64) {
	if log := x.logs.Get(logID); log != nil {
		cpucache.PrefetchValue(&log.logLookup)
	}
}
