package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

const sourceGroupID = scriptGroupID + 1

// runMoveLoss runs body on six nodes. a, b and c hold the metadata group and the script's group, and c is isolated.
// The tenant has three records in the source group, on the other nodes.
func runMoveLoss(t *testing.T, body func(s *script)) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	runBareScript(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: sourceGroupID})
		s.store(s.newWrite(s.model.tenants[1], 1, 10))
		s.appendRecords(3)
		s.waitForRest()
		members := s.listMemberMachines(scriptGroupID)
		s.a, s.b, s.c = members[0], members[1], members[2]
		s.c.setIsolated(true)
		s.advance(2 * time.Second)
		body(s)
	})
}

func (s *simulation) listMemberMachines(groupID uint32) (members []*machine) {
	for _, replicaID := range s.metadata.GetGroup(groupID).DesiredReplicas {
		members = append(members, s.getMachine(metadata.GetNodeID(replicaID)))
	}
	return members
}

// startMoveToScriptGroup returns the ID of the target log.
func (s *script) startMoveToScriptGroup() uint64 {
	s.waitFor("the start of the move", func() bool {
		s.moveTenant(s.tenant, scriptGroupID)
		return s.metadata.GetTenant(s.tenant.id).TargetLogId != 0
	})
	return s.metadata.GetTenant(s.tenant.id).TargetLogId
}

// expectReportedLoss loses a and b, and recovers on c. The recovery must report the tenant alone, with keptOffset,
// and a reader at the earlier end of its log must get an error.
func (s *script) expectReportedLoss(keptOffset uint64) {
	discarded := nodeapi.ReadRequest{Offset: s.tenant.endOffset, LogEpoch: metadata.FirstLogEpoch, MaxBytes: 1}
	s.a.stopForGood()
	s.b.stopForGood()
	s.advance(time.Second)
	s.healNetwork()
	s.advance(3 * time.Second)
	s.metadata = s.c.process.metadata
	firstEpochID := s.metadata.GetNextID()
	plan, failure := s.planRequest(s.c, &fairlogv1.RecoverNodeRequest{})
	s.assertTrue(failure == nil, "failure of planRequest = %v", failure)
	s.discardAppendsFrom(s.tenant, keptOffset)
	s.recoverLostGroups()
	s.appendRecords(10)
	if current := s.metadata.GetTenant(s.tenant.id); current.TargetLogId != 0 { // The move has resumed, and can be in its last round.
		s.readFrom(s.findLeader(current.GroupId), discarded).
			expectReason(fairlogv1.Reason_POSITION_DISCARDED, fairlogv1.Reason_TENANT_MOVING, fairlogv1.Reason_NOT_LEADER)
		s.waitFor("the end of the move", func() bool { return s.metadata.GetTenant(s.tenant.id).TargetLogId == 0 })
	}
	s.readFrom(s.findLeader(s.metadata.GetTenant(s.tenant.id).GroupId), discarded).expectReason(fairlogv1.Reason_POSITION_DISCARDED)
	reported := plan.ListAffectedTenants(s.metadata, firstEpochID)
	isExpected := len(reported) == 1 && reported[0].EndOffset != nil && *reported[0].EndOffset == keptOffset
	s.assertTrue(plan.IsFinished(s.metadata) && isExpected, "affected tenants = %v, expected one from offset %d", reported, keptOffset)
}

func TestRecoveryReportsATenantWhoseWholeMoveTheSurvivorMissed(t *testing.T) {
	runMoveLoss(t, func(s *script) {
		movedOffset := s.tenant.endOffset
		s.startMoveToScriptGroup()
		s.advance(2 * time.Second)
		s.appendRecords(2)
		s.expectReportedLoss(movedOffset)
	})
}

