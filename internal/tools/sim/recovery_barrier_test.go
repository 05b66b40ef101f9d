package sim

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// No tenant moves, so no adoption can delay the salvage. The metadata leader answers reads, but cannot commit.
func TestRestartedRecoverySalvagesOnlyAfterAMetadataCommit(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	runScriptWith(t, sizes, func(s *script) {
		members := s.listMemberMachines(targetGroupID)
		survivor := members[0]
		members[1].stopForGood()
		members[2].stopForGood()
		s.advance(3 * time.Second)
		survivor.disk.syncDelay = 20 * time.Millisecond
		s.recoverLostGroups()
		s.waitFor("the start of the rebuild", func() bool { return s.counts["log: rebuilding a group from its last replica"] > 0 })
		version := s.metadata.GetGroup(targetGroupID).Recovery.MetadataVersion
		isSalvaged := func() bool { return survivor.process.engine.GetGroupState(targetGroupID).MetadataVersion >= version }
		s.assertTrue(!isSalvaged(), "the salvage has ended before the crash")
		setMetadataSyncStall := func(isStalled bool) {
			for _, m := range s.listMemberMachines(metadata.GroupID) {
				m.disk.isSyncStalled = isStalled
			}
		}
		setMetadataSyncStall(true)
		crashed := survivor.process
		crashed.crash(false)
		s.waitFor("the second rebuild", func() bool { return s.counts["log: rebuilding a group from its last replica"] > 1 })
		s.advance(3 * time.Second)
		s.assertTrue(!isSalvaged(), "the restarted recovery has salvaged group %d before a metadata commit", targetGroupID)
		setMetadataSyncStall(false)
		s.waitFor("the end of the recovery", func() bool { return !s.isRecovering() })
		s.assertTrue(isSalvaged(), "the recovery has ended without a salvage")
	})
}
