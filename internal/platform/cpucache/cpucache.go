// Package cpucache starts loading memory into the processor's cache without waiting for it.
//
// An append touches about thirty objects of its tenant and key, few of which are cached, and most of
// whose addresses depend on another. Code that handles a batch therefore prefetches one level of
// objects for the whole batch at a time, so that the misses overlap. See journal/engine.md.
package cpucache

import (
	"unsafe"
)

// BatchSize is the most items to prefetch for at a time, so that they stay in the cache until they are used.
const BatchSize = 32

// PrefetchValue prefetches *value. A nil value is permitted.
func PrefetchValue[Value any](value *Value) {
	prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// PrefetchPrefix prefetches sizeBytes from the start of *value. Unlike the address of a field, it does not load *value to check for nil.
func PrefetchPrefix[Value any](value *Value, sizeBytes uintptr) {
	prefetchRange(unsafe.Pointer(value), sizeBytes)
}

// PrefetchSlice prefetches the elements of values.
func PrefetchSlice[Value any](values []Value) {
	var element Value
	prefetchRange(unsafe.Pointer(unsafe.SliceData(values)), uintptr(len(values))*unsafe.Sizeof(element))
}
