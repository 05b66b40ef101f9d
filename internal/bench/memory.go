package bench

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// garbageBudgetBytes is the allocation between two collections.
const garbageBudgetBytes = 1 << 30

// adjustGarbageCollector keeps the allocation between collections near garbageBudgetBytes, unless
// GOGC is set. With a fixed percentage, a short run collects often and a long run's history takes twice its size.
func adjustGarbageCollector() {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	liveBytes := max(samples[0].Value.Uint64(), garbageBudgetBytes/8)
	debug.SetGCPercent(int(max(10, 100*garbageBudgetBytes/liveBytes)))
}
