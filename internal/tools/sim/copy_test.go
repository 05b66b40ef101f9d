package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// Each append spans several segments, and several checkpoints end while it is written. finishRun compares the replicas.
func TestLargeAppendsAreCopiedInStepsAcrossCheckpoints(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.syncTime, sizes.storage.CheckpointInterval = 8*time.Millisecond, 10*time.Millisecond
	runScriptWith(t, sizes, func(s *script) {
		for _, written := range []*tenant{s.tenant, s.addTenant(&fairlogv1.CreateTenantRequest{})} {
			s.store(s.newWrite(written, 100, 60000))
		}
		s.c.eraseDisk()
		s.c.restartNode()
		s.waitFor("the rebuild", func() bool {
			if !s.c.process.isServing() {
				return false
			}
			unsyncedBytes := s.c.process.engine.Audit().UnsyncedBytes
			s.assertTrue(unsyncedBytes < 1<<20, "unsyncedBytes = %d during the copy, expected under 1 MiB", unsyncedBytes)
			return !s.c.hasLostData()
		})
		s.moveLeader(s.c)
		s.readFrom(s.c, nodeapi.ReadRequest{MaxBytes: 8 << 20}).expectSuccess()
		s.assertTrue(s.counts["quarantine"] == 0, "quarantine count = %d, expected 0", s.counts["quarantine"])
	})
}

// A staged chunk keeps its WAL segment, and every later one, from being reclaimed.
func TestTenantThatIsDeletedDuringItsMoveLeavesNoStagedChunks(t *testing.T) {
	const targetGroupID = 2
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.diskBandwidth = 2, 5e6
	runScriptWith(t, sizes, func(s *script) {
		s.submit(route{machine: s.a, timeout: stepTimeout}, s.newWrite(s.tenant, 200, 60000), attemptOptions{}).expectSuccess()
		s.moveTenant(s.tenant, targetGroupID)
		var leader *machine
		s.waitFor("a staged chunk", func() bool {
			leader = s.findLeader(targetGroupID)
			return leader != nil && leader.process.engine.GetGroupState(targetGroupID).HasStagedChunks()
		})
		state := leader.process.engine.GetGroupState(targetGroupID)
		s.deleteTenant(s.tenant, nil)
		s.waitFor("the removal of the target log", func() bool { return len(state.Logs) == 0 })
		s.advance(time.Second)
		s.assertTrue(s.findLeader(targetGroupID) == leader, "the leader changed, which discards staged chunks")
		s.assertTrue(!state.HasStagedChunks(), "%d chunks are staged after the deletion, expected 0", len(state.ListStagedChunks()))
	})
}
