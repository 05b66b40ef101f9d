package main

import (
	"os"
	"runtime"

	"github.com/hollowmere/fairlog/internal/platform/cgroup"
)

// minProcessorCount is the lowest GOMAXPROCS of a node. With fewer, the collector's worker and a checkpoint's jobs
// take every processor for 10 ms at a time, and nothing polls the network. See journal/processor-isolation.md.
const minProcessorCount = 4

// computeProcessorCount returns the GOMAXPROCS of a node, given the runtime's default. More threads than a cgroup's
// quota would use it up early in each period, unless the quota covers all cores.
func computeProcessorCount(defaultCount, coreCount int, quotaCoreCount float64) int {
	if quotaCoreCount < float64(coreCount) {
		return defaultCount
	}
	return max(defaultCount, minProcessorCount)
}

// raiseProcessorCount applies computeProcessorCount, unless the environment sets GOMAXPROCS.
func raiseProcessorCount() {
	current := runtime.GOMAXPROCS(0)
	if count := computeProcessorCount(current, runtime.NumCPU(), cgroup.ReadLimits().CoreCount); count > current && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(count)
	}
}
