package main

import (
	"os"
	"runtime"
)

// minProcessorCount is the lowest GOMAXPROCS of a node. With fewer, the collector's worker and a checkpoint's jobs
// take every processor for 10 ms at a time, and nothing polls the network. See journal/processor-isolation.md.
const minProcessorCount = 4

// computeProcessorCount returns the GOMAXPROCS of a node, given the runtime's default. A default below coreCount
// comes from a cgroup's quota, which more threads would use up early in each period.
func computeProcessorCount(defaultCount, coreCount int) int {
	if defaultCount < coreCount {
		return defaultCount
	}
	return max(defaultCount, minProcessorCount)
}

// raiseProcessorCount applies computeProcessorCount, unless the environment sets GOMAXPROCS.
func raiseProcessorCount() {
	current := runtime.GOMAXPROCS(0)
	if count := computeProcessorCount(current, runtime.NumCPU()); count > current && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(count)
	}
}
