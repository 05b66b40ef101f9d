package wal

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// A sort needs its whole run in a cache of 1.5 times that size.
func TestSmallFramesFillSevenEighthsOfTheirBuffers(t *testing.T) {
	const segmentBytes = 32 << 20
	c := newCache(lockingLoop{}, segmentBytes)
	c.isRefilling = true // So that it starts no job.
	for position := uint64(0); position < segmentBytes; position += vfs.BlockBytes {
		c.getBuffer(position, 1000, segmentBytes-1)
	}
	if limit := segmentBytes*8/7 + maxBufferBytes; c.sizeBytes > limit {
		t.Errorf("sizeBytes after one segment = %d, expected at most %d", c.sizeBytes, limit)
	}
}
