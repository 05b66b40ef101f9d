package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
)

// startMoveToGroup returns the ID of the target log.
func (s *script) startMoveToGroup(groupID uint32) uint64 {
	s.waitFor("the start of the move", func() bool {
		s.moveTenant(s.tenant, groupID)
		return s.metadata.GetTenant(s.tenant.id).TargetLogId != 0
	})
	return s.metadata.GetTenant(s.tenant.id).TargetLogId
}

// recoverMetadataWithout loses a and b, and recovers their groups on c as c141ecf does, while intactMachines are down.
func (s *script) recoverMetadataWithout(intactMachines []*machine, lostNodeIDs ...uint32) {
	for _, m := range intactMachines {
		m.stopNode(false)
	}
	s.a.stopForGood()
	s.b.stopForGood()
	s.advance(time.Second)
	s.healNetwork()
	s.advance(3 * time.Second)
	s.metadata = s.c.process.metadata
	s.recoversBesideDownNodes = true
	p, command, isDone := s.c.process, s.planRecovery(s.c), false
	for _, nodeID := range lostNodeIDs { // As with --lost-nodes.
		command.DownNodeIds = slices.DeleteFunc(command.DownNodeIds, func(id uint32) bool { return id == nodeID })
		command.LostNodes = append(command.LostNodes, &metadatapb.RecoverGroups_LostNode{Id: nodeID, DiskId: s.metadata.GetNode(nodeID).DiskId})
	}
	s.discardLostHistory(s.c, command)
	p.Post(func() {
		p.engine.RecoverGroups(context.Background(), command, func(failure *fairlogv1.Failure) { isDone = failure == nil })
	})
	s.waitFor("the recovery", func() bool { return isDone })
	s.advance(3 * time.Second)
	for _, m := range intactMachines {
		m.restartNode()
	}
}

// The even groups are on the three nodes that keep their disks. The model checks that every append is still stored.
func TestTenantContinuesInTheIntactTargetOfALostMove(t *testing.T) {
	t.Parallel()
	for _, targetGroupIDs := range [][]uint32{{4}, {4, 6}, {4, 2}} {
		for _, test := range []struct{ isStartKnown, stopsAtLastSeal bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
			t.Run(fmt.Sprintf("%v %+v", targetGroupIDs, test), func(t *testing.T) {
				sizes := makeScriptSettings()
				sizes.nodeCount, sizes.groupCount = 6, 6
				runBareScript(t, sizes, func(s *script) {
					s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
					s.appendRecords(3)
					s.waitForRest()
					members := s.listMemberMachines(metadata.GroupID)
					s.c = members[slices.IndexFunc(members, func(m *machine) bool { return m != s.findLeader(metadata.GroupID) })]
					members = slices.DeleteFunc(members, func(m *machine) bool { return m == s.c })
					s.a, s.b = members[0], members[1]
					s.c.setIsolated(!test.isStartKnown)
					for index, groupID := range targetGroupIDs {
						source := s.metadata.GetTenant(s.tenant.id)
						s.startMoveToGroup(groupID)
						s.waitFor("the move at c", func() bool { return !test.isStartKnown || len(s.c.process.metadata.GetMovingTenants()) > 0 })
						s.c.setIsolated(true)
						if test.stopsAtLastSeal && index == len(targetGroupIDs)-1 {
							state := s.findLeader(source.GroupId).process.engine.GetGroupState(source.GroupId)
							s.waitFor("the seal", func() bool { return state.Logs[source.LogId].Phase == groupstate.Sealed })
							break
						}
						s.advance(5 * time.Second)
						s.appendRecords(2)
					}
					s.recoverMetadataWithout(s.listMemberMachines(sourceGroupID))
					s.waitFor("the verification", func() bool {
						record := s.metadata.GetTenant(s.tenant.id)
						if metadata.AwaitsLogReport(record, 4) {
							problems := s.c.process.engine.GetReport().Problems
							isWaiting := func(problem *fairlogv1.Problem) bool { return problem.Kind == "recovery_waiting" }
							s.assertTrue(slices.ContainsFunc(problems, isWaiting), "problems = %v, expected recovery_waiting", problems)
						}
						return record.SurvivingVersion == 0 && record.TargetLogId == 0
					})
					keptOffset := metadata.GetEpochEndOffset(s.metadata.GetTenant(s.tenant.id), metadata.FirstLogEpoch)
					s.assertTrue(keptOffset >= s.tenant.endOffset, "end of the first epoch = %d, expected %d", keptOffset, s.tenant.endOffset)
					s.appendRecords(2)
				})
			})
		}
	}
}

