// Package gctuner configures the Go heap of a process that allocates hundreds of megabytes a second.
package gctuner

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// minPercent keeps the cost of collections bounded when the live heap is many times the budget.
	minPercent = 10
	// targetInterval is the time between collections, each of which delays other goroutines by milliseconds.
	targetInterval = time.Second
)

// budget is the allocation that is permitted between two collections.
type budget struct {
	sizeBytes, minBytes, maxBytes uint64
	startTime                     time.Time
}

// Start keeps the allocation between two collections near that of targetInterval, within minBytes and
// maxBytes, unless GOGC is set. With a fixed percentage, a small heap is collected
// many times a second and a large one takes twice its size. Call it once.
func Start(minBytes, maxBytes uint64) {
	if os.Getenv("GOGC") == "" {
		adjustPercent(budget{minBytes: minBytes, maxBytes: maxBytes})
	}
}

// computeNext returns the budget that follows b, which was used up at now.
func (b budget) computeNext(now time.Time) budget {
	idealBytes := float64(b.sizeBytes) * min(2, float64(targetInterval)/float64(max(now.Sub(b.startTime), 1)))
	b.sizeBytes, b.startTime = min(max((b.sizeBytes+uint64(idealBytes))/2, b.minBytes), b.maxBytes), now
	return b
}

// adjustPercent sets the collector's percentage, now and after each collection.
func adjustPercent(previous budget) {
	next := previous.computeNext(time.Now())
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	// The runtime's minimum heap goal is 4 MiB times the percentage, so a smaller size would overshoot.
	liveBytes := max(samples[0].Value.Uint64(), 8<<20)
	debug.SetGCPercent(int(max(minPercent, 100*next.sizeBytes/liveBytes)))
	runtime.AddCleanup(new([64]byte), adjustPercent, next)
}
