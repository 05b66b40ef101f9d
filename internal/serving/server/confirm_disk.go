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
	if s.metadata.GetNode(request.NodeId) == nil {
		return answerEmpty(fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "node %d does not exist", request.NodeId))
	}
	// The report proves that the address belongs to that node, so the request is forwarded only once.
	if report, _ := s.fetchReport(ctx, request.NodeId); report.GetNodeId() != request.NodeId {
		return answerEmpty(fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
			"node %d does not answer, and only a running node's disk can be confirmed", request.NodeId))
	}
	connection, failure := s.peers.connectNode(ctx, request.NodeId)
	if failure != nil {
		return answerEmpty(failure)
	}
	return fairlogv1.NewClusterServiceClient(connection).ConfirmDisk(ctx, request)
}