func TestTenantContinuesInAnIntactGroupWhoseAdditionIsLost(t *testing.T) {
	t.Parallel()
	const addedGroupID = 4 // It is on the nodes of sourceGroupID.
	for _, isAdditionLost := range []bool{false, true} {
		t.Run(fmt.Sprintf("isAdditionLost=%t", isAdditionLost), func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.nodeCount, sizes.groupCount = 6, 2
			runBareScript(t, sizes, func(s *script) {
				s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
				s.appendRecords(3)
				s.waitForRest()
				s.a = s.findLeader(metadata.GroupID)
				followers := slices.DeleteFunc(s.listMemberMachines(metadata.GroupID), func(m *machine) bool { return m == s.a })
				s.b, s.c = followers[0], followers[1]
				s.c.setIsolated(isAdditionLost)
				addition := &metadatapb.Command{Operation: &metadatapb.Command_AddGroups{AddGroups: &fairlogv1.AddGroupsRequest{Count: 2}}}
				p := s.a.process
				p.Post(func() { p.engine.ProposeMetadata(addition, func(*fairlogv1.Failure) {}) })
				s.advance(5 * time.Second)
				s.c.setIsolated(true)
				s.startMoveToGroup(addedGroupID)
				s.advance(5 * time.Second)
				s.appendRecords(2)
				expected := s.tenant.endOffset
				s.recoverMetadataWithout(s.listMemberMachines(sourceGroupID))
				s.waitFor("the verification", func() bool { return s.metadata.GetTenant(s.tenant.id).SurvivingVersion == 0 })
				actual := metadata.GetEpochEndOffset(s.metadata.GetTenant(s.tenant.id), metadata.FirstLogEpoch)
				s.assertTrue(actual >= expected, "end of the first epoch = %d, expected %d", actual, expected)
			})
		})
	}
}

// runLostMetadataScript runs body with three records in sourceGroupID. a leads the metadata group, and c is isolated.
func runLostMetadataScript(t *testing.T, nodeCount int, body func(s *script)) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = nodeCount, 4
	runLostMetadataScriptWith(t, sizes, body)
}

func makeNineNodeArchiveSettings() settings {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.archive = 9, 6, archiver.Options{Interval: archiveInterval, MemoryBytes: 8 * objectBytes}
	return sizes
}

func runLostMetadataScriptWith(t *testing.T, sizes settings, body func(s *script)) {
	runBareScript(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.appendRecords(3)
		s.waitForRest()
		s.a = s.findLeader(metadata.GroupID)
		followers := slices.DeleteFunc(s.listMemberMachines(metadata.GroupID), func(m *machine) bool { return m == s.a })
		s.b, s.c = followers[0], followers[1]
		s.c.setIsolated(true)
		s.advance(3 * time.Second)
		body(s)
	})
}

func TestLogAfterALostIDSkipIsContinuedOrErased(t *testing.T) {
	t.Parallel()
	for _, isDeletedFirst := range []bool{false, true} {
		t.Run(fmt.Sprintf("isDeletedFirst=%t", isDeletedFirst), func(t *testing.T) {
			runLostMetadataScript(t, 6, func(s *script) {
				proposeAt := func(m *machine, command *metadatapb.Command) {
					p := m.process
					p.Post(func() { p.engine.ProposeMetadata(command, func(*fairlogv1.Failure) {}) })
				}
				origin := &metadatapb.Origin{ArchiveId: "archive", TenantId: 1 << 39, HashSecret: make([]byte, 16)}
				restore := &metadatapb.StartRestore{Tenant: &metadatapb.Tenant{Name: "restored", Weight: 1, Origin: origin}, NextId: 1 << 40}
				proposeAt(s.a, &metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: restore}, Entropy: 12_345_678_901})
				s.advance(time.Second)
				targetLogID := s.startMoveToGroup(4)
				s.assertTrue(targetLogID > restore.NextId, "target log ID = %d, expected more than %d", targetLogID, restore.NextId)
				s.advance(5 * time.Second)
				s.appendRecords(2)
				s.recoverMetadataWithout(s.listMemberMachines(sourceGroupID))
				if !isDeletedFirst {
					s.waitFor("the verification", func() bool { return s.metadata.GetTenant(s.tenant.id).SurvivingVersion == 0 })
					s.expectEpochStart(s.tenant.endOffset)
					s.appendRecords(2)
				}
				s.tenant.isDeleted = true
				proposeAt(s.c, makeDeletion(s.tenant))
				s.advance(time.Minute)
				for _, m := range s.listMemberMachines(sourceGroupID) {
					s.waitFor("the erasure", func() bool { return len(s.metadata.ListErased(m.id)) == 1 })
				}
			})
		})
	}
}

