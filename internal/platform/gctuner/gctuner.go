// Package gctuner configures the Go heap of a process that allocates hundreds of megabytes a second.
package gctuner

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	// minPercent keeps the cost of collections bounded when the live heap is many times the budget.
	minPercent = 10
	// scanFactor is the least allocation between collections for each byte that one scans. The state of many tenants
	// or connections makes a collection long, and this makes it rare. See journal/many-tenants.md.
	scanFactor = 4
	// targetInterval is the time between collections, each of which delays other goroutines by milliseconds.
	targetInterval = time.Second
	// A collection takes a quarter of the processors, and its write barriers slow the others. Above busyUtilization
	// that builds a queue of tens of milliseconds. See journal/peak-tail.md.
	busyUtilization = 0.6
	// A process that uses busyCoreCount is busy whatever it may use, because other processes can have the remaining cores.
	busyCoreCount = 4
)

// budget is the allocation that is permitted between two collections.
type budget struct {
	sizeBytes, minBytes, maxBytes uint64
	// busyBytes, if it exceeds maxBytes, is the size after a period in which the process has used busyUtilization of coreCount,
	// or busyCoreCount.
	busyBytes uint64
	coreCount int

	startTime    time.Time
	startCPUTime time.Duration
}

// Start keeps the allocation between two collections near that of targetInterval, within minBytes and
// maxBytes and at least scanFactor times what one scans, unless GOGC is set.
// With a fixed percentage, a small heap is collected
// many times a second and a large one takes twice its size. Call it once.
func Start(minBytes, maxBytes uint64) { StartWithBusyBudget(minBytes, maxBytes, 0, 0) }

// StartWithBusyBudget is Start, but permits busyBytes between collections while the process keeps coreCount cores busy.
func StartWithBusyBudget(minBytes, maxBytes, busyBytes uint64, coreCount int) {
	if os.Getenv("GOGC") == "" {
		adjustPercent(budget{minBytes: minBytes, maxBytes: maxBytes, busyBytes: busyBytes, coreCount: coreCount})
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// computeNext returns the budget that follows b, which was used up at now and the process's cpuTime.
func (b budget) computeNext(now time.Time, cpuTime time.Duration) budget {
	period := float64(max(now.Sub(b.startTime), 1))
	idealBytes := float64(b.sizeBytes) * float64(targetInterval) / period
	b.sizeBytes = min(max((b.sizeBytes+uint64(min(idealBytes, 2*float64(b.sizeBytes))))/2, b.minBytes), b.maxBytes)
	// No budget makes collections rare while the process allocates gigabytes a second, as for large reads.
	isBusy := float64(cpuTime-b.startCPUTime) > min(busyUtilization*float64(b.coreCount), busyCoreCount)*period
	if isBusy && b.busyBytes > b.maxBytes && 2*float64(b.maxBytes) >= idealBytes {
		b.sizeBytes = b.busyBytes
	}
	b.startTime, b.startCPUTime = now, cpuTime
	return b
}

// computePercent returns the collector's percentage after a collection that has scanned scannedBytes.
func (b budget) computePercent(liveBytes, scannedBytes uint64) int {
	// The runtime's minimum heap goal is 4 MiB times the percentage, so a smaller size would overshoot.
	return int(max(minPercent, 100*max(b.sizeBytes, scanFactor*scannedBytes)/max(liveBytes, 8<<20)))
}

// adjustPercent sets the collector's percentage, now and after each collection.
func adjustPercent(previous budget) {
	next := previous.computeNext(time.Now(), readCPUTime())
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	debug.SetGCPercent(next.computePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()))
	runtime.AddCleanup(new([64]byte), adjustPercent, next)
}
