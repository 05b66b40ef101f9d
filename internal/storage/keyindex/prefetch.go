package keyindex

import (
	"unsafe"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// PrefetchLogSlot adds to p what PrefetchGet and PrefetchPut read.
func (x *Index) PrefetchLogSlot(p *cpucache.Prefetcher, logID uint64) { x.logs.Prefetch(p, logID) }

// PrefetchGet adds to p what Get reads for a key that a Screen has marked.
func (x *Index) PrefetchGet(p *cpucache.Prefetcher, logID uint64, hash Hash) {
	cpucache.AddPrefix(p, x.logs.Get(logID), unsafe.Offsetof(logState{}.runSearchCount))
	for _, table := range x.memtables {
		cpucache.AddValue(p, table.getBucket(hash, 0))
	}
}

// PrefetchPut adds to p the state of a log that Put changes.
func (x *Index) PrefetchPut(p *cpucache.Prefetcher, logID uint64) {
	cpucache.AddPrefix(p, x.logs.Get(logID), unsafe.Offsetof(logState{}.horizon))
}

// PrefetchSpace adds to p the memory that the next count calls of Put write.
func (x *Index) PrefetchSpace(p *cpucache.Prefetcher, count int) {
	if m := x.activeMemtable; m != nil && m.entryCount/chunkEntries < len(m.chunks) {
		cpucache.AddSpace(p, m.chunks[m.entryCount/chunkEntries][:m.entryCount%chunkEntries], count)
	}
}
