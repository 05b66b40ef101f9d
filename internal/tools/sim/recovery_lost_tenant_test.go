package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
)

func runLostMetadataArchiveScript(t *testing.T, body func(s *script)) {
	sizes := makeNineNodeArchiveSettings()
	sizes.nodeCount, sizes.groupCount = 6, 4
	runLostMetadataScriptWith(t, sizes, body)
}

// loseCreationAndQuorum loses all but the first of members, which is down during the recovery of the metadata.
func (s *script) loseCreationAndQuorum(members []*machine) {
	members[1].stopForGood()
	members[2].stopForGood()
	s.recoverMetadataWithout(members[:1])
	s.assertTrue(s.metadata.GetTenant(s.tenant.id) == nil, "the recovery has kept the creation")
	s.tenant.hasLostAppends = true // discardLostHistory sets it only for the listed tenants of a group.
	s.advance(3 * time.Second)
}

// expectRecoveredTenant waits until the tenant serves all of its appends under its generated name.
func (s *script) expectRecoveredTenant() {
	s.waitFor("the tenant's verification", func() bool {
		record := s.metadata.GetTenant(s.tenant.id)
		return record != nil && record.SurvivingVersion == 0 && s.findLeader(record.GroupId) != nil
	})
	s.tenant.request.Name = fmt.Sprintf("recovered-%d", s.tenant.id)
	record := s.metadata.GetTenant(s.tenant.id)
	actual := s.findLeader(record.GroupId).findLog(record.GroupId, record.LogId).EndOffset
	s.assertTrue(actual == s.tenant.endOffset, "end offset = %d, expected %d", actual, s.tenant.endOffset)
	for _, stored := range slices.Clone(s.tenant.appends) {
		s.store(stored.attempt.write) // The idempotency check fails a second copy.
	}
	s.appendRecords(2)
}

func TestRecoveryOfItsGroupKeepsAndReportsALostTenantWithAnArchive(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ hasLog, hasSegments, restarts bool }{
		{true, false, false}, {true, true, false}, {false, false, false}, {false, true, false}, {true, true, true}, {false, true, true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runLostMetadataArchiveScript(t, func(s *script) {
				members := s.listMemberMachines(sourceGroupID)
				survivor := members[0]
				if !test.hasLog {
					survivor.setIsolated(true)
				}
				s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
				for range 2 {
					if test.hasSegments {
						s.store(s.newWrite(s.tenant, 12, 60000))
						s.advance(3 * archiveInterval)
					}
					s.appendRecords(3)
					s.advance(3 * archiveInterval)
					survivor.setIsolated(true)
				}
				s.loseCreationAndQuorum(members)
				plan, firstEpochID := &recovery.Plan{Command: s.planRecovery(survivor)}, s.metadata.GetNextID()
				s.recoverLostGroups()
				if test.restarts {
					s.waitFor("the salvage", func() bool { return survivor.process.getEndOffset(s.tenant.id+1) == s.tenant.endOffset })
					survivor.process.crash(false)
				}
				s.waitFor("the end of the recovery", func() bool { return plan.IsFinished(s.metadata) })
				reported := plan.ListAffectedTenants(s.metadata, firstEpochID)
				isReported := slices.ContainsFunc(reported, func(tenant *fairlogv1.RecoverNodeResponse_Tenant) bool {
					return tenant.Name == fmt.Sprintf("recovered-%d", s.tenant.id) && tenant.EndOffset != nil && *tenant.EndOffset == 0
				})
				s.assertTrue(isReported, "affected tenants = %v, expected tenant %d from offset 0", reported, s.tenant.id)
				s.expectRecoveredTenant()
				s.expectCompleteRestoreAfterRestarts()
			})
		})
	}
}

func TestSalvagedLogOfALostTenantDoesNotReplaceTheIntactTargetOfItsMove(t *testing.T) {
	const targetGroupID = 3 // It shares no node with the metadata group or sourceGroupID.
	runLostMetadataScriptWith(t, makeNineNodeArchiveSettings(), func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.appendRecords(3)
		s.advance(time.Second)
		sourceMembers, targetMembers := s.listMemberMachines(sourceGroupID), s.listMemberMachines(targetGroupID)
		sourceMembers[0].stopNode(false)
		s.startMoveToGroup(targetGroupID)
		s.advance(10 * time.Second)
		s.appendRecords(2)
		for _, m := range targetMembers {
			m.stopNode(false)
		}
		s.loseCreationAndQuorum(sourceMembers)
		p, command, result := sourceMembers[0].process, s.planRecovery(sourceMembers[0]), &answer{script: s}
		s.discardLostHistory(sourceMembers[0], command)
		p.Post(func() { p.engine.RecoverGroups(context.Background(), command, result.setResult) })
		result.expectSuccess()
		s.advance(10 * time.Second)
		s.assertTrue(s.metadata.GetTenant(s.tenant.id) != nil, "tenant %d is not listed", s.tenant.id)
		for _, m := range targetMembers {
			m.restartNode()
		}
		s.expectRecoveredTenant()
		s.expectCompleteRestoreAfterRestarts()
	})
}

