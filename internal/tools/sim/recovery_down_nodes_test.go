package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// runWithZoneDown runs change while the zone of c is down, and a tenant has three records in groupID. Then the other
// zones stop, a and b lose their disks, and only the zone of c starts. The recovery must wait for every intact node.
func runWithZoneDown(t *testing.T, nodeCount, groupCount int, groupID uint32, change func(s *script)) {
	runRecoveryWithZoneDown(t, nodeCount, groupCount, groupID, change, func(*script) {})
}

// runRecoveryWithZoneDown is runWithZoneDown, and calls afterRecovery before it reads the tenant's records.
func runRecoveryWithZoneDown(t *testing.T, nodeCount, groupCount int, groupID uint32, change, afterRecovery func(s *script)) {
	recoverWithZoneDown(t, nodeCount, groupCount, groupID, change, func(s *script, expected uint64) {
		s.assertTrue(s.tenant.endOffset == expected, "end offset after the recovery = %d, expected %d", s.tenant.endOffset, expected)
		afterRecovery(s)
		s.expectReadable(0, expected)
		s.appendRecords(2)
	})
}

// recoverWithZoneDown is runWithZoneDown, and leaves the checks to checkLog, with the end offset before the loss.
func recoverWithZoneDown(t *testing.T, nodeCount, groupCount int, groupID uint32, change func(s *script), checkLog func(s *script, expected uint64)) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = nodeCount, groupCount
	runBareScript(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID})
		s.appendRecords(3)
		s.waitForRest()
		s.a = s.findLeader(metadata.GroupID)
		followers := slices.DeleteFunc(s.listMemberMachines(metadata.GroupID), func(m *machine) bool { return m == s.a })
		s.b, s.c = followers[0], followers[1]
		for _, m := range s.listMachines() {
			if m.zone == s.c.zone {
				m.stopNode(false)
			}
		}
		s.advance(3 * time.Second)
		change(s)
		expected := s.tenant.endOffset
		s.a.stopForGood()
		s.b.stopForGood()
		intactMachines := slices.DeleteFunc(s.listMachines(), (*machine).hasLostDisk)
		for _, m := range intactMachines {
			if m.zone == s.c.zone {
				m.restartNode()
			} else {
				m.stopNode(false)
			}
		}
		s.advance(3 * time.Second)
		s.metadata = s.c.process.metadata
		_, failure := s.planRequest(s.c, &fairlogv1.RecoverNodeRequest{})
		s.assertTrue(strings.Contains(failure.GetMessage(), "can have later metadata"), "failure beside intact nodes that are down = %v", failure)
		for _, m := range intactMachines {
			if m.zone != s.c.zone {
				m.restartNode()
			}
		}
		s.advance(5 * time.Second)
		s.recoverLostGroups()
		s.advance(10 * time.Second)
		s.confirmWaitingDisks()
		s.advance(5 * time.Second)
		checkLog(s, expected)
	})
}

func (s *script) moveAndAppend(groupID uint32) {
	s.startMoveToGroup(groupID)
	s.advance(5 * time.Second)
	s.appendRecords(2)
	s.advance(time.Second)
}

// listRunningMembers omits the member in the zone that is down.
func (s *script) listRunningMembers(groupID uint32) []*machine {
	return slices.DeleteFunc(s.listMemberMachines(groupID), func(m *machine) bool { return m.zone == s.c.zone })
}

func TestMetadataRecoveryKeepsAMoveFromAGroupThatItRebuilds(t *testing.T) {
	runWithZoneDown(t, 6, 2, scriptGroupID, func(s *script) { s.moveAndAppend(sourceGroupID) })
}

func TestMetadataRecoveryKeepsAMoveBetweenGroupsThatOtherNodesRebuild(t *testing.T) {
	const targetGroupID = 3 // It shares no node with the metadata group or sourceGroupID.
	runWithZoneDown(t, 9, 4, sourceGroupID, func(s *script) {
		s.moveAndAppend(targetGroupID)
		for _, groupID := range []uint32{sourceGroupID, targetGroupID} {
			survivor := s.listRunningMembers(groupID)[0]
			for _, m := range s.listMemberMachines(groupID) {
				if m != survivor {
					m.eraseDisk()
				}
			}
		}
	})
}

