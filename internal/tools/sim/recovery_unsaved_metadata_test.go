package sim

import (
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
)

// withholdMetadata lets receivers, which are outside the metadata group, get Raft entries but no metadata.
func (s *script) withholdMetadata(receivers ...*machine) {
	for _, receiver := range receivers {
		for _, other := range s.machines {
			s.getLink(other.id, receiver.id).dropsFrame = func(class transport.Class, _ []byte) bool { return class == transport.Bulk }
		}
	}
}

// withholdMetadataFromFollower affects the running follower of sourceGroupID, and returns its leader.
func (s *script) withholdMetadataFromFollower() (leader *machine) {
	leader = s.findLeader(sourceGroupID)
	s.withholdMetadata(slices.DeleteFunc(s.listRunningMembers(sourceGroupID), func(m *machine) bool { return m == leader })...)
	return leader
}

// runWithLostLeader runs change while the only running follower of sourceGroupID gets no metadata. That group's leader
// then loses its disk with the metadata members, and the follower has every append.
func runWithLostLeader(t *testing.T, change, afterRecovery func(s *script)) {
	runRecoveryWithZoneDown(t, 6, 2, scriptGroupID, func(s *script) {
		leader := s.withholdMetadataFromFollower()
		change(s)
		leader.stopForGood()
		s.healNetwork()
	}, afterRecovery)
}

func (s *script) isTenantInGroup(groupID uint32) bool {
	return s.metadata.GetTenant(s.tenant.id).GroupId == groupID
}

// The follower gets the metadata only if the move waits for it. Appends to the source would be on two lost disks.
func TestMetadataRecoveryKeepsAMoveThatOnlyALostLeaderHasSaved(t *testing.T) {
	runWithLostLeader(t, func(s *script) {
		s.startMoveToGroup(sourceGroupID)
		if s.advance(5 * time.Second); !s.isTenantInGroup(sourceGroupID) {
			s.healNetwork()
			s.waitFor("the end of the move", func() bool { return s.isTenantInGroup(sourceGroupID) })
		}
		s.appendRecords(2)
	}, func(*script) {})
}

func TestMoveWaitsForAMajorityOfItsTargetWhileAppendsContinue(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	runBareScript(t, sizes, func(s *script) {
		neighbor := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.waitForRest()
		leader := s.findLeader(sourceGroupID)
		followers := slices.DeleteFunc(s.listMemberMachines(sourceGroupID), func(m *machine) bool { return m == leader })
		s.withholdMetadata(followers...)
		targetLogID := s.startMoveToGroup(sourceGroupID)
		s.advance(5 * time.Second)
		s.appendRecords(2)
		s.store(s.newWrite(neighbor, 1, 1000))
		s.assertTrue(leader.findLog(sourceGroupID, targetLogID) == nil, "log %d exists before a follower has saved its move", targetLogID)
		s.healNetwork()
		s.withholdMetadata(followers[0])
		s.waitFor("the end of the move", func() bool { return s.isTenantInGroup(sourceGroupID) })
		s.appendRecords(2)
	})
}

func TestMetadataRecoveryKeepsTheLogOfATenantThatOnlyALostLeaderHasSaved(t *testing.T) {
	runWithLostLeader(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.appendRecords(2)
	}, (*script).expectRecoveredTenant)
}

// startEmptyRestore replaces s.tenant by one in sourceGroupID, and lets the running nodes save its unfinished restore.
func (s *script) startEmptyRestore() {
	const tenantID = 1 << 40
	start := &metadatapb.StartRestore{NextId: 1 << 41, Tenant: &metadatapb.Tenant{
		Name: "restored", Weight: 1, KeyRetentionNs: int64(metadata.MinKeyRetention),
		Origin: &metadatapb.Origin{ArchiveId: "source", TenantId: tenantID, HashSecret: make([]byte, 16)},
	}}
	s.applyCommand(&metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: start}},
		func() bool { return s.metadata.GetTenant(tenantID) != nil })
	s.assertTrue(s.metadata.GetTenant(tenantID).GroupId == sourceGroupID, "the restore is not in group %d", sourceGroupID)
	s.tenant = &tenant{id: tenantID, request: &fairlogv1.CreateTenantRequest{Name: "restored"}}
	s.model.tenantsByID[tenantID] = s.tenant
	s.advance(5 * time.Second)
}

func (s *script) finishEmptyRestore() {
	s.applyCommand(&metadatapb.Command{Operation: &metadatapb.Command_FinishRestore{FinishRestore: &metadatapb.FinishRestore{TenantId: s.tenant.id}}},
		func() bool { return !metadata.IsRestoring(s.metadata.GetTenant(s.tenant.id)) })
}

