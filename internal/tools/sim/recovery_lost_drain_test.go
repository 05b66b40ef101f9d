package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// drainSourceReplica returns once m has deleted its replica of sourceGroupID.
func (s *script) drainSourceReplica(m *machine) {
	drain := &metadatapb.Command{Operation: &metadatapb.Command_DrainNode{DrainNode: &fairlogv1.NodeRequest{NodeId: m.id}}}
	p := s.a.process
	p.Post(func() { p.engine.ProposeMetadata(drain, func(*fairlogv1.Failure) {}) })
	s.waitFor("the deletion of the replica", func() bool { return m.process.engine.GetGroupState(sourceGroupID) == nil })
	s.advance(3 * time.Second)
}

func TestReplicasThatLostDrainsDeletedAreNoQuorum(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isThirdLost, hasCheckpoint bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		isThirdLost := test.isThirdLost
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runLostMetadataScript(t, 6, func(s *script) {
				members := s.listSourceMembersWithZoneOfCLast()
				s.drainSourceReplica(members[0])
				s.drainSourceReplica(members[1])
				s.appendRecords(2)
				for _, m := range members[:2] {
					if p := m.process; test.hasCheckpoint { // The deletion's WAL record is then not replayed.
						p.Post(func() { p.store.RequestCheckpoint(func() {}) })
					}
				}
				s.advance(time.Second)
				if isThirdLost {
					members[2].eraseDisk()
				}
				s.recoverMetadataWithout(members)
				for range 2 { // The second round follows a reboot, which erases the continuity marks.
					s.advance(5 * time.Second)
					for _, m := range members[:2] {
						s.requestConfirmation(m, false)
					}
					s.advance(5 * time.Second)
					s.assertTrue(s.findLeader(sourceGroupID) == nil, "group %d has a leader before its recovery", sourceGroupID)
					for _, m := range members[:2] {
						m.stopNode(true)
						m.restartNode()
					}
				}
				s.advance(5 * time.Second)
				s.recoverLostGroups()
				s.advance(10 * time.Second)
				s.assertTrue(len(s.metadata.GetTenant(s.tenant.id).Epochs) > 0, "the recovery has started no epoch")
				expected := map[bool]uint64{false: 5, true: 0}[isThirdLost]
				s.assertTrue(s.tenant.endOffset == expected, "end offset = %d, expected %d", s.tenant.endOffset, expected)
				s.appendRecords(2)
			})
		})
	}
}

// listSourceMembersWithZoneOfCLast puts last the member that cannot be drained, because c is isolated.
func (s *script) listSourceMembersWithZoneOfCLast() []*machine {
	members := s.listMemberMachines(sourceGroupID)
	for index, m := range members {
		if m.zone == s.c.zone {
			members[index], members[2] = members[2], m
		}
	}
	return members
}

func TestReplicaThatALostDrainDeletedRefillsBesideAQuorum(t *testing.T) {
	runLostMetadataScript(t, 6, func(s *script) {
		members := s.listSourceMembersWithZoneOfCLast()
		s.drainSourceReplica(members[0])
		s.appendRecords(2)
		s.recoverMetadataWithout(members)
		s.advance(15 * time.Second)
		members[1].stopNode(false)
		s.advance(3 * time.Second)
		s.appendRecords(2)
		members[1].restartNode()
	})
}

// Only the successors had the last two of five records.
func TestRecreatedReplicaDoesNotVoteBesideADeletedSuccessor(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 9, 2 // The successors are on the three nodes without a replica.
	runLostMetadataScriptWith(t, sizes, func(s *script) {
		members := s.listSourceMembersWithZoneOfCLast()
		recreated, lagging, lost := members[0], members[1], members[2]
		s.drainSourceReplica(lost)
		lagging.stopNode(false)
		s.drainSourceReplica(recreated)
		s.appendRecords(2)
		lost.eraseDisk()
		downMachines := slices.DeleteFunc(s.listMachines(), func(m *machine) bool { return m == s.a || m == s.b || m == s.c })
		s.recoverMetadataWithout(downMachines, lost.id)
		s.advance(15 * time.Second)
		s.assertTrue(s.findLeader(sourceGroupID) == nil, "group %d has a leader before its recovery", sourceGroupID)
		s.recoverLostGroups()
		s.advance(10 * time.Second)
		s.assertTrue(len(s.metadata.GetTenant(s.tenant.id).Epochs) > 0, "the recovery has started no epoch")
		s.appendRecords(2)
	})
}

// recoverMetadataBesideEmptyGroup adds group 6 while only the first of its members runs, and restarts all after the recovery.
func (s *script) recoverMetadataBesideEmptyGroup(check func(members []*machine)) {
	s.c.setIsolated(false)
	members := s.listMemberMachines(sourceGroupID)
	members[1].stopNode(false)
	members[2].stopNode(false)
	p, addition := s.a.process, &metadatapb.Command_AddGroups{AddGroups: &fairlogv1.AddGroupsRequest{Count: 2}}
	p.Post(func() {
		p.engine.ProposeMetadata(&metadatapb.Command{Operation: addition}, func(*fairlogv1.Failure) {})
	})
	s.waitFor("the replica of group 6", func() bool { return members[0].process.engine.GetGroupState(6) != nil })
	s.advance(3 * time.Second)
	s.assertTrue(s.findLeader(6) == nil, "group 6 has a leader, expected an empty replica")
	s.recoverMetadataWithout(members[:1])
	s.advance(5 * time.Second)
	check(members)
	members[1].restartNode()
	members[2].restartNode()
	s.advance(10 * time.Second)
}

func TestEmptyReplicaFromBeforeARecoveryIsNotRolledBack(t *testing.T) {
	runLostMetadataScript(t, 6, func(s *script) {
		s.recoverMetadataBesideEmptyGroup(func(members []*machine) { s.requestConfirmation(members[0], false).expectSuccess() })
		s.recoverLostGroups()
	})
}

func TestGroupStartsOnNodesThatWereDownAtItsAdditionAndARecovery(t *testing.T) {
	runLostMetadataScript(t, 6, func(s *script) {
		s.recoverMetadataBesideEmptyGroup(func([]*machine) {})
		s.assertTrue(s.findLeader(6) != nil, "group 6 has no leader")
	})
}

func TestRestoredReplicaDoesNotVoteBesideADeletedSuccessor(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 9, 2 // The successor is on one of the three nodes without a replica.
	runLostMetadataScriptWith(t, sizes, func(s *script) {
		members := s.listSourceMembersWithZoneOfCLast()
		restored, lagging, lost := members[0], members[1], members[2]
		s.drainSourceReplica(lost)
		lagging.stopNode(false)
		s.advance(3 * time.Second)
		diskBackup := restored.takeBackup()
		s.appendRecords(2)
		lost.eraseDisk()
		restored.stopNode(true)
		restored.rollBackDisk(diskBackup, true)
		downMachines := slices.DeleteFunc(s.listMachines(), func(m *machine) bool { return m == s.a || m == s.b || m == s.c })
		s.recoverMetadataWithout(downMachines, lost.id)
		s.advance(15 * time.Second)
		s.assertTrue(s.findLeader(sourceGroupID) == nil, "group %d has a leader before its recovery", sourceGroupID)
		s.requestConfirmation(restored, true)
		s.advance(3 * time.Second)
		s.recoverLostGroups()
		s.advance(10 * time.Second)
		s.assertTrue(len(s.metadata.GetTenant(s.tenant.id).Epochs) > 0, "the recovery has started no epoch")
		s.appendRecords(2)
	})
}
