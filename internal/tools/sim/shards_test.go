package sim

import (
	"slices"
	"testing"
	"time"
)

// Each node leads groups of several shards, whose schedulers must not each take the node's part of a disk.
func TestImportsOfAllShardsShareOneDiskBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	const diskBandwidth, duration, groupCount = 30e6, 6 * time.Second, 8
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts = groupCount, []int{4}
	sizes.diskBandwidth, sizes.diskRefillInterval, sizes.storage.SegmentBytes = diskBandwidth, 100*time.Millisecond, 8<<20
	sizes.storage.DiskLimits.BytesPerSecond = diskBandwidth
	runScriptWith(t, sizes, func(s *script) {
		var imports []*load
		for groupID := range uint32(groupCount) {
			for range 1 + 3*(groupID%2) { // Equal parts for the shards would be unequal ones for the tenants.
				imports = append(imports, s.startGroupWriters(groupID+1, 2, 2, 64<<10))
			}
		}
		payments := s.startPayments(5 * paymentInterval)
		s.advance(2 * time.Second)
		for _, l := range imports {
			l.storedBytes = 0
		}
		s.expectLatency(payments, duration)
		rates, totalRate := []float64{}, 0.0
		for _, l := range imports {
			rates = append(rates, float64(l.storedBytes)/duration.Seconds())
			totalRate += rates[len(rates)-1]
		}
		s.assertTrue(totalRate > 0.5*diskBandwidth && slices.Min(rates) > 0.7*slices.Max(rates),
			"the imports stored %.0f bytes per second, expected similar rates with a sum above half of %.0f", rates, diskBandwidth)
	})
}
