package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/nodeapi"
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