func TestIntactLogOfALostTenantIsServedUntilItsDeletion(t *testing.T) {
	t.Parallel()
	for _, move := range []string{"none", "sealed", "complete"} {
		t.Run("move="+move, func(t *testing.T) {
			runLostMetadataScript(t, 6, func(s *script) {
				s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
				s.appendRecords(3)
				source := s.findLeader(sourceGroupID).findLog(sourceGroupID, s.metadata.GetTenant(s.tenant.id).LogId)
				if move != "none" {
					s.startMoveToGroup(4)
					s.waitFor("the seal", func() bool { return source.Phase == groupstate.Sealed })
				}
				if move == "complete" {
					s.advance(5 * time.Second)
					s.appendRecords(2)
				}
				s.recoverMetadataWithout(s.listMemberMachines(sourceGroupID))
				s.assertTrue(s.metadata.GetTenant(s.tenant.id) == nil, "the recovery has kept the creation")
				s.waitFor("the tenant", func() bool { return s.metadata.GetTenant(s.tenant.id) != nil })
				s.tenant.request.Name = fmt.Sprintf("recovered-%d", s.tenant.id)
				s.appendRecords(2)
				s.advance(5 * time.Second)
				keptOffset := metadata.GetEpochEndOffset(s.metadata.GetTenant(s.tenant.id), metadata.FirstLogEpoch)
				s.assertTrue(keptOffset >= s.tenant.endOffset-2, "end of the first epoch = %d, expected %d", keptOffset, s.tenant.endOffset-2)
				s.advance(time.Minute) // The setup's erasure is followed by a pause of ten times its duration.
				s.tenant.isDeleted = true
				s.proposeUntil(makeDeletion(s.tenant), func() bool { return s.metadata.GetTenant(s.tenant.id) == nil }, nil)
				s.advance(time.Minute)
				for _, m := range s.listMemberMachines(sourceGroupID) {
					s.assertTrue(len(s.metadata.ListErased(m.id)) == 1 && s.metadata.GetTenant(s.tenant.id) == nil, "node %d has not erased the tenant", m.id)
				}
			})
		})
	}
}

func TestSurvivorOfALostRecoveryQuarantinesItsReplicas(t *testing.T) {
	runLostMetadataScript(t, 6, func(s *script) {
		members := s.listMemberMachines(sourceGroupID)
		members[1].eraseDisk()
		members[2].eraseDisk()
		s.advance(3 * time.Second)
		s.recoverLostGroups()
		s.appendRecords(2)
		survivor := members[0]
		survivor.isDamaged = true
		s.recoverMetadataWithout(members[:1])
		s.waitFor("the quarantine", func() bool { return s.counts["quarantine"] == 1 })
		members[1].restartNode()
		members[2].restartNode()
		s.advance(5 * time.Second)
		s.recoverLostGroups()
		s.advance(10 * time.Second)
		s.expectEpochStart(0)
		s.expectProblem(survivor, "quarantine_retained", "quarantined/")
	})
}

func (s *script) expectCompleteRestoreAfterRestarts() {
	for _, m := range s.machines {
		if m.process == nil {
			m.restartNode()
		}
	}
	s.expectCompleteRestore()
}

