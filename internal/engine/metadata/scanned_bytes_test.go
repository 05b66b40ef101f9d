package metadata

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// measureScannedBytes returns the bytes of the heap that a garbage collection scans.
func measureScannedBytes() int {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// Every node has the metadata of all tenants, and nearly all of its long events fall into a garbage collection. One of
// 0.2 s of processor time scans about 100 MB, so maxBytesPerTenant is 13 ms for 100,000 tenants.
func TestGarbageCollectionScansLittleForEachTenant(t *testing.T) {
	const batchCount, batchSize, maxBytesPerTenant = 5, 1000, 64
	s := newTestState(t, 3, 16)
	startBytes := measureScannedBytes()
	for batch := range batchCount {
		applyCommands(t, s, newCreateMany(fmt.Sprint("t", batch, "-"), batchSize))
	}
	actual := (measureScannedBytes() - startBytes) / (batchCount * batchSize)
	runtime.KeepAlive(s)
	knownissue.ExpectFailure(t, "many-logs-miss-latency", actual > maxBytesPerTenant,
		"scanned bytes per tenant = %d, expected at most %d", actual, maxBytesPerTenant)
}
