package server

import (
	"context"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// ConfirmDisk passes the request directly to its node, so it needs no quorum.
func (s clusterService) ConfirmDisk(ctx context.Context, request *fairlogv1.ConfirmDiskRequest) (*fairlogv1.Empty, error) {
	if failure := requireAdmin(ctx); failure != nil {
		return answerEmpty(failure)
	}
	if request.NodeId == s.options.NodeID {
		return answerEmpty(s.runEngine(ctx, func(done func(*fairlogv1.Failure)) { done(s.engine.ConfirmDisk(request.AcceptDataLoss)) }))
	}
	service, failure := s.connectRunningNode(ctx, request.NodeId)
	if failure != nil {
		return answerEmpty(failure)
	}
	return service.ConfirmDisk(ctx, request)
}
