package keyindex

import (
	"math"
	"unsafe"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

const (
	// streamCacheDivisor sets the part of the index's memory budget that the cache can take from the filters.
	streamCacheDivisor = 3
	// streamCacheTableCount keeps the doubling of a table short.
	streamCacheTableCount = 1 << 12
	// promotionInterval is that of the bimodal insertion of OfferVersion. Without it, the entries of an earlier owner would stay.
	promotionInterval = 16
)

// StreamCache is a set-associative cache of the versions of streams. It grows with its content, up to its budget.
//
// An entry belongs to an owner, which must store each change of the version before it reads the entry again.
// The entries of an earlier owner are replaced in time.
type StreamCache struct {
	tables     []streamCacheTable // Nil before the first entry.
	sizeBytes  int
	maxBytes   int
	ownerCount uint64
	offerCount uint64
}

type streamCacheOwner struct {
	identity any
	owner    uint64
}

type streamCacheTable struct {
	buckets    []streamCacheBucket // Its length is 0 or a power of two.
	entryCount int
}

// streamCacheBucket has its entries from the newest to the oldest.
type streamCacheBucket [8]streamCacheEntry

// streamCacheEntry has 96 bits of the hash. The choice of its table has 12 more.
type streamCacheEntry struct {
	tag            uint64
	bucketBits     uint32
	versionPlusOne uint32 // 0 in a free entry.
}

// GetStreamCache returns the index's cache, which belongs to its loop.
func (x *Index) GetStreamCache() *StreamCache {
	x.streamCache.maxBytes = int(x.options.MemoryBudgetBytes / streamCacheDivisor)
	return &x.streamCache
}

// GetStreamCacheOwner returns the owner of a log's entries. It is a new one if identity differs from that of the last call,
// or the log has been dropped since.
func (x *Index) GetStreamCacheOwner(logID uint64, identity any) uint64 {
	current, found := x.streamCacheOwners[logID]
	if !found || current.identity != identity {
		if x.streamCacheOwners == nil {
			x.streamCacheOwners = map[uint64]streamCacheOwner{}
		}
		x.streamCache.ownerCount++
		current = streamCacheOwner{identity, x.streamCache.ownerCount}
		x.streamCacheOwners[logID] = current
	}
	return current.owner
}

func (c *StreamCache) findTable(owner uint64, stream StreamKey) (*streamCacheTable, streamCacheEntry) {
	if c.tables == nil {
		c.tables = make([]streamCacheTable, streamCacheTableCount)
	}
	mixed := stream[0] + mixBits(owner)
	return &c.tables[mixed>>32%streamCacheTableCount], streamCacheEntry{tag: stream[1] + owner, bucketBits: uint32(mixed)}
}

func (t *streamCacheTable) getBucket(key streamCacheEntry) *streamCacheBucket {
	return &t.buckets[int(key.bucketBits)&(len(t.buckets)-1)]
}

// findEntry is findIndex in the first bucket of key, or in its second if the first is full without it. No entry is ever
// freed, so the second has none of key before that. With one bucket, a table at its usual load would miss 7% of its entries.
func (t *streamCacheTable) findEntry(key streamCacheEntry) (bucket *streamCacheBucket, index int, found bool) {
	bucket = t.getBucket(key)
	if index, found = bucket.findIndex(key); found || bucket[index].versionPlusOne == 0 {
		return bucket, index, found
	}
	second := &t.buckets[int(key.tag>>32)&(len(t.buckets)-1)]
	if secondIndex, found := second.findIndex(key); found || second[secondIndex].versionPlusOne == 0 {
		return second, secondIndex, found
	}
	return bucket, index, false
}

// findIndex returns the index of the entry of key, or else of the first free entry, or else of the oldest.
func (b *streamCacheBucket) findIndex(key streamCacheEntry) (index int, found bool) {
	for index = range b {
		if b[index].versionPlusOne == 0 {
			return index, false
		}
		if b[index].tag == key.tag && b[index].bucketBits == key.bucketBits {
			return index, true
		}
	}
	return index, false
}

// PrefetchTable prefetches what PrefetchVersion reads.
func (c *StreamCache) PrefetchTable(owner uint64, stream StreamKey) {
	table, _ := c.findTable(owner, stream)
	cpucache.PrefetchValue(table)
}

// PrefetchVersion prefetches what GetVersion reads.
func (c *StreamCache) PrefetchVersion(owner uint64, stream StreamKey) {
	if table, key := c.findTable(owner, stream); len(table.buckets) > 0 {
		cpucache.PrefetchValue(table.getBucket(key))
	}
}

// GetVersion returns the last stored version, unless it has been replaced, and makes its entry the newest.
func (c *StreamCache) GetVersion(owner uint64, stream StreamKey) (version uint64, found bool) {
	table, key := c.findTable(owner, stream)
	if len(table.buckets) == 0 {
		return 0, false
	}
	if bucket, index, found := table.findEntry(key); found && bucket[index].versionPlusOne != math.MaxUint32 {
		bucket.promoteEntry(index)
		return uint64(bucket[0].versionPlusOne - 1), true
	}
	return 0, false
}

// SetVersion stores the version of a stream as the newest entry. One that does not fit an entry is not found later.
func (c *StreamCache) SetVersion(owner uint64, stream StreamKey, version uint64) {
	c.storeVersion(owner, stream, version, true)
}

// OfferVersion is SetVersion, but an entry usually keeps its age, or becomes the oldest. So the logs that a node follows
// take little from those that it leads.
func (c *StreamCache) OfferVersion(owner uint64, stream StreamKey, version uint64) {
	c.offerCount++
	c.storeVersion(owner, stream, version, c.offerCount%promotionInterval == 0)
}

func (c *StreamCache) storeVersion(owner uint64, stream StreamKey, version uint64, isNewest bool) {
	const bucketBytes = int(unsafe.Sizeof(streamCacheBucket{}))
	table, added := c.findTable(owner, stream)
	addedCount := max(len(table.buckets), 1)
	isCrowded := table.entryCount >= len(table.buckets)*len(streamCacheBucket{})*5/8
	if isCrowded && c.sizeBytes+addedCount*bucketBytes <= c.maxBytes {
		c.sizeBytes += addedCount * bucketBytes
		table.resize(len(table.buckets) + addedCount)
	}
	if added.versionPlusOne = uint32(min(version+1, math.MaxUint32)); len(table.buckets) > 0 {
		table.putEntry(added, isNewest)
	}
}

func (t *streamCacheTable) putEntry(added streamCacheEntry, isNewest bool) {
	bucket, index, _ := t.findEntry(added)
	if bucket[index].versionPlusOne == 0 {
		t.entryCount++
	}
	if bucket[index] = added; isNewest {
		bucket.promoteEntry(index)
	}
}

func (b *streamCacheBucket) promoteEntry(index int) {
	promoted := b[index]
	copy(b[1:index+1], b[:index])
	b[0] = promoted
}

func (t *streamCacheTable) resize(bucketCount int) {
	previous := t.buckets
	t.buckets, t.entryCount = make([]streamCacheBucket, bucketCount), 0
	for bucketIndex := range previous {
		for index := len(streamCacheBucket{}) - 1; index >= 0; index-- {
			if stored := previous[bucketIndex][index]; stored.versionPlusOne != 0 {
				t.putEntry(stored, true)
			}
		}
	}
}
