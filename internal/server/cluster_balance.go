package server

import (
	"cmp"
	"context"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func (s clusterService) CancelMove(ctx context.Context, request *fairlogv1.CancelMoveRequest) (*fairlogv1.Tenant, error) {
	return s.changeTenant(ctx, request.Name, &metadatapb.Command{Operation: &metadatapb.Command_CancelMove{CancelMove: request}})
}

// addBalanceStatus sets the fields of status that describe tenant moves.
func (s *Server) addBalanceStatus(status *fairlogv1.GetStatusResponse) {
	status.BalancingPaused = s.metadata.IsBalancingPaused()
	for _, node := range status.Nodes {
		if node.Id == status.MetadataGroup.GetLeaderNodeId() {
			status.BalancePlan = node.Report.GetBalancePlan()
		}
	}
	for _, tenant := range s.metadata.GetMovingTenants() {
		move := &fairlogv1.TenantMove{
			Tenant: tenant.Name, SourceGroupId: tenant.GroupId, TargetGroupId: tenant.TargetGroupId,
			Cause: cmp.Or(tenant.Move.GetCause(), "operator"),
		}
		if tenant.Move.GetLimitRate() != 0 {
			move.LimitRate = metadata.GetLimitRate(tenant)
		}
		status.RunningMoves = append(status.RunningMoves, move)
	}
}
