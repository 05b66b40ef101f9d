package wal

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	maxBufferBytes = 1 << 20
	maxCacheBytes  = 16 << 20
	// defaultLimitFactor is the cache's limit over its target, until SetCacheLimit.
	defaultLimitFactor = 10
	// poolTrimInterval is how long a pooled buffer stays unused before it is released.
	poolTrimInterval = 2 * time.Second
	// poolReserveCount is the number of buffers that the pool keeps ready while the WAL is written.
	poolReserveCount = 6
)

// bufferMemory is the reusable part of a buffer.
type bufferMemory struct {
	data     []byte
	page     *vfs.HugePage // Keeps data mapped; nil if data is on the Go heap.
	deferred *deferredCopies
}

// buffer is the image of consecutive frames of one segment.
type buffer struct {
	bufferMemory
	position  uint64 // Of data[0].
	end       uint64 // End of the last record.
	limit     uint64 // Upper bound of end.
	pinCount  int    // Readers and views that hold the buffer.
	isEvicted bool
}

// bufferList is ordered by position.
type bufferList []*buffer

// findBuffer returns the buffer that holds location, or nil.
func (l bufferList) findBuffer(location Location) *buffer {
	index := sort.Search(len(l), func(index int) bool { return l[index].position > location.Position }) - 1
	if index < 0 || location.End()-l[index].position > uint64(len(l[index].data)) {
		return nil
	}
	return l[index]
}

// findBytes returns the bytes of location, or false if no buffer holds them.
func (l bufferList) findBytes(location Location) ([]byte, bool) {
	if found := l.findBuffer(location); found != nil {
		return found.getBytes(location), true
	}
	return nil, false
}

func (b *buffer) getBytes(location Location) []byte {
	b.completeCopies(location.End())
	return b.data[location.Position-b.position:][:location.Length]
}

// cache holds every buffer with unsynced records, and the newest synced ones. Append writes into
// the buffer that goes to the disk, so a payload is copied once.
type cache struct {
	loop        lockingLoop
	bufferBytes uint64
	targetBytes int
	// Synced buffers stay until the cache has limitBytes if isKept, or from pinnedPosition on.
	limitBytes     int
	isKept         bool
	pinnedPosition uint64
	buffers        bufferList
	sizeBytes      int
	heldBytes      int // Of evicted buffers that readers and views still hold.

	pool         []bufferMemory
	unusedCount  int // Minimum of len(pool) since the last trim.
	keptCount    int // Unused buffers that the next trim keeps.
	hasTrimTimer bool
	isRefilling  bool
}

func newCache(loop lockingLoop, segmentBytes uint64) cache {
	targetBytes := min(maxCacheBytes, int(segmentBytes/2))
	return cache{
		loop:           loop,
		bufferBytes:    min(maxBufferBytes, vfs.AlignUp(segmentBytes/8)),
		pinnedPosition: math.MaxUint64,
		targetBytes:    targetBytes,
		limitBytes:     defaultLimitFactor * targetBytes,
	}
}

// getBuffer returns a buffer for a frame of at least frameBytes at position, which ends by
// segmentLimit.
func (c *cache) getBuffer(position, frameBytes, segmentLimit uint64) *buffer {
	// A frame does not start in the last eighth of a buffer, so that most flushes are one write. At the end of a
	// segment a new buffer would have no more room.
	neededEnd := min(position+max(frameBytes, c.bufferBytes/8), segmentLimit)
	if count := len(c.buffers); count > 0 && neededEnd <= c.buffers[count-1].limit {
		return c.buffers[count-1]
	}
	var memory bufferMemory
	if count := len(c.pool); count > 0 && frameBytes <= c.bufferBytes {
		memory, c.pool[count-1] = c.pool[count-1], bufferMemory{}
		c.pool = c.pool[:count-1]
		c.unusedCount = min(c.unusedCount, count-1)
	} else {
		memory.data = vfs.AllocateAligned(int(max(c.bufferBytes, vfs.AlignUp(frameBytes))))
	}
	if memory.deferred == nil {
		memory.deferred = &deferredCopies{}
	}
	if index := len(c.buffers) - c.getDeferringBufferCount(); index >= 0 {
		c.buffers[index].completeCopies(position)
	}
	added := &buffer{bufferMemory: memory, position: position, limit: min(position+uint64(len(memory.data)), segmentLimit)}
	c.buffers = append(c.buffers, added)
	c.sizeBytes += len(memory.data)
	c.keptCount = poolReserveCount
	c.refillPool()
	return added
}

