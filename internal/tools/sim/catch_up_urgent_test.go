package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The snapshot has 60 MB. The link window starts from its minimum after the follower's outage.
func TestSnapshotThatAQuorumWaitsForIsNotLimitedByTheLinkWindow(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.networkDelay, sizes.diskBandwidth, sizes.linkBandwidth = 4*time.Millisecond, 500e6, 200e6
	sizes.storage.SegmentBytes, sizes.storage.CheckpointInterval, sizes.storage.Logs.CacheBytes = 4<<20, 0, 32<<20
	runScriptWith(t, sizes, func(s *script) {
		s.workload.isRunning = true
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.store(s.newWrite(deleted, 1, 1000))
		for _, m := range s.listMachines() {
			s.repeatRandomly(100*time.Millisecond, func() { s.delayLinks(m, s.drawExponential(4*time.Millisecond)) })
		}
		s.c.stopNode(false)
		for range 200 {
			s.store(s.newWrite(s.tenant, 5, 60000))
		}
		s.deleteTenant(deleted, func() {}) // Its erasure frees the WAL of an absent follower.
		s.advance(35 * time.Second)
		s.c.restartNode()
		s.advance(300 * time.Millisecond)
		s.measureOutages([]*tenant{s.tenant}, 1700*time.Millisecond)
		s.assertTrue(s.counts[copiedSnapshotLog] > 0, "snapshot count = 0, expected at least 1")
	})
}
