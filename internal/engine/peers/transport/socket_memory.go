package transport

import (
	"maps"
	"slices"

	"github.com/hollowmere/fairlog/internal/platform/socketmemory"
)

// MeasureSocketBytes returns the memory of the connections' buffers in the kernel. Any goroutine may call it.
func (t *TCP) MeasureSocketBytes() (totalBytes int) {
	t.mutex.Lock()
	connections := slices.Collect(maps.Keys(t.connections))
	t.mutex.Unlock()
	for _, c := range connections {
		_ = c.raw.Control(func(descriptor uintptr) { totalBytes += socketmemory.ReadQueuedBytes(int(descriptor)) }) // A closed socket has none.
	}
	return totalBytes
}