// refillPool allocates the reserve in a job. When a disk turns slow, the cache grows at the write rate,
// and the page faults of new buffers would take a quarter of the loop's time. See journal/batching.md.
func (c *cache) refillPool() {
	if c.isRefilling || len(c.pool) >= poolReserveCount {
		return
	}
	c.isRefilling = true
	var allocated []bufferMemory
	c.loop.Go(func() {
		allocated = c.allocateMemory()
		for _, memory := range allocated {
			for offset := 0; offset < len(memory.data); offset += vfs.BlockBytes {
				memory.data[offset] = 0
			}
		}
	}, func() {
		c.pool, c.isRefilling = append(c.pool, allocated...), false
		c.refillPool()
	})
}

// usesHugePages reports whether the pool holds only parts of huge pages. They are not worth it for small segments.
func (c *cache) usesHugePages() bool { return c.bufferBytes == maxBufferBytes }

// allocateMemory returns the memory of at least one pooled buffer. It runs in a job.
func (c *cache) allocateMemory() (allocated []bufferMemory) {
	if !c.usesHugePages() {
		return []bufferMemory{{data: vfs.AllocateAligned(int(c.bufferBytes))}}
	}
	page := vfs.AllocateHugePage()
	for data := range slices.Chunk(page.Data, maxBufferBytes) {
		allocated = append(allocated, bufferMemory{data: data, page: page})
	}
	return allocated
}

// hasRoomFor reports whether the cache may keep oldest. Evicting a held buffer frees nothing, so heldBytes evicts
// only the others. A brief view of the whole cache would otherwise empty it.
func (c *cache) hasRoomFor(oldest *buffer) bool {
	return c.sizeBytes+c.heldBytes <= c.limitBytes || oldest.pinCount > 0 && c.sizeBytes <= c.limitBytes
}

// evictBuffers drops the oldest synced buffers until the cache is within its target.
func (c *cache) evictBuffers(durablePosition uint64) {
	count := 0
	for ; c.sizeBytes > c.targetBytes && count < len(c.buffers)-1 && c.buffers[count].end <= durablePosition; count++ {
		evicted := c.buffers[count]
		if (c.isKept || evicted.end > c.pinnedPosition) && c.hasRoomFor(evicted) {
			break
		}
		c.sizeBytes -= len(evicted.data)
		c.heldBytes += len(evicted.data)
		evicted.isEvicted = true
		c.recycleIfUnused(evicted)
	}
	c.buffers = slices.Delete(c.buffers, 0, count)
	c.scheduleTrim()
}

func (c *cache) recycleIfUnused(b *buffer) {
	if !b.isEvicted || b.pinCount > 0 {
		return
	}
	c.heldBytes -= len(b.data)
	if uint64(len(b.data)) == c.bufferBytes && c.usesHugePages() == (b.page != nil) {
		c.pool = append(c.pool, b.bufferMemory)
	}
}

func (c *cache) releaseBuffers(buffers bufferList) {
	for _, released := range buffers {
		released.pinCount--
		c.recycleIfUnused(released)
	}
	c.scheduleTrim()
}

func (c *cache) scheduleTrim() {
	if c.hasTrimTimer || len(c.pool) <= 1 {
		return
	}
	c.hasTrimTimer, c.unusedCount, c.keptCount = true, len(c.pool), 1
	c.loop.After(poolTrimInterval, func() {
		c.hasTrimTimer = false
		c.trimPool(max(c.unusedCount-c.keptCount, 0))
		c.scheduleTrim()
	})
}

