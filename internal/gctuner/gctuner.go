// Package gctuner configures the Go heap of a process that allocates hundreds of megabytes a second.
package gctuner

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// minPercent keeps the cost of collections bounded when the live heap is many times the budget.
const minPercent = 10

// Start keeps the allocation between two collections near garbageBytes, unless GOGC is set. With a
// fixed percentage, a small heap is collected many times a second and a large one takes twice its
// size. Call it once.
func Start(garbageBytes uint64) {
	if os.Getenv("GOGC") == "" {
		adjustPercent(garbageBytes)
	}
}

// adjustPercent sets the collector's percentage, now and after each collection.
func adjustPercent(garbageBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	// The runtime's minimum heap goal is 4 MiB times the percentage, so a smaller size would overshoot.
	liveBytes := max(samples[0].Value.Uint64(), 8<<20)
	debug.SetGCPercent(int(max(minPercent, 100*garbageBytes/liveBytes)))
	runtime.AddCleanup(new([64]byte), adjustPercent, garbageBytes)
}
