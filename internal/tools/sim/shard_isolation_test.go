package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// Each seed that misses the target shows the open bug. Unless the shards divide the least windows, all of them do.
func TestPaymentsStayFastBesideNeighborsInEveryShardOfASlowDisk(t *testing.T) {
	t.Parallel()
	const seedCount = 5
	var missCount atomic.Int32
	t.Cleanup(func() {
		if actual := missCount.Load(); actual > seedCount/2 && !testing.Short() {
			t.Errorf("%d of %d seeds miss the latency target, expected a minority", actual, seedCount)
		}
	})
	for seed := *scriptSeed; seed < *scriptSeed+seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Cleanup(func() {
				if t.Skipped() {
					missCount.Add(1)
				}
			})
			runNeighborsInEveryShard(t, 5, seed)
		})
	}
}

func TestPaymentsStayFastBesideNeighborsInThreeShardsOfASlowDisk(t *testing.T) {
	runNeighborsInEveryShard(t, 3, *scriptSeed)
}

func runNeighborsInEveryShard(t *testing.T, shardCount int, seed uint64) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	const groupCount = 15
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts, sizes.diskBandwidth, sizes.storage.SegmentBytes = groupCount, []int{shardCount}, 40e6, 8<<20
	runSeededScript(t, sizes, seed, func(s *script) {
		s.latencyBugSlug = "shards-raise-latency-on-slow-disks"
		s.addTenant(&fairlogv1.CreateTenantRequest{Weight: 1000}) // It keeps the floods' shares small.
		for groupID := uint32(1); groupID <= groupCount; groupID++ {
			s.startGroupWriters(groupID, 16, 1, 6000)
			s.startGroupWriters(groupID, 1, 4, 64<<10)
		}
		payments := s.startPayments(5 * paymentInterval)
		s.advance(3 * time.Second)
		s.expectLatency(payments, 2*time.Second)
	})
}