// Adopting it would report the records as kept, and then answer that they were trimmed.
func TestRecoveryAdoptsNoSourceWhoseRecordsASnapshotHasFreed(t *testing.T) {
	runScript(t, func(s *script) {
		p, cluster := s.c.process, s.metadata.Snapshot().CloneVT()
		sourceLogID := cluster.Tenants[0].LogId
		cluster.Tenants[0].LogId = cluster.NextId // As after a move.
		states := map[uint32]*groupstate.State{scriptGroupID: p.engine.GetGroupState(scriptGroupID)}
		getLogs := func(groupID uint32) *logstore.Store { return p.getGroupStore(groupID).Logs }
		survivor := recovery.Survivor{Metadata: metadata.NewState(), States: states, GetLogs: getLogs}
		survivor.Metadata.Restore(cluster)
		s.assertTrue(len(survivor.ListAdoptions()) == 1, "the complete source is not adopted")
		getLogs(scriptGroupID).Trim(sourceLogID, s.tenant.endOffset)
		s.assertTrue(len(survivor.ListAdoptions()) == 0, "the freed source is adopted")
		s.c.eraseDisk()
	})
}

// dropPeerRequests keeps m from fetching metadata.
func (s *script) dropPeerRequests(m *machine) {
	for _, other := range s.machines {
		s.getLink(m.id, other.id).dropsFrame = func(_ transport.Class, frame []byte) bool {
			envelope := &peerpb.Envelope{}
			return frame[0] != raftFrameKind && envelope.UnmarshalVT(frame[1:]) == nil && envelope.Request != nil
		}
	}
}

// The source group keeps its quorum, but only lost nodes know that the tenant has continued in the target.
func TestRecoveryBeginsAnEpochIfTheEndOfAMoveIsLostWithTheMetadata(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isStartKnown, isSourceDropped bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runMoveLoss(t, func(s *script) {
				s.recoversBesideDownNodes = true
				source := s.findLeader(sourceGroupID)
				followers := slices.DeleteFunc(s.listMemberMachines(sourceGroupID), func(m *machine) bool { return m == source })
				s.dropPeerRequests(followers[0])
				if !test.isStartKnown {
					s.dropPeerRequests(followers[1])
				}
				targetLogID := s.startMoveToScriptGroup()
				s.waitFor("the move at a follower", func() bool {
					return !test.isStartKnown || len(followers[1].process.metadata.GetMovingTenants()) > 0
				})
				s.dropPeerRequests(followers[1])
				s.waitFor("the activation of the target", func() bool {
					log := s.waitForLeader().process.engine.GetGroupState(scriptGroupID).Logs[targetLogID]
					return log != nil && log.Phase == groupstate.Active
				})
				keptOffset := uint64(0)
				if !test.isSourceDropped {
					keptOffset = s.tenant.endOffset
					s.dropPeerRequests(source)
				}
				s.advance(2 * time.Second)
				s.submitTo(s.waitForLeader(), s.newPayment()).expectSuccess()
				source.eraseDisk()
				s.expectReportedLoss(keptOffset)
			})
		})
	}
}

// The stale replica misses the drop of the source, whose move the metadata then loses.
func TestReplicaThatMissedADropServesNoDiscardedRecords(t *testing.T) {
	runMoveLoss(t, func(s *script) {
		s.recoversBesideDownNodes = true
		members := s.listMemberMachines(sourceGroupID)
		stale, others := members[0], members[1:]
		stale.stopNode(false)
		s.startMoveToScriptGroup()
		s.advance(10 * time.Second)
		s.a.stopForGood()
		s.b.stopForGood()
		for _, m := range others {
			m.stopNode(false)
			s.after(6*time.Second, m.restartNode)
		}
		s.advance(time.Second)
		s.healNetwork()
		s.advance(3 * time.Second)
		s.metadata = s.c.process.metadata
		s.discardAppendsFrom(s.tenant, 0)
		s.recoverLostGroups()
		s.appendRecords(5)
		stale.restartNode()
		s.waitFor("the catch-up", stale.isReadyInAllGroups)
		s.assertTrue(s.counts["log: copied a snapshot"] > 0, "no snapshot was copied")
	})
}
