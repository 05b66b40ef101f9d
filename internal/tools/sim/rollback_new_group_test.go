package sim

import (
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

// The two nodes have caught up, but their first metadata syncs succeed only after the request for the group, or its addition.
func TestGroupAddedBeforeTwoRestoredNodesHaveSyncedStarts(t *testing.T) {
	t.Parallel()
	for _, syncDelay := range []time.Duration{300 * time.Millisecond, 5 * time.Second} {
		t.Run(syncDelay.String(), func(t *testing.T) { runGroupAdditionAfterTwoRestores(t, syncDelay) })
	}
}

func runGroupAdditionAfterTwoRestores(t *testing.T, syncDelay time.Duration) {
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
		s.advance(syncDelay)
		s.healNetwork()
		s.waitFor("a leader of the new group", func() bool { return s.findLeader(newGroupID) != nil })
		for _, m := range restored {
			s.assertTrue(slices.Contains(s.listMemberMachines(newGroupID), m), "node %d is not in the new group", m.id)
		}
	})
}

// c is down at the addition, and b is then restored to before it. Only c is in its replica's first boot.
func TestRestoredMemberOfAnAddedGroupWaitsForTheOnlyCompleteReplica(t *testing.T) {
	const newGroupID = 2
	runScript(t, func(s *script) {
		b := s.b.takeBackup()
		s.c.stopNode(false)
		s.advance(2 * time.Second)
		s.addGroup()
		s.waitFor("a leader of the new group", func() bool { return len(s.metadata.GetGroups()) > newGroupID && s.findLeader(newGroupID) != nil })
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: newGroupID})
		s.appendRecords(3)
		s.advance(time.Second)
		s.dropGroupMessages(s.b, newGroupID)
		s.b.rollBackDisk(b, true)
		s.b.restartNode()
		s.c.restartNode()
		s.advance(3 * time.Second)
		s.a.stopNode(false)
		s.healNetwork()
		s.advance(5 * time.Second)
		s.a.restartNode()
		s.appendRecords(1)
		s.expectReadable(0, 4)
	})
}
