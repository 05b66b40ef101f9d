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
	// ownerClassCount is the number of groups of owners whose entries are counted.
	ownerClassCount = 1 << 12
	// An owner with over 1/largeOwnerFactor of the entries replaces none of an owner that has under 1/largeOwnerFactor of its own.
	// Equal parts would give the logs that a node follows as much as those that it leads.
	largeOwnerFactor = 4
	bucketEntryCount = 7
)

// StreamCache is a set-associative cache of the versions of streams. It grows with its content, up to its budget.
//
// An entry belongs to an owner, which must store each change of the version before it reads the entry again.
// The entries of an earlier owner are replaced in time.
type StreamCache struct {
	tables     []streamCacheTable           // Nil before the first entry.
	classes    *[ownerClassCount]ownerClass // Nil before the first owner or entry.
	entryCount int
	sizeBytes  int
	maxBytes   int
	ownerCount uint64
	offerCount uint64
}

// ownerClass counts the current owners with one remainder of ownerClassCount, and the entries of those and of earlier ones.
type ownerClass struct{ ownerCount, entryCount int }

type streamCacheOwner struct {
	identity any
	owner    uint64
}

type streamCacheTable struct {
	buckets    []streamCacheBucket // Its length is 0 or a power of two.
	entryCount int
}

// streamCacheBucket has its entries from the newest to the oldest, in two cache lines.
type streamCacheBucket struct {
	entries [bucketEntryCount]streamCacheEntry
	classes [bucketEntryCount]uint16 // Of the entries' owners.
}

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
		x.releaseStreamCacheOwner(logID)
		x.streamCache.ownerCount++
		x.streamCache.getClass(x.streamCache.ownerCount).ownerCount++
		current = streamCacheOwner{identity, x.streamCache.ownerCount}
		x.streamCacheOwners[logID] = current
	}
	return current.owner
}

func (x *Index) releaseStreamCacheOwner(logID uint64) {
	if current, found := x.streamCacheOwners[logID]; found {
		x.streamCache.getClass(current.owner).ownerCount--
		delete(x.streamCacheOwners, logID)
	}
}

func (c *StreamCache) getClass(owner uint64) *ownerClass {
	if c.classes == nil {
		c.classes = new([ownerClassCount]ownerClass)
	}
	return &c.classes[owner%ownerClassCount]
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
	if index, found = bucket.findIndex(key); found || bucket.entries[index].versionPlusOne == 0 {
		return bucket, index, found
	}
	second := &t.buckets[int(key.tag>>32)&(len(t.buckets)-1)]
	if secondIndex, found := second.findIndex(key); found || second.entries[secondIndex].versionPlusOne == 0 {
		return second, secondIndex, found
	}
	return bucket, index, false
}

// findIndex returns the index of the entry of key, or else of the first free entry, or else of the oldest.
func (b *streamCacheBucket) findIndex(key streamCacheEntry) (index int, found bool) {
	for index = range b.entries {
		if b.entries[index].versionPlusOne == 0 {
			return index, false
		}
		if b.entries[index].tag == key.tag && b.entries[index].bucketBits == key.bucketBits {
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
	if bucket, index, found := table.findEntry(key); found && bucket.entries[index].versionPlusOne != math.MaxUint32 {
		bucket.promoteEntry(index)
		return uint64(bucket.entries[0].versionPlusOne - 1), true
	}
	return 0, false
}

// SetVersion stores the version of a stream as the newest entry. It is not found later if it does not fit an entry, or
// could only replace those of much smaller owners.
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
	isCrowded := table.entryCount >= len(table.buckets)*bucketEntryCount*5/8
	if isCrowded && c.sizeBytes+addedCount*bucketBytes <= c.maxBytes {
		c.sizeBytes += addedCount * bucketBytes
		c.resizeTable(table, len(table.buckets)+addedCount)
	}
	if added.versionPlusOne = uint32(min(version+1, math.MaxUint32)); len(table.buckets) > 0 {
		c.putEntry(table, added, uint16(owner%ownerClassCount), isNewest)
	}
}

func (c *StreamCache) putEntry(table *streamCacheTable, added streamCacheEntry, class uint16, isNewest bool) {
	owner := c.getClass(uint64(class))
	bucket, index, found := table.findEntry(added)
	if bucket.entries[index].versionPlusOne == 0 {
		table.entryCount++
		c.entryCount++
	} else {
		for !found && !c.mayReplace(owner, &c.classes[bucket.classes[index]]) {
			if index--; index < 0 {
				return
			}
		}
		c.classes[bucket.classes[index]].entryCount--
	}
	owner.entryCount++
	if bucket.entries[index], bucket.classes[index] = added, class; isNewest {
		bucket.promoteEntry(index)
	}
}

func (c *StreamCache) mayReplace(owner, victim *ownerClass) bool {
	return victim.ownerCount == 0 || owner.entryCount <= max(c.entryCount/largeOwnerFactor, victim.entryCount*largeOwnerFactor)
}

func (b *streamCacheBucket) promoteEntry(index int) {
	promoted, class := b.entries[index], b.classes[index]
	copy(b.entries[1:index+1], b.entries[:index])
	copy(b.classes[1:index+1], b.classes[:index])
	b.entries[0], b.classes[0] = promoted, class
}

func (c *StreamCache) resizeTable(table *streamCacheTable, bucketCount int) {
	previous := table.buckets
	c.entryCount -= table.entryCount
	table.buckets, table.entryCount = make([]streamCacheBucket, bucketCount), 0
	for bucketIndex := range previous {
		bucket := &previous[bucketIndex]
		for index := bucketEntryCount - 1; index >= 0; index-- {
			if stored, class := bucket.entries[index], bucket.classes[index]; stored.versionPlusOne != 0 {
				c.classes[class].entryCount--
				c.putEntry(table, stored, class, true)
			}
		}
	}
}
