package sim

import (
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// The two nodes have caught up, but their first metadata syncs succeed only after the request for the group.
func TestGroupAddedBeforeTwoRestoredNodesHaveSyncedStarts(t *testing.T) {
	const earlierGroupID, newGroupID = 2, 4
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 3
	runBareScript(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: earlierGroupID})
		s.waitForRest()
		restored := s.listMemberMachines(earlierGroupID)[:2]
		for _, m := range restored {
			b := m.takeBackup()
			s.appendRecords(3)
			s.advance(time.Second)
			m.rollBackDisk(b, true)
			s.dropRequests([]*machine{m}, peerpb.Request_GET_METADATA_VERSION)
			m.restartNode()
			s.advance(2 * time.Second)
		}
		s.addGroup()
		s.advance(300 * time.Millisecond)
		s.healNetwork()
		s.waitFor("a leader of the new group", func() bool { return s.findLeader(newGroupID) != nil })
		for _, m := range restored {
			s.assertTrue(slices.Contains(s.listMemberMachines(newGroupID), m), "node %d is not in the new group", m.id)
		}
	})
}
