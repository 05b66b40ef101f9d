// Package bufferpool reuses the memory of payloads that several goroutines hold. Without it, a node allocates, clears
// and collects every byte that it replicates. See journal/engine.md.
package bufferpool

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
)

// A pooled buffer's capacity is a power of two in this range. Larger buffers are not reused.
const (
	minSizeBits = 8
	maxSizeBits = 21
)

var pools [maxSizeBits + 1]sync.Pool

// Buffer is memory with a reference count. Its holders must not modify Data once there are several.
// A reference that is never released leaves the buffer to the garbage collector. Retain and Release accept nil,
// which stands for memory that is not reused.
type Buffer struct {
	Data []byte
	// Attachment is memory that is reused together with Data. Allocate leaves it as it was.
	Attachment any

	referenceCount atomic.Int32
	pool           *sync.Pool
	fill           fillState
	checksum       contentChecksum
}

func computeSizeBits(sizeBytes int) int { return max(bits.Len(uint(max(sizeBytes, 1)-1)), minSizeBits) }

// ComputeCapacity returns the memory of the result of Allocate.
func ComputeCapacity(sizeBytes int) int {
	if sizeBits := computeSizeBits(sizeBytes); sizeBits <= maxSizeBits {
		return 1 << sizeBits
	}
	return sizeBytes
}

// Allocate returns a buffer with one reference and sizeBytes of arbitrary content.
func Allocate(sizeBytes int) *Buffer {
	sizeBits := computeSizeBits(sizeBytes)
	if sizeBits > maxSizeBits {
		return Wrap(make([]byte, sizeBytes))
	}
	b, _ := pools[sizeBits].Get().(*Buffer)
	if b == nil {
		b = &Buffer{Data: make([]byte, 1<<sizeBits), pool: &pools[sizeBits]}
	}
	b.Data, b.checksum = b.Data[:sizeBytes], contentChecksum{}
	b.referenceCount.Store(1)
	return b
}

// Wrap returns a buffer with one reference, whose memory is data and is not reused.
func Wrap(data []byte) *Buffer {
	b := &Buffer{Data: data}
	b.referenceCount.Store(1)
	return b
}

// Retain adds a reference, and returns b. The caller must hold one.
func (b *Buffer) Retain() *Buffer {
	if b != nil && b.referenceCount.Add(1) <= 1 {
		panic(fmt.Sprintf("a released buffer of %d bytes was retained", len(b.Data)))
	}
	return b
}

// Release ends a reference. Its holder must not access Data afterwards.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch referenceCount := b.referenceCount.Add(-1); {
	case referenceCount < 0:
		panic(fmt.Sprintf("a buffer of %d bytes has referenceCount=%d", len(b.Data), referenceCount))
	case referenceCount == 0 && b.pool != nil:
		b.pool.Put(b)
	}
}

// ReleaseAll releases each of buffers, and clears the slice.
func ReleaseAll(buffers []*Buffer) {
	for _, b := range buffers {
		b.Release()
	}
	clear(buffers)
}
