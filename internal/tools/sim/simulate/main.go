// Command simulate runs simulator seeds in parallel, and exits with status 1 if one fails.
package main

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/sim"
)

const heapBytesPerWorker = 384 << 20

func main() {
	firstSeed := flag.Uint64("first-seed", 1, "the first seed")
	seedCount := flag.Uint64("seed-count", 1000, "the number of seeds")
	seedStep := flag.Uint64("seed-step", 1, "the difference between consecutive seeds")
	isTracing := flag.Bool("trace", false, "run only the first seed, and print its faults, answers and node logs")
	showsCounts := flag.Bool("counts", false, "print how often each fault and outcome occurred")
	showsFingerprints := flag.Bool("fingerprints", false, "print each seed's hash of its frames and answers, which a refactoring must not change")
	flag.Parse()
	var trace io.Writer
	if *isTracing {
		trace, *seedCount = os.Stdout, 1
	}
	// A run keeps little and allocates much, so the default pacing would collect all the time.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0)) * heapBytesPerWorker)
	startTime := time.Now()
	counts, failureCount := runSeeds(*firstSeed, *seedStep, *seedCount, trace, *showsFingerprints)
	if *showsCounts {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Printf("%10d %s\n", counts[name], name)
		}
	}
	fmt.Printf("%d of %d seeds failed in %.1f s\n", failureCount, *seedCount, time.Since(startTime).Seconds())
	if failureCount > 0 {
		os.Exit(1)
	}
}

// runSeeds uses GOMAXPROCS goroutines, and prints each failure.
func runSeeds(firstSeed, seedStep, seedCount uint64, trace io.Writer, showsFingerprints bool) (counts map[string]int, failureCount int) {
	counts = map[string]int{}
	var mutex sync.Mutex // Protects the results and the output.
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= seedCount; number = startedCount.Add(1) {
				seed := firstSeed + (number-1)*seedStep
				result, err := sim.Run(seed, trace)
				mutex.Lock()
				for name, count := range result.Counts {
					counts[name] += count
				}
				if showsFingerprints {
					fmt.Printf("seed %d has fingerprint %016x\n", seed, result.Fingerprint)
				}
				if err != nil {
					failureCount++
					fmt.Printf("seed %d: %v\n", seed, err)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return counts, failureCount
}
