package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestPaymentsStayFastBesideNeighborsInEveryShardOfASlowDisk(t *testing.T) {
	runNeighborsInEveryShard(t, 5, "")
}

func TestPaymentsStayFastBesideNeighborsInThreeShardsOfASlowDisk(t *testing.T) {
	runNeighborsInEveryShard(t, 3, "shards-raise-latency-on-slow-disks")
}

func runNeighborsInEveryShard(t *testing.T, shardCount int, latencyBugSlug string) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	const groupCount = 15
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts, sizes.diskBandwidth, sizes.storage.SegmentBytes = groupCount, []int{shardCount}, 40e6, 8<<20
	runScriptWith(t, sizes, func(s *script) {
		s.latencyBugSlug = latencyBugSlug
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
