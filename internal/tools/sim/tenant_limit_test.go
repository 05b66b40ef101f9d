package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestConcurrentCreationsStayWithinEachNodesTenantLimit(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.maxTenantCount = 6, 2, 4
	runScriptWith(t, sizes, func(s *script) {
		s.advance(2 * time.Second) // The metadata leader then has a status of each node.
		var reasons []fairlogv1.Reason
		groupIDs := []uint32{1, 2, 1, 2, 1, 2, 1, 2, 1, 2, 0}
		for index, groupID := range groupIDs {
			request := &fairlogv1.CreateTenantsRequest{Tenants: []*fairlogv1.CreateTenantRequest{{Name: fmt.Sprint("added-", index), GroupId: groupID}}}
			command := &metadatapb.Command{Operation: &metadatapb.Command_CreateTenants{CreateTenants: request}}
			s.findLeader(metadata.GroupID).process.engine.ProposeMetadata(command, func(failure *fairlogv1.Failure) {
				reasons = append(reasons, failure.GetReason())
			})
		}
		s.waitFor("the results", func() bool { return len(reasons) == len(groupIDs) })
		s.assertTrue(slices.Contains(reasons, fairlogv1.Reason_FAILED_PRECONDITION), "reasons = %v, expected FAILED_PRECONDITION", reasons)
		for nodeID, count := range s.findLeader(metadata.GroupID).process.metadata.CountTenantsByNode() {
			s.assertTrue(count == sizes.maxTenantCount, "node %d has %d tenants, expected %d", nodeID, count, sizes.maxTenantCount)
		}
	})
}

func TestMoveStaysWithinTheTargetsTenantLimit(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.maxTenantCount = 6, 2, 1
	runScriptWith(t, sizes, func(s *script) {
		s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
		s.moveTenant(s.tenant, 2)
		s.advance(2 * time.Second)
		target := s.listMemberMachines(2)[0]
		count := target.process.metadata.CountTenantsByNode()[target.id]
		s.assertTrue(count <= sizes.maxTenantCount, "node %d has %d tenants after a move, expected at most %d", target.id, count, sizes.maxTenantCount)
	})
}

func TestAutomaticMovesStartAsFarAsTheTargetsTenantLimitAllows(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.maxTenantCount = 6, 2, 2
	runScriptWith(t, sizes, func(s *script) {
		s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 1})
		s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
		s.advance(2 * time.Second) // The metadata leader then has a status of each node.
		state, request := s.findLeader(metadata.GroupID).process.metadata, new(metadatapb.StartMoves)
		for _, tenant := range state.ListTenants("", metadata.MaxTenantCount) {
			request.Moves = append(request.Moves, &metadatapb.StartMoves_Move{LogId: tenant.LogId, GroupId: 2})
		}
		s.proposeCommand(&metadatapb.Command{Operation: &metadatapb.Command_StartMoves{StartMoves: request}}, nil)
		s.advance(2 * time.Second)
		target := s.listMemberMachines(2)[0]
		count := state.CountTenantsByNode()[target.id]
		s.assertTrue(count == sizes.maxTenantCount, "node %d has %d tenants after the moves, expected %d", target.id, count, sizes.maxTenantCount)
	})
}

// proposeForReason returns the reason of the command's failure, which is the zero value after a success.
func (s *script) proposeForReason(command *metadatapb.Command) (reason fairlogv1.Reason) {
	isDone := false
	s.findLeader(metadata.GroupID).process.engine.ProposeMetadata(command, func(failure *fairlogv1.Failure) {
		reason, isDone = failure.GetReason(), true
	})
	s.waitFor("the result", func() bool { return isDone })
	return reason
}

func (s *script) findMaxTenantCount() int {
	return slices.Max(slices.Collect(maps.Values(s.findLeader(metadata.GroupID).process.metadata.CountTenantsByNode())))
}

func TestDrainStaysWithinTheTargetsTenantLimit(t *testing.T) {
	for maxTenantCount, expected := range map[int]fairlogv1.Reason{1: fairlogv1.Reason_FAILED_PRECONDITION, 2: 0} {
		t.Run(fmt.Sprint("limit=", maxTenantCount), func(t *testing.T) {
			sizes := makeScriptSettings()
			sizes.nodeCount, sizes.groupCount, sizes.maxTenantCount = 6, 2, maxTenantCount
			runScriptWith(t, sizes, func(s *script) {
				s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
				s.advance(2 * time.Second) // The metadata leader then has a status of each node.
				actual := s.proposeForReason(&metadatapb.Command{Operation: &metadatapb.Command_DrainNode{DrainNode: &fairlogv1.NodeRequest{NodeId: s.a.id}}})
				s.assertTrue(actual == expected, "reason at a limit of %d = %v, expected %v", maxTenantCount, actual, expected)
				s.advance(30 * time.Second)
				s.assertTrue(s.findMaxTenantCount() == maxTenantCount, "a node has %d tenants, expected %d", s.findMaxTenantCount(), maxTenantCount)
			})
		})
	}
}

func TestRestoreStaysWithinEachNodesTenantLimit(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.maxTenantCount = 2
	runScriptWith(t, sizes, func(s *script) {
		s.advance(2 * time.Second) // The metadata leader then has a status of each node.
		startRestore := func(tenantID uint64) fairlogv1.Reason {
			return s.proposeForReason(&metadatapb.Command{Operation: &metadatapb.Command_StartRestore{StartRestore: &metadatapb.StartRestore{
				NextId: 1 << 41, Tenant: &metadatapb.Tenant{
					Name: fmt.Sprint("restored-", tenantID), Weight: 1, KeyRetentionNs: int64(metadata.MinKeyRetention),
					Origin: &metadatapb.Origin{ArchiveId: "source", TenantId: tenantID, HashSecret: make([]byte, 16)},
				},
			}}})
		}
		// The third continues the first, which needs no further room.
		actual := []fairlogv1.Reason{startRestore(1 << 40), startRestore(1<<40 + 1), startRestore(1 << 40)}
		expected := []fairlogv1.Reason{0, fairlogv1.Reason_FAILED_PRECONDITION, 0}
		s.assertTrue(slices.Equal(actual, expected), "reasons = %v, expected %v", actual, expected)
		s.assertTrue(s.findMaxTenantCount() == sizes.maxTenantCount, "a node has %d tenants, expected %d", s.findMaxTenantCount(), sizes.maxTenantCount)
	})
}

func TestTenantLimitDoesNotPreventADeadNodesRemoval(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.maxTenantCount = 6, 2, 1
	runScriptWith(t, sizes, func(s *script) {
		s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
		s.a.stopNode(true)
		s.a.isRetired = true
		s.advance(10 * time.Second)
		actual := s.proposeForReason(&metadatapb.Command{Operation: &metadatapb.Command_RemoveNode{RemoveNode: &fairlogv1.NodeRequest{NodeId: s.a.id}}})
		s.assertTrue(actual == 0, "reason = %v, expected none", actual)
		knownissue.ExpectFailure(t, "many-tenants-exceed-memory-limit", s.findMaxTenantCount() > sizes.maxTenantCount,
			"a node has %d tenants after a removal, expected at most %d", s.findMaxTenantCount(), sizes.maxTenantCount)
	})
}