// trimPool releases up to count of the oldest pooled buffers. Those of a huge page stay until the pool has all of them,
// because only a whole page can be freed.
func (c *cache) trimPool(count int) {
	if !c.usesHugePages() {
		c.pool = slices.Delete(c.pool, 0, count)
		return
	}
	pooledCounts, freedPages := map[*vfs.HugePage]int{}, map[*vfs.HugePage]bool{}
	for _, memory := range c.pool {
		pooledCounts[memory.page]++
		if partCount := len(memory.page.Data) / maxBufferBytes; pooledCounts[memory.page] == partCount && count >= partCount {
			freedPages[memory.page], count = true, count-partCount
		}
	}
	if len(freedPages) == 0 {
		return
	}
	c.pool = slices.DeleteFunc(c.pool, func(memory bufferMemory) bool { return freedPages[memory.page] })
	c.loop.Go(func() {
		for page := range freedPages {
			page.Free()
		}
	}, func() {})
}

// SetCacheLimit sets the size up to which KeepCache and PinCache keep synced records in memory. The highest of all
// handles applies, since each needs the newest records.
func (w *WAL) SetCacheLimit(limitBytes int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.cacheLimitBytes, w.cache.limitBytes = limitBytes, 0
	for _, handle := range w.handles {
		w.cache.limitBytes = max(w.cache.limitBytes, handle.cacheLimitBytes)
	}
}

// KeepCache keeps the newest records in memory, up to the cache's limit, while isKept is true for any handle.
func (w *WAL) KeepCache(isKept bool) {
	w.runOnFlushLoop(func() {
		w.keepsCache = isKept
		w.cache.isKept = slices.ContainsFunc(w.handles, func(handle *WAL) bool { return handle.keepsCache })
		w.cache.evictBuffers(w.durablePosition.Load())
	})
}

// CacheView gives jobs the records that were in memory when it was created. The zero value has none.
type CacheView struct{ buffers bufferList }

// AcquireView returns a view of the cached records from position on. Their memory stays until ReleaseView.
func (w *WAL) AcquireView(position uint64) CacheView {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.cache.acquireView(position)
}

func (c *cache) acquireView(position uint64) CacheView {
	buffers := c.buffers
	first := sort.Search(len(buffers), func(index int) bool { return buffers[index].end > position })
	for _, acquired := range buffers[first:] {
		acquired.pinCount++
	}
	return CacheView{slices.Clone(buffers[first:])}
}

// ReleaseView empties view. No job may use it or its bytes any longer.
func (w *WAL) ReleaseView(view *CacheView) {
	buffers := view.buffers
	view.buffers = nil
	w.runOnFlushLoop(func() { w.cache.releaseBuffers(buffers) })
}

// FindBytes returns the read-only bytes of location, which must have been appended before the view was
// created, or false if the view lacks them.
func (v CacheView) FindBytes(location Location) ([]byte, bool) { return v.buffers.findBytes(location) }

// PinCache keeps the records from position on in memory, up to the cache's limit, so that a follower which
// returns after a few seconds catches up without disk reads. math.MaxUint64 pins nothing.
func (w *WAL) PinCache(position uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.cache.pinnedPosition = position
}

// GetCacheStart returns the position from which all records are in memory.
func (w *WAL) GetCacheStart() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.cache.buffers) == 0 {
		return w.endPosition.Load()
	}
	return w.cache.buffers[0].position
}

// ReadCached copies location to destination if it is in memory, which includes all that is not durable.
// Other loops do not wait for the copy.
func (w *WAL) ReadCached(location Location, destination []byte) bool {
	pinned := w.pinBuffer(location)
	if pinned == nil {
		return false
	}
	copy(destination[:location.Length], pinned.getBytes(location))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pinned.pinCount--
	w.cache.recycleIfUnused(pinned)
	return true
}

// pinBuffer returns nil if location is not in memory.
func (w *WAL) pinBuffer(location Location) *buffer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	found := w.cache.buffers.findBuffer(location)
	if found == nil || location.End() > w.endPosition.Load() {
		return nil
	}
	found.pinCount++
	return found
}
