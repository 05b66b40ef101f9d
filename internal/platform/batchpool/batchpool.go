// Package batchpool reuses objects that one goroutine allocates and another frees.
//
// With a plain sync.Pool, each such Get steals from another processor's queue and then misses the
// cache on the object. This pool moves objects between processors in batches, and prefetches them.
package batchpool

import (
	"sync"

	"github.com/hollowmere/fairlog/internal/platform/cpucache"
)

// prefetchDistance is the number of calls of Get by which an object's prefetch precedes its use.
const prefetchDistance = 2

// Pool is a set of free objects, which the garbage collector may drop. Its zero value is empty, and
// it is safe for concurrent use.
type Pool[Value any] struct {
	readable sync.Pool // Batches that are not empty.
	writable sync.Pool // Batches that are not full.
}

type batch[Value any] struct {
	count  int
	values [63]*Value
}

// Get returns an object as it was passed to Put, or a new zero Value.
func (p *Pool[Value]) Get() *Value {
	b, ok := p.readable.Get().(*batch[Value])
	if !ok {
		return new(Value)
	}
	b.count--
	value := b.values[b.count]
	b.values[b.count] = nil
	if b.count >= prefetchDistance {
		cpucache.PrefetchValue(b.values[b.count-prefetchDistance])
	}
	if b.count > 0 {
		p.readable.Put(b)
	} else {
		p.writable.Put(b)
	}
	return value
}

// Put adds value, which the caller must not use afterwards.
func (p *Pool[Value]) Put(value *Value) {
	b, ok := p.writable.Get().(*batch[Value])
	if !ok {
		b = new(batch[Value])
	}
	b.values[b.count] = value
	if b.count++; b.count < len(b.values) {
		p.writable.Put(b)
	} else {
		p.readable.Put(b)
	}
}