// recoverTargetOfLostMove returns the end offset of the log in which the tenant continues.
func (s *script) recoverTargetOfLostMove(hasSecondMove bool) uint64 {
	const targetGroupID = 3 // It shares no node with the metadata group or sourceGroupID.
	s.startMoveToGroup(targetGroupID)
	s.advance(5 * time.Second)
	s.appendRecords(2)
	s.advance(time.Second)
	members := s.listMemberMachines(targetGroupID)
	if hasSecondMove {
		members[0].stopNode(false)
		s.startMoveToGroup(5)
		s.advance(10 * time.Second)
		s.appendRecords(2)
	}
	members[1].stopForGood()
	members[2].stopForGood()
	s.recoverMetadataWithout(append(s.listMemberMachines(sourceGroupID), members[0]))
	s.advance(3 * time.Second)
	s.recoverLostGroups()
	s.waitFor("the verification", func() bool { return s.metadata.GetTenant(s.tenant.id).SurvivingVersion == 0 })
	s.advance(time.Second)
	record := s.metadata.GetTenant(s.tenant.id)
	return s.findLeader(record.GroupId).process.getEndOffset(record.LogId)
}

// With hasSecondMove, the survivor has missed a further move to an intact group.
func TestRecoveredTargetOfALostMoveKeepsItsAppends(t *testing.T) {
	t.Parallel()
	for _, hasSecondMove := range []bool{false, true} {
		t.Run(fmt.Sprintf("hasSecondMove=%t", hasSecondMove), func(t *testing.T) {
			runLostMetadataScriptWith(t, makeNineNodeArchiveSettings(), func(s *script) {
				actual, expected := s.recoverTargetOfLostMove(hasSecondMove), map[bool]uint64{false: 5, true: 7}[hasSecondMove]
				s.assertTrue(actual == expected, "end offset = %d, expected %d", actual, expected)
				s.expectEpochStart(map[bool]uint64{false: 0, true: 7}[hasSecondMove])
				s.appendRecords(2)
				s.expectCompleteRestoreAfterRestarts()
			})
		})
	}
}

func TestTargetOfALostMoveAfterALostRecoveryKeepsItsRecords(t *testing.T) {
	const recoveredGroupID, targetGroupID = 3, 5 // The target is on the nodes of sourceGroupID.
	runLostMetadataScriptWith(t, makeNineNodeArchiveSettings(), func(s *script) {
		members := s.listMemberMachines(recoveredGroupID)
		members[1].eraseDisk()
		members[2].eraseDisk()
		s.advance(3 * time.Second)
		s.recoverLostGroups()
		targetLogID := s.startMoveToGroup(targetGroupID)
		s.advance(5 * time.Second)
		s.appendRecords(2)
		members[0].eraseDisk()
		s.recoverMetadataWithout(s.listMemberMachines(sourceGroupID))
		for _, m := range members {
			m.restartNode()
		}
		s.advance(5 * time.Second)
		s.recoverLostGroups()
		s.waitFor("the verification", func() bool { return s.metadata.GetTenant(s.tenant.id).SurvivingVersion == 0 })
		actual := s.metadata.GetTenant(s.tenant.id).LogId
		s.assertTrue(actual == targetLogID, "log ID = %d, expected %d", actual, targetLogID)
		s.expectEpochStart(0)
		s.appendRecords(2)
		s.expectCompleteRestoreAfterRestarts()
	})
}

