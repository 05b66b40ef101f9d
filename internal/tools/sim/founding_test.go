package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestClusterIsFoundedWithoutItsFirstZone(t *testing.T) {
	runBareScript(t, makeScriptSettings(), func(s *script) {
		s.getMachine(1).stopNode(false)
		s.advance(10 * time.Second)
		hasLeader := s.findLeader(metadata.GroupID) != nil
		knownissue.ExpectFailure(t, "founding-needs-third-zone", !hasLeader, "the metadata group has a leader = %t, expected true", hasLeader)
	})
}

// Nodes 2 and 3 know of no election. A second founding would reuse the offsets of node 1, without a new log epoch.
func TestAcceptedDataLossFoundsNoSecondHistory(t *testing.T) {
	runFromFirstBoot(t, 3, func(s *script, isReboot bool) {
		s.a, s.b, s.c = s.getMachine(1), s.getMachine(2), s.getMachine(3)
		s.c.stopNode(false)
		unusedCopy := s.b.takeBackup()
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.appendRecords(20)
		s.a.stopNode(false)
		s.b.rollBackDisk(unusedCopy, isReboot)
		s.b.restartNode()
		s.c.restartNode()
		s.advance(time.Second)
		s.requestConfirmation(s.b, true).expectSuccess()
		s.advance(time.Second)
		s.requestConfirmation(s.c, false).expectSuccess()
		s.expectNoLeader(5 * time.Second)
	})
}

func TestClusterWithADestroyedFounderStartsThroughARecovery(t *testing.T) {
	runBareScript(t, makeScriptSettings(), func(s *script) {
		s.getMachine(1).eraseDisk()
		s.advance(time.Second)
		s.requestConfirmation(s.getMachine(2), true).expectSuccess()
		s.recoverUnfoundedGroups()
		s.waitFor("a leader", func() bool { return s.findLeader(scriptGroupID) != nil })
	})
}