// With isShared, the group's only members with its records are on the lost node b, and on the added node.
func TestMetadataRecoveryKeepsAMoveToAnAddedGroup(t *testing.T) {
	t.Parallel()
	for name, isShared := range map[string]bool{"on an added node": false, "beside a lost metadata member": true} {
		t.Run(name, func(t *testing.T) {
			runWithZoneDown(t, 6, 4, sourceGroupID, func(s *script) {
				added := s.addNode(s.a.zone)
				s.advance(5 * time.Second)
				for {
					groupID := uint32(len(s.metadata.GetGroups()))
					s.assertTrue(groupID < 30, "no added group has the expected members beside node %d", added.id)
					s.addGroup()
					s.advance(3 * time.Second)
					if members := s.listMemberMachines(groupID); slices.Contains(members, added) && slices.Contains(members, s.b) == isShared {
						s.moveAndAppend(groupID)
						return
					}
				}
			})
		})
	}
}

func TestMetadataRecoveryKeepsTheRecoveryOfADataGroup(t *testing.T) {
	runWithZoneDown(t, 6, 4, sourceGroupID, func(s *script) {
		members := s.listSourceMembersWithZoneOfCLast()
		members[1].eraseDisk()
		members[2].eraseDisk()
		s.advance(3 * time.Second)
		s.recoverLostGroups()
		s.appendRecords(2)
	})
}

func TestMetadataRecoveryKeepsTheSuccessorsOfDrains(t *testing.T) {
	runWithZoneDown(t, 9, 2, sourceGroupID, func(s *script) {
		for _, m := range s.listRunningMembers(sourceGroupID) {
			s.drainSourceReplica(m)
		}
		s.appendRecords(2)
	})
}

// The nodes stop before their periodic checkpoints have the move.
func TestMetadataRecoveryKeepsAMoveThatEndedJustBeforeAnOutage(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 2*time.Second; delay += 500 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runWithZoneDown(t, 6, 2, scriptGroupID, func(s *script) {
				s.advance(delay)
				s.startMoveToGroup(sourceGroupID)
				s.waitFor("the end of the move", func() bool { return s.metadata.GetTenant(s.tenant.id).GroupId == sourceGroupID })
				s.appendRecords(2)
			})
		})
	}
}

func TestMetadataRecoveryChecksTheNodesAndZonesThatAreNamedLost(t *testing.T) {
	runLostMetadataScript(t, 6, func(s *script) {
		members := s.listSourceMembersWithZoneOfCLast()
		s.a.stopForGood()
		s.b.stopForGood()
		members[0].stopForGood()
		members[1].eraseDisk()
		members[1].restartNode()
		s.healNetwork()
		s.advance(5 * time.Second)
		getZone := func(m *machine) string { return s.metadata.GetNode(m.id).Zone }
		for _, test := range []struct {
			request  *fairlogv1.RecoverNodeRequest
			expected string
		}{
			{&fairlogv1.RecoverNodeRequest{LostNodeIds: []uint32{members[0].id}}, "can have later metadata"},
			{&fairlogv1.RecoverNodeRequest{LostZones: []string{getZone(members[1])}}, "can have later metadata"},
			{&fairlogv1.RecoverNodeRequest{LostZones: []string{getZone(s.c)}}, "is not lost"},
			{&fairlogv1.RecoverNodeRequest{LostZones: []string{"unknown"}}, `lost zone "unknown" has no node`},
			{&fairlogv1.RecoverNodeRequest{LostNodeIds: []uint32{99}}, "lost node 99 does not exist"},
		} {
			_, failure := s.planRequest(s.c, test.request)
			s.assertTrue(strings.Contains(failure.GetMessage(), test.expected), "failure of %v = %v, expected %q", test.request, failure, test.expected)
		}
		plan, failure := s.planRequest(s.c, &fairlogv1.RecoverNodeRequest{LostZones: []string{getZone(s.a), getZone(s.b)}})
		s.assertTrue(failure == nil && len(plan.Command.LostNodes) == 4, "failure = %v and plan = %v, expected four lost nodes", failure, plan)
		s.recoverLostGroups()
	})
}