// loseMoveToGroupAfter loses the change lostCommand, the addition of a group on the nodes of sourceGroupID, and a move to it.
func (s *script) loseMoveToGroupAfter(lostCommand string) (logID uint64) {
	var groupID uint32
	intactMachines := s.listMemberMachines(sourceGroupID)
	if lostCommand == "restore" {
		origin := &metadatapb.Origin{ArchiveId: "archive", TenantId: 1 << 39, HashSecret: make([]byte, 16)}
		restore := &metadatapb.StartRestore{Tenant: &metadatapb.Tenant{Name: "restored", Weight: 1, Origin: origin}, NextId: 1 << 40}
		command := &metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: restore}, Entropy: 1}
		s.proposeUntil(command, func() bool { return s.metadata.GetTenantByName("restored") != nil }, nil)
	} else {
		intactMachines = append(intactMachines, s.addNode(s.metadata.GetNode(s.a.id).Zone))
		s.c.setIsolated(true)
	}
	s.advance(5 * time.Second)
	for isSuitable := false; !isSuitable; {
		groupID = uint32(len(s.metadata.GetGroups()))
		s.assertTrue(groupID < 30, "no added group has a quorum outside the metadata group")
		s.addGroup()
		s.advance(3 * time.Second)
		members := slices.DeleteFunc(s.listMemberMachines(groupID), func(m *machine) bool { return !slices.Contains(intactMachines, m) })
		isSuitable = len(members) > 1 && slices.Contains(members, intactMachines[len(intactMachines)-1])
	}
	logID = s.startMoveToGroup(groupID)
	s.advance(5 * time.Second)
	s.appendRecords(2)
	s.recoverMetadataWithout(intactMachines)
	s.waitFor("the verification", func() bool { return s.metadata.GetTenant(s.tenant.id).SurvivingVersion == 0 })
	return logID
}

func TestTenantContinuesInAGroupThatWasAddedAfterALostRestore(t *testing.T) {
	runLostMetadataScript(t, 6, func(s *script) {
		s.loseMoveToGroupAfter("restore")
		s.expectEpochStart(s.tenant.endOffset)
		s.appendRecords(2)
	})
}

// forgetUnlistedGroups removes the Raft history of lost groups from the model, because new groups get their IDs.
func (s *script) forgetUnlistedGroups() {
	history := &s.model.raft
	maps.DeleteFunc(history.leaders, func(key entryKey, _ *process) bool { return s.metadata.GetGroup(key.groupID) == nil })
	for _, hashes := range []map[entryKey]uint64{history.appliedHashes, history.sentHashes} {
		maps.DeleteFunc(hashes, func(key entryKey, _ uint64) bool { return s.metadata.GetGroup(key.groupID) == nil })
	}
}

func TestLostTenantOfARecoveredGroupIsRegistered(t *testing.T) {
	runLostMetadataScript(t, 6, func(s *script) {
		s.recoverGroupOfLostTenant()
		s.assertTrue(s.metadata.GetTenant(s.tenant.id) != nil, "tenant %d is not listed", s.tenant.id)
		s.tenant.request.Name = fmt.Sprintf("recovered-%d", s.tenant.id)
		s.expectEpochStart(0)
		s.appendRecords(2)
		s.assertTrue(s.tenant.endOffset == 5, "end offset = %d, expected 5", s.tenant.endOffset)
	})
}

func TestSoleDownNodeRegistersItsLostGroup(t *testing.T) {
	const addedGroupID = 6 // It is on the nodes of sourceGroupID.
	runLostMetadataScript(t, 6, func(s *script) {
		members := s.listSourceMembersWithZoneOfCLast()
		members[2].setIsolated(true)
		addition := &metadatapb.Command{Operation: &metadatapb.Command_AddGroups{AddGroups: &fairlogv1.AddGroupsRequest{Count: 2}}}
		p := s.a.process
		p.Post(func() { p.engine.ProposeMetadata(addition, func(*fairlogv1.Failure) {}) })
		s.advance(5 * time.Second)
		expected := s.startMoveToGroup(addedGroupID)
		s.advance(5 * time.Second)
		s.appendRecords(2)
		members[0].eraseDisk()
		s.recoverMetadataWithout(members[1:2], members[0].id)
		s.advance(5 * time.Second)
		s.requestConfirmation(members[2], false)
		s.waitFor("the verification", func() bool { return s.metadata.GetTenant(s.tenant.id).SurvivingVersion == 0 })
		actual := s.metadata.GetTenant(s.tenant.id).LogId
		s.assertTrue(actual == expected, "log ID = %d, expected %d", actual, expected)
	})
}

func (s *script) recoverGroupOfLostTenant() {
	s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
	s.appendRecords(3)
	s.advance(time.Second)
	members := s.listMemberMachines(sourceGroupID)
	members[1].stopForGood()
	members[2].stopForGood()
	s.recoverMetadataWithout(members[:1])
	s.advance(3 * time.Second)
	s.recoverLostGroups()
	s.advance(10 * time.Second)
}