// The follower has saved the start of the restore. A recovery of its group drops the log of an unfinished restore.
func TestMetadataRecoveryKeepsARestoreWhoseEndOnlyALostLeaderHasSaved(t *testing.T) {
	t.Parallel()
	for name, isGroupRebuilt := range map[string]bool{"with a quorum": false, "in a rebuilt group": true} {
		t.Run(name, func(t *testing.T) {
			runWithZoneDown(t, 6, 2, scriptGroupID, func(s *script) {
				s.startEmptyRestore()
				leader := s.withholdMetadataFromFollower()
				s.finishEmptyRestore()
				payment := s.newPayment()
				s.storeWrite(payment, func() {})
				if s.advance(time.Second); payment.key.stored == nil {
					s.healNetwork()
					s.waitFor("the append", func() bool { return payment.key.stored != nil })
				}
				for _, m := range s.listMemberMachines(sourceGroupID) {
					if m == leader || isGroupRebuilt && m.zone == s.c.zone {
						m.stopForGood()
					}
				}
				s.healNetwork()
			})
		})
	}
}

// A node saves the metadata before it creates a replica, so the added group needs the follower's checkpoint for a quorum.
func TestMetadataRecoveryKeepsAGroupWhoseAdditionALostLeaderHasSaved(t *testing.T) {
	const addedGroupID = 4 // It is on the nodes of sourceGroupID.
	runWithLostLeader(t, func(s *script) {
		for len(s.metadata.GetGroups()) <= addedGroupID {
			s.addGroup()
			s.advance(3 * time.Second)
		}
		s.assertTrue(s.findLeader(addedGroupID) == nil, "group %d has a leader before a majority has saved its addition", addedGroupID)
		s.healNetwork()
		s.moveAndAppend(addedGroupID)
	}, func(*script) {})
}

// loseMembersThatSaved runs change while the running follower of sourceGroupID gets no metadata, and its member in the zone of c
// runs too. Only that follower keeps its disk.
func (s *script) loseMembersThatSaved(change func()) {
	leader, members := s.withholdMetadataFromFollower(), s.listMemberMachines(sourceGroupID)
	returned := members[slices.IndexFunc(members, func(m *machine) bool { return m.zone == s.c.zone })]
	returned.restartNode()
	s.advance(3 * time.Second)
	change()
	survivor := slices.DeleteFunc(members, func(m *machine) bool { return m == leader || m == returned })[0]
	endOffset := survivor.findLog(sourceGroupID, s.metadata.GetTenant(s.tenant.id).LogId).EndOffset
	s.assertTrue(endOffset == s.tenant.endOffset, "end offset at the survivor = %d, expected %d", endOffset, s.tenant.endOffset)
	leader.stopForGood()
	returned.stopForGood()
	s.healNetwork()
}

func TestRecoveryKeepsAMovedLogWhoseSurvivorLacksTheMove(t *testing.T) {
	runWithZoneDown(t, 6, 2, scriptGroupID, func(s *script) {
		s.loseMembersThatSaved(func() { s.moveAndAppend(sourceGroupID) })
	})
}

// The tenant returns to its first group in between, so the survivor has dropped an earlier target.
func TestRecoveryKeepsALogWhoseSurvivorLacksThreeMoves(t *testing.T) {
	runWithZoneDown(t, 6, 2, scriptGroupID, func(s *script) {
		s.loseMembersThatSaved(func() {
			for _, groupID := range []uint32{sourceGroupID, scriptGroupID, sourceGroupID} {
				s.moveAndAppend(groupID)
			}
		})
	})
}

func TestRecoveryKeepsARestoredLogWhoseSurvivorLacksTheEndOfTheRestore(t *testing.T) {
	var firstEpochID uint64
	recoverWithZoneDown(t, 6, 2, scriptGroupID, func(s *script) {
		s.startEmptyRestore()
		firstEpochID = s.metadata.GetNextID()
		s.loseMembersThatSaved(func() {
			s.finishEmptyRestore()
			s.appendRecords(2)
			s.advance(time.Second)
		})
	}, func(s *script, expected uint64) {
		reported := (&recovery.Plan{Command: new(metadatapb.RecoverGroups)}).ListAffectedTenants(s.metadata, firstEpochID)
		s.assertTrue(slices.ContainsFunc(reported, func(r *fairlogv1.RecoverNodeResponse_Tenant) bool {
			return r.Name == "restored" && r.EndOffset != nil && *r.EndOffset == 0
		}), "reported tenants = %v, expected the restored one with offset 0", reported)
		s.assertTrue(s.tenant.endOffset == expected, "end offset after the recovery = %d, expected %d", s.tenant.endOffset, expected)
		s.expectReadable(0, expected)
		s.repeatAppends(nil)
		s.appendRecords(2)
	})
}

// The log has not grown, so each new leader checks the saved metadata again. The follower has missed the end of the restore.
func TestRestoredTenantServesAfterRestartsBesideADownVoter(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	runBareScript(t, sizes, func(s *script) {
		s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: scriptGroupID})
		s.startEmptyRestore()
		leader := s.findLeader(sourceGroupID)
		followers := slices.DeleteFunc(s.listMemberMachines(sourceGroupID), func(m *machine) bool { return m == leader })
		followers[0].stopNode(false)
		s.finishEmptyRestore()
		s.advance(3 * time.Second)
		followers[0].restartNode()
		s.advance(3 * time.Second)
		leader.stopNode(false)
		for _, m := range followers {
			m.stopNode(false)
			m.restartNode()
		}
		s.appendRecords(2)
	})
}
