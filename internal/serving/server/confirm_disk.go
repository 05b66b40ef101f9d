package server

import (
	"context"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/serving/clientcore"
)

// ConfirmDisk passes the request directly to its node, so it needs no quorum.
func (s clusterService) ConfirmDisk(
	ctx context.Context, request *fairlogv1.ConfirmDiskRequest,
) (*fairlogv1.ConfirmDiskResponse, error) {
	if failure := requireAdmin(ctx); failure != nil {
		return nil, newStatusError(failure)
	}
	entry := auditEntry{operation: "confirm_disk", newValues: listFields(request, true)}
	s.writeAuditStart(ctx, entry)
	response, err := s.confirmDiskAtNode(ctx, request)
	entry.newValues["group_ids"] = response.GetGroupIds()
	s.writeAudit(ctx, entry, clientcore.GetFailure(err))
	return response, err
}

func (s *Server) confirmDiskAtNode(ctx context.Context, request *fairlogv1.ConfirmDiskRequest) (*fairlogv1.ConfirmDiskResponse, error) {
	if request.NodeId == s.options.NodeID {
		return s.confirmOwnDisk(ctx, request.AcceptDataLoss)
	}
	service, failure := s.connectRunningNode(ctx, request.NodeId)
	if failure != nil {
		return nil, newStatusError(failure)
	}
	return service.ConfirmDisk(ctx, request)
}

func (s *Server) confirmOwnDisk(ctx context.Context, acceptsDataLoss bool) (*fairlogv1.ConfirmDiskResponse, error) {
	// Without a metadata quorum, only another node can know that the token is revoked.
	if _, failure := s.collectView(ctx); failure != nil {
		return nil, newStatusError(failure)
	}
	response := &fairlogv1.ConfirmDiskResponse{}
	if failure := s.runEngine(ctx, func(done func(*fairlogv1.Failure)) {
		var failure *fairlogv1.Failure
		response.GroupIds, failure = s.engine.ConfirmDisk(acceptsDataLoss)
		done(failure)
	}); failure != nil {
		return nil, newStatusError(failure)
	}
	return response, nil
}
