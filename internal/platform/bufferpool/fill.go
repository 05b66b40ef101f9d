package bufferpool

import (
	"sync"
	"sync/atomic"
)

// Filler produces the content of a Buffer, on any goroutine.
type Filler interface {
	// FillBuffer writes every byte of data.
	FillBuffer(data []byte)
}

type fillState struct {
	isPending atomic.Bool

	mutex  sync.Mutex
	filler Filler
}

// AllocateUnfilled is Allocate for a buffer whose content the first call of Fill produces. The event loop can
// then pass a payload on without touching it, and the goroutine that needs the bytes has them in its CPU cache.
func AllocateUnfilled(sizeBytes int, filler Filler) *Buffer {
	b := Allocate(sizeBytes)
	b.fill.filler = filler
	b.fill.isPending.Store(true)
	return b
}

func (b *Buffer) isUnfilled() bool { return b != nil && b.fill.isPending.Load() }

// Fill returns once Data has its content, and its Filler is no longer used. A holder of a buffer that can come
// from AllocateUnfilled calls it before reading Data. It accepts nil, and is safe for concurrent use.
func (b *Buffer) Fill() {
	if b.isUnfilled() {
		b.fill.mutex.Lock()
		b.fillAndUnlock()
	}
}

// TryFill is Fill, but does not wait for another goroutine. Goroutines that need the same buffers share the work
// by calling it for each, and then Fill.
func (b *Buffer) TryFill() {
	if b.isUnfilled() && b.fill.mutex.TryLock() {
		b.fillAndUnlock()
	}
}

func (b *Buffer) fillAndUnlock() {
	defer b.fill.mutex.Unlock()
	if b.fill.filler != nil {
		b.fill.filler.FillBuffer(b.Data)
		b.fill.filler, b.checksum = nil, computeChecksum(b.Data)
		b.fill.isPending.Store(false)
	}
}

// FillAll fills each of buffers.
func FillAll(buffers []*Buffer) {
	for _, b := range buffers {
		b.TryFill()
	}
	for _, b := range buffers {
		b.Fill()
	}
}
