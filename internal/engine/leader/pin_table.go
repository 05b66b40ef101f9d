package leader

import (
	"sync"

	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

const (
	bucketsPerPin = 4
	// maxIdleBucketCount is the size below which a table does not shrink, so that it does not resize for each batch.
	maxIdleBucketCount = 1 << 13
)

var pinPool = sync.Pool{New: func() any { return new(pinnedStream) }}

// pinTable is a hash table of pinned streams. Unlike those of a map, its buckets can be prefetched.
type pinTable struct {
	buckets []*pinnedStream // Its length is a power of two, and at least bucketsPerPin times count.
	count   int
}

func newPinTable() pinTable { return pinTable{buckets: make([]*pinnedStream, 2*bucketsPerPin)} }

func (p *pinTable) getBucket(key keyindex.StreamKey) **pinnedStream {
	return &p.buckets[key[1]&uint64(len(p.buckets)-1)]
}

// findLink returns the link that points to the stream with key, or the nil link at the end of its bucket.
func (p *pinTable) findLink(key keyindex.StreamKey) **pinnedStream {
	link := p.getBucket(key)
	for *link != nil && (*link).key != key {
		link = &(*link).next
	}
	return link
}

// addStream returns a stream with only key, which the table must not have.
func (p *pinTable) addStream(key keyindex.StreamKey) *pinnedStream {
	if p.count++; p.count*bucketsPerPin > len(p.buckets) {
		p.resize(2 * len(p.buckets))
	}
	stream := pinPool.Get().(*pinnedStream)
	*stream = pinnedStream{key: key}
	*p.findLink(key) = stream
	return stream
}

// removeStream keeps stream for reuse, so the caller must not use it afterwards.
func (p *pinTable) removeStream(stream *pinnedStream) {
	*p.findLink(stream.key) = stream.next
	pinPool.Put(stream)
	if p.count--; len(p.buckets) > max(16*bucketsPerPin*p.count, maxIdleBucketCount) {
		p.resize(len(p.buckets) / 2)
	}
}

func (p *pinTable) resize(bucketCount int) {
	previous := p.buckets
	p.buckets = make([]*pinnedStream, bucketCount)
	for _, stream := range previous {
		for stream != nil {
			next := stream.next
			stream.next = nil
			*p.findLink(stream.key) = stream
			stream = next
		}
	}
}
