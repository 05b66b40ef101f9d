package wal

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
)

// getDeferringBufferCount bounds the newest buffers that may have deferred copies, and so the payloads that a stalled disk
// keeps in memory twice. The copies of older ones hold up every loop, so the bound must exceed a busy WAL's usual backlog.
func (c *cache) getDeferringBufferCount() int {
	return max(maxFlushBytes, c.limitBytes/deferredCacheDivisor) / maxBufferBytes
}

const deferredCacheDivisor = 8

// deferredCopies has the records whose position in a buffer is assigned, but whose bytes are not there yet. Whoever
// first needs the bytes copies them. As a rule that is the flush job, which then has them in its own CPU cache.
type deferredCopies struct {
	// firstPosition is that of the first record that is not completely copied, or 0 if there is none.
	firstPosition atomic.Uint64

	queueMutex sync.Mutex
	queued     copyList

	copyMutex sync.Mutex // Precedes queueMutex.
	copying   copyList
}

type copyList struct {
	records []deferredRecord
	headers []byte // Those of records, in order.
}

type deferredRecord struct {
	position    uint64
	headerBytes int
	payload     []byte
	source      *bufferpool.Buffer // A reference to the memory of payload.
}

// deferCopy queues the copy of header and payload to position. It retains source, but not header.
func (b *buffer) deferCopy(position uint64, header, payload []byte, source *bufferpool.Buffer) {
	d := b.deferred
	d.queueMutex.Lock()
	defer d.queueMutex.Unlock()
	d.queued.records = append(d.queued.records, deferredRecord{position, len(header), payload, source.Retain()})
	d.queued.headers = append(d.queued.headers, header...)
	if d.firstPosition.Load() == 0 {
		d.firstPosition.Store(position)
	}
}

// completeCopies returns once the buffer has the bytes of its records below endPosition. It is safe for concurrent use.
func (b *buffer) completeCopies(endPosition uint64) {
	d := b.deferred
	if firstPosition := d.firstPosition.Load(); firstPosition == 0 || firstPosition >= endPosition {
		return
	}
	d.copyMutex.Lock()
	defer d.copyMutex.Unlock()
	d.queueMutex.Lock()
	d.copying, d.queued = d.queued, d.copying
	d.queueMutex.Unlock()

	d.copying.copyTo(b)

	d.queueMutex.Lock()
	defer d.queueMutex.Unlock()
	var firstPosition uint64
	if len(d.queued.records) > 0 {
		firstPosition = d.queued.records[0].position
	}
	d.firstPosition.Store(firstPosition)
}

// copyTo empties the list into b.
func (l *copyList) copyTo(b *buffer) {
	for _, record := range l.records {
		record.source.TryFill()
	}
	headers := l.headers
	for _, record := range l.records {
		destination := b.data[record.position-b.position:]
		headers = headers[copy(destination, headers[:record.headerBytes]):]
		record.source.Fill()
		checksum := computeRecordChecksum(record.position+recordHeaderBytes, destination[recordHeaderBytes:record.headerBytes])
		binary.LittleEndian.PutUint32(destination[4:], record.source.UpdateChecksum(checksum, record.payload))
		copy(destination[record.headerBytes:], record.payload)
		record.source.Release()
	}
	clear(l.records)
	l.records, l.headers = l.records[:0], l.headers[:0]
}
