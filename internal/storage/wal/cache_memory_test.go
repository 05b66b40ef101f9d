package wal

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// The test keeps every page reachable, as if the Go heap caused no collection.
func TestShrinkingCacheFreesItsHugePagesWithoutACollection(t *testing.T) {
	const limitBytes = 24 << 20
	f := newFixture(t, 1, 8*maxBufferBytes)
	f.SetCacheLimit(limitBytes)
	pages := map[*vfs.HugePage]bool{}
	for round := range 3 {
		f.KeepCache(true)
		for range limitBytes / maxBufferBytes {
			f.commitRecords(1, maxBufferBytes*3/4)
			for _, cached := range f.cache.buffers {
				if cached.page != nil {
					pages[cached.page] = true
				}
			}
		}
		f.KeepCache(false)
		f.loop.Advance(3 * poolTrimInterval)
		mappedBytes := 0
		for page := range pages {
			mappedBytes += len(page.Data)
		}
		// Each cached buffer can keep the other half of its page, and the pool keeps one page.
		if maxBytes := 2 * (f.cache.sizeBytes + maxBufferBytes); mappedBytes > maxBytes {
			t.Fatalf("round %d: mappedBytes = %d beside %d cached bytes, expected at most %d", round, mappedBytes, f.cache.sizeBytes, maxBytes)
		}
		for _, cached := range f.cache.buffers {
			if cached.page != nil && cached.page.Data == nil {
				t.Fatalf("round %d: the page of the cached buffer at position %d is freed", round, cached.position)
			}
		}
	}
}
