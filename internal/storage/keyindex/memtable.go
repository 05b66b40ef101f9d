package keyindex

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

const (
	maxMemtableKeys = 1 << 18
	// A bucket holds an entry's index plus 1 in these bits, and bits of its hash in the others.
	bucketIndexMask = 2*maxMemtableKeys - 1
	// chunkEntries is the unit of allocation, small enough not to pause the loop.
	chunkEntries = 1 << 10
	// prefetchedEntryDistance is how far ahead putEntry prefetches. Its writes are too far apart in time for the processor's prefetcher.
	prefetchedEntryDistance = 8
)

// memtableEntry is an entry with its log, without padding.
type memtableEntry struct {
	hash        Hash
	commitTime  int64
	firstOffset uint64
	digest      uint64
	recordCount uint32
	logIndex    uint32 // Index in memtable.logs.
}

func (e *memtableEntry) getValue() Value {
	return Value{e.commitTime, e.firstOffset, e.digest, e.recordCount}
}

// memtableLog describes one log's entries. A log that is dropped and filled again has a second one.
type memtableLog struct {
	logID    uint64
	prefixes prefixRange
	dropped  bool
}

// memtable is a hash table of fixed capacity with linear probing. It never resizes: the index starts
// another when it is full. Only logs changes once it no longer takes entries.
type memtable struct {
	buckets    []uint32 // At most half are used.
	chunks     [][]memtableEntry
	entryCount int
	logs       []memtableLog
	isShared   bool // A flush may be reading logs.
}

func newMemtable(capacity int) *memtable {
	return &memtable{buckets: make([]uint32, 2<<bits.Len(uint(capacity-1)))}
}

func (m *memtable) removeAll() {
	clear(m.buckets)
	m.entryCount, m.logs, m.isShared = 0, m.logs[:0], false
}

func (m *memtable) dropLog(logID uint64) {
	for index := range m.logs {
		if m.logs[index].logID == logID {
			if m.isShared {
				m.logs, m.isShared = slices.Clone(m.logs), false
			}
			m.logs[index].dropped = true
		}
	}
}

func (m *memtable) isFull() bool { return m.entryCount == len(m.buckets)/2 }

func (m *memtable) getEntry(index uint32) *memtableEntry {
	return &m.chunks[index/chunkEntries][index%chunkEntries]
}

func (m *memtable) getAllocatedCount() int { return min(len(m.chunks)*chunkEntries, len(m.buckets)/2) }

func (m *memtable) getMemoryBytes() uint64 {
	return uint64(len(m.buckets)*4 + m.getAllocatedCount()*int(unsafe.Sizeof(memtableEntry{})))
}

func (m *memtable) getBucket(hash Hash, probeCount uint64) *uint32 {
	return &m.buckets[((hash[0]^hash[1])+probeCount)&uint64(len(m.buckets)-1)]
}

// findEntry returns the key's entry, or else nil and the free bucket where it belongs.
func (m *memtable) findEntry(logID uint64, hash Hash) (*memtableEntry, *uint32) {
	tag := uint32(hash[0]) &^ bucketIndexMask
	for probeCount := uint64(0); ; probeCount++ {
		bucket := m.getBucket(hash, probeCount)
		if *bucket == 0 {
			return nil, bucket
		}
		if *bucket&^bucketIndexMask != tag {
			continue
		}
		candidate := m.getEntry(*bucket&bucketIndexMask - 1)
		if log := &m.logs[candidate.logIndex]; candidate.hash == hash && log.logID == logID && !log.dropped {
			return candidate, nil
		}
	}
}

// putEntry stores value unless the key has one that is at least as new. The memtable must not be full.
// logID is that of logs[logIndex], which is seldom in the CPU cache.
func (m *memtable) putEntry(logID uint64, logIndex uint32, hash Hash, value Value) {
	destination, bucket := m.findEntry(logID, hash)
	if destination == nil {
		if m.entryCount == len(m.chunks)*chunkEntries {
			m.chunks = append(m.chunks, make([]memtableEntry, min(chunkEntries, len(m.buckets)/2)))
		}
		destination = m.getEntry(uint32(m.entryCount))
		if later := m.entryCount + prefetchedEntryDistance; later < m.getAllocatedCount() {
			cpucache.PrefetchValue(m.getEntry(uint32(later)))
		}
		m.entryCount++
		*bucket = uint32(hash[0])&^bucketIndexMask | uint32(m.entryCount)
	} else if destination.commitTime >= value.CommitTime {
		return
	}
	*destination = memtableEntry{hash, value.CommitTime, value.FirstOffset, value.Digest, value.RecordCount, logIndex}
}
