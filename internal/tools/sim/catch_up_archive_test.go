package sim

import (
	"slices"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
)

func TestNodeLeadsNoArchivedGroupUntilItHasSortedItsCatchUp(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.archive = 6, archiver.Options{Interval: archiveInterval}
	runScriptWith(t, sizes, func(s *script) {
		s.waitForArchive()
		s.bucket.isDown = true // No record is evicted.
		s.c.stopNode(false)
		for range 12 {
			s.store(s.newWrite(s.tenant, 20, 60000))
		}
		s.c.restartNode()
		s.waitFor("the start", func() bool { return s.c.process.isServing() })
		suspendSorting := func(isSuspended bool) {
			for _, shard := range s.c.process.store.Shards {
				shard.Logs.SetSpaceLow(isSuspended)
			}
		}
		suspendSorting(true)
		isLeading := func() bool {
			return slices.ContainsFunc(s.c.process.engine.GetReport().Replicas, func(r *fairlogv1.ReplicaReport) bool { return r.Role == "leader" })
		}
		s.expectCatchUp(stepTimeout)
		s.advance(stepTimeout)
		logs, _ := s.c.process.store.GetIndexStats()
		s.assertTrue(!isLeading() && logs.UnsortedBytes > 10<<20, "isLeading = %t with %d unsorted bytes, expected false with over 10 MiB", isLeading(), logs.UnsortedBytes)
		s.bucket.isDown = false
		suspendSorting(false)
		s.waitFor("a leadership", isLeading)
	})
}
