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

func TestDrainStaysWithinTheTargetsTenantLimit(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount, sizes.maxTenantCount = 6, 2, 1
	runScriptWith(t, sizes, func(s *script) {
		s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
		s.drainNode(s.a)
		s.advance(30 * time.Second)
		actual := slices.Max(slices.Collect(maps.Values(s.findLeader(metadata.GroupID).process.metadata.CountTenantsByNode())))
		knownissue.ExpectFailure(t, "many-tenants-exceed-memory-limit", actual > sizes.maxTenantCount,
			"a node has %d tenants after a drain, expected at most %d", actual, sizes.maxTenantCount)
	})
}