func TestReplicaOfALostGroupIsKeptAndReportedUntilItsDeletion(t *testing.T) {
	t.Parallel()
	for _, deletesTenant := range []bool{false, true} {
		t.Run(fmt.Sprintf("deletesTenant=%t", deletesTenant), func(t *testing.T) {
			runLostMetadataScript(t, 6, func(s *script) {
				logID := s.loseMoveToGroupAfter("node add")
				s.expectEpochStart(0)
				s.discardAppendsFrom(s.tenant, 0)
				added := s.machines[len(s.machines)-1]
				added.eraseDisk()
				s.a.restartNode()
				s.b.restartNode()
				s.advance(time.Minute)
				hasLog := func(m *machine) bool {
					return m.process.isServing() && m.process.getEndOffset(logID) == 5
				}
				index := slices.IndexFunc(s.machines, hasLog)
				s.assertTrue(index >= 0, "no node has the 5 records of log %d", logID)
				s.expectProblem(s.machines[index], "replica_unlisted", "1 logs")
				if deletesTenant {
					s.tenant.isDeleted = true
					s.proposeUntil(makeDeletion(s.tenant), func() bool { return s.metadata.GetTenant(s.tenant.id) == nil }, nil)
				}
				s.forgetUnlistedGroups()
				groupCount := uint32(len(s.metadata.GetGroups()))
				for step := 0; step < 300 && slices.ContainsFunc(s.machines, hasLog); step++ {
					if !deletesTenant && step%30 == 29 {
						s.addGroup()
					}
					s.advance(100 * time.Millisecond)
				}
				// The lost group's leader has sent heartbeats until now.
				maps.DeleteFunc(s.model.raft.leaders, func(key entryKey, _ *process) bool { return key.groupID >= groupCount })
				s.assertTrue(!slices.ContainsFunc(s.machines, hasLog), "a node still has log %d", logID)
				address := added.getAddress()
				addition := &metadatapb.Command_AddNode{AddNode: &fairlogv1.AddNodeRequest{
					NodeId: added.id, Zone: s.metadata.GetNode(s.a.id).Zone, PeerAddress: address, GrpcAddress: address, HttpAddress: address,
				}}
				s.proposeUntil(&metadatapb.Command{Operation: addition}, func() bool { return s.metadata.GetNode(added.id) != nil }, nil)
			})
		})
	}
}

// Without store_commit_index, the leader's disk is as after a crash just before it answers the creation.
func TestRecoveryKeepsTheIDOfATenantWhoseLogIsOnStoppedNodes(t *testing.T) {
	t.Parallel()
	for _, storesCommitIndex := range []bool{true, false} {
		t.Run(fmt.Sprintf("storesCommitIndex=%t", storesCommitIndex), func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.nodeCount, sizes.groupCount = 6, 2
			runBareScript(t, sizes, func(s *script) {
				s.advance(5 * time.Second)
				s.c = s.findLeader(metadata.GroupID)
				followers := slices.DeleteFunc(s.listMemberMachines(metadata.GroupID), func(m *machine) bool { return m == s.c })
				request := &fairlogv1.CreateTenantRequest{Name: "payments", GroupId: sourceGroupID}
				creation := &metadatapb.Command_CreateTenants{CreateTenants: &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{request}}}
				p, result := s.c.process, &answer{script: s}
				p.Post(func() {
					p.engine.ProposeMetadata(&metadatapb.Command{Operation: creation, StoreCommitIndex: storesCommitIndex}, result.setResult)
				})
				result.expectSuccess()
				s.tenant = &tenant{id: p.metadata.GetTenantByName(request.Name).Id, request: request}
				s.model.tenants, s.model.tenantsByID[s.tenant.id] = append(s.model.tenants, s.tenant), s.tenant
				s.waitFor("the tenant", func() bool { return s.metadata.GetTenant(s.tenant.id) != nil })
				s.appendRecords(3)
				followers[0].stopForGood()
				followers[1].stopForGood()
				for _, m := range append(s.listMemberMachines(sourceGroupID), s.c) {
					m.stopNode(false)
				}
				s.c.restartNode()
				s.advance(3 * time.Second)
				p, result = s.c.process, &answer{script: s}
				s.recoversBesideDownNodes = true
				plan := &recovery.Plan{Command: s.planRecovery(s.c)}
				firstEpochID := p.engine.SalvageMetadata(plan.Command).GetNextID()
				s.discardLostHistory(s.c, plan.Command)
				p.Post(func() { p.engine.RecoverGroups(context.Background(), plan.Command, result.setResult) })
				result.expectSuccess()
				actualID, reported := p.metadata.GetTenantByName(request.Name).GetId(), plan.ListAffectedTenants(p.metadata, firstEpochID)
				s.assertTrue((actualID == s.tenant.id) == storesCommitIndex, "tenant ID = %d, and %d before the recovery", actualID, s.tenant.id)
				isReported := len(reported) == 1 && reported[0].EndOffset != nil && *reported[0].EndOffset == 0
				s.assertTrue(isReported != storesCommitIndex, "affected tenants = %v, expected offset 0 only with a new ID", reported)
				if isReported {
					s.tenant.isDeleted = true
					s.markGone(s.tenant)
				}
			})
		})
	}
}