// The survivor stops following at a random step, and can crash during the recovery. The archive has every append.
func TestLostTenantReturnsAfterRandomOperations(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := newRandom(seed)
			runLostMetadataArchiveScript(t, func(s *script) {
				members := s.listMemberMachines(sourceGroupID)
				survivor, isolationStep := members[0], random.IntN(10)
				s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
				for step := range 8 {
					if step == isolationStep {
						survivor.setIsolated(true)
						s.advance(3 * time.Second)
					}
					switch groupID := s.metadata.GetTenant(s.tenant.id).GroupId; random.IntN(5) {
					case 0:
						s.store(s.newWrite(s.tenant, 12, 60000))
					case 1:
						s.startMoveToGroup(map[uint32]uint32{sourceGroupID: 4, 4: sourceGroupID}[groupID])
						s.waitFor("the end of the move", func() bool { return s.metadata.GetTenant(s.tenant.id).TargetLogId == 0 })
					default:
						s.appendRecords(1 + random.IntN(3))
					}
					s.advance(drawElement(random, 0, archiveInterval, 30*archiveInterval))
				}
				s.advance(5 * archiveInterval)
				s.loseCreationAndQuorum(members)
				s.recoverLostGroups()
				if s.advance(time.Duration(random.IntN(300)) * time.Millisecond); random.IntN(2) == 0 {
					survivor.process.crash(false)
				}
				s.expectRecoveredTenant()
				s.expectCompleteRestoreAfterRestarts()
			})
		})
	}
}

func TestLostTenantWithAReusedNameAcceptsItsPositions(t *testing.T) {
	t.Parallel()
	for _, isMoved := range []bool{false, true} {
		t.Run(fmt.Sprintf("isMoved=%t", isMoved), func(t *testing.T) {
			runLostMetadataScript(t, 6, func(s *script) {
				deleted := s.tenant
				s.deleteTenant(deleted, func() {
					s.createNamedTenant(&fairlogv1.CreateTenantRequest{Name: deleted.request.Name, GroupId: sourceGroupID})
				})
				s.advance(10 * time.Second)
				s.tenant = s.model.tenantsByID[s.metadata.GetTenantByName(deleted.request.Name).Id]
				s.appendRecords(3)
				if isMoved {
					s.startMoveToGroup(4)
					s.advance(5 * time.Second)
				}
				expected := metadata.GetClientLogEpoch(s.metadata.GetTenant(s.tenant.id))
				s.assertTrue(expected != metadata.FirstLogEpoch, "the first epoch has no alias")
				s.recoverMetadataWithout(s.listMemberMachines(sourceGroupID))
				s.proposeUntil(makeDeletion(deleted), func() bool { return s.metadata.GetTenant(deleted.id) == nil }, nil)
				s.expectRecoveredTenant()
				leader := s.findLeader(s.metadata.GetTenant(s.tenant.id).GroupId)
				s.readFrom(leader, nodeapi.ReadRequest{Offset: 3, LogEpoch: expected, MaxBytes: 1}).expectSuccess()
				s.readFrom(leader, nodeapi.ReadRequest{Offset: 3, LogEpoch: metadata.FirstLogEpoch, MaxBytes: 1}).expectReason(fairlogv1.Reason_POSITION_DISCARDED)
			})
		})
	}
}

func TestArchiveShowsThatARecoveredTenantIsNotUploadedYet(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.isolateWithUncommittedAppends(s.c, 0)
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.appendRecords(3)
		s.advance(time.Second)
		expectUnreplacedEnd := func(expected uint64) {
			v := s.openBucketView()
			actual, err := v.findHistory(s.tenant).FindUnreplacedEnd(v.packed[s.tenant.id])
			s.assertTrue(err == nil && actual == expected, "FindUnreplacedEnd = %d, %v, expected %d", actual, err, expected)
		}
		s.bucket.refusesPuts = true
		s.loseAllButC()
		expectUnreplacedEnd(3)
		s.bucket.refusesPuts = false
		s.waitForArchive()
		expectUnreplacedEnd(0)
		s.expectRecoveredTenant()
	})
}