// With isEmptied, the lost group drops its last log before one of its two running members restarts. Otherwise that member loses its disk.
func TestUnlistedReplicaWithoutAQuorumDelaysNoErasure(t *testing.T) {
	t.Parallel()
	for _, isEmptied := range []bool{true, false} {
		t.Run(fmt.Sprintf("isEmptied=%t", isEmptied), func(t *testing.T) {
			runLostMetadataScript(t, 6, func(s *script) {
				deleteTenant := func(deleted *tenant) {
					deleted.isDeleted = true
					s.proposeUntil(makeDeletion(deleted), func() bool { return s.metadata.GetTenant(deleted.id) == nil }, nil)
				}
				logID := s.loseMoveToGroupAfter("node add")
				s.expectEpochStart(0)
				s.discardAppendsFrom(s.tenant, 0)
				added := s.machines[len(s.machines)-1]
				added.eraseDisk()
				s.a.eraseDisk() // A quarantine would delay the erasure.
				s.b.eraseDisk()
				s.a.restartNode()
				s.b.restartNode()
				s.advance(time.Minute)
				hasLog := func(m *machine) bool { return m.process.isServing() && m.process.getEndOffset(logID) == 5 }
				member := s.machines[slices.IndexFunc(s.machines, hasLog)]
				if isEmptied {
					deleteTenant(s.tenant)
					s.advance(30 * time.Second)
					member.stopNode(false)
				} else {
					member.eraseDisk()
				}
				member.restartNode()
				s.advance(10 * time.Second)
				unrelated := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 1})
				deleteTenant(unrelated)
				s.advance(10 * time.Minute)
				s.assertTrue(!s.metadata.IsErasurePending(unrelated.id), "tenant %d is not erased", unrelated.id)
				if !isEmptied {
					index := slices.IndexFunc(s.machines, hasLog)
					s.assertTrue(index >= 0, "no node has kept log %d", logID)
					keeper := s.machines[index]
					keeper.stopNode(true)
					keeper.restartNode()
					s.advance(20 * time.Second)
					report := keeper.process.engine.GetReport()
					s.assertTrue(hasLog(keeper) && report.Ready && len(report.Problems) == 1,
						"node %d has ready=%t and problems %v, expected log %d and only replica_unlisted", keeper.id, report.Ready, report.Problems, logID)
					deleteTenant(s.tenant)
					s.waitFor("the drop of the log", func() bool { return !hasLog(keeper) })
					keeper.process.crash(true)
					s.advance(10 * time.Minute)
					s.assertTrue(!s.metadata.IsErasurePending(s.tenant.id) && !hasLog(keeper), "tenant %d is not erased", s.tenant.id)
				}
				address := added.getAddress()
				addition := &metadatapb.Command_AddNode{AddNode: &fairlogv1.AddNodeRequest{
					NodeId: added.id, Zone: s.metadata.GetNode(s.a.id).Zone, PeerAddress: address, GrpcAddress: address, HttpAddress: address,
				}}
				s.proposeUntil(&metadatapb.Command{Operation: addition}, func() bool { return s.metadata.GetNode(added.id) != nil }, nil)
			})
		})
	}
}
