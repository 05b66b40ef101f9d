package server

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

// maxQuotedReasonCount limits the groups that a refused drain or removal names.
const maxQuotedReasonCount = 5

// requireMonitor admits a token that may see every tenant's name and load.
func requireMonitor(ctx context.Context) *fairlogv1.Failure {
	return getCaller(ctx).requireClusterScope(auth.ScopeRead)
}

func (s clusterService) GetStatus(ctx context.Context, _ *fairlogv1.GetStatusRequest) (*fairlogv1.GetStatusResponse, error) {
	if failure := requireMonitor(ctx); failure != nil {
		return nil, newStatusError(failure)
	}
	view, failure := s.collectConfirmedView(ctx)
	if failure != nil {
		return nil, newStatusError(failure)
	}
	status := view.buildStatus(s.listReservationProblems())
	status.FormatVersion, status.PointCapacity = s.metadata.GetFormatVersion(), s.metadata.GetPointCapacity()
	status.LatencyTargetMs = float64(s.metadata.GetLatencyTarget()) / float64(time.Millisecond)
	s.addBalanceStatus(status)
	status.TokensSuspended = s.metadata.HasSuspendedTokens()
	return status, nil
}

func (s clusterService) GetNodeReport(ctx context.Context, _ *fairlogv1.GetNodeReportRequest) (*fairlogv1.NodeReport, error) {
	if failure := requireMonitor(ctx); failure != nil {
		return nil, newStatusError(failure)
	}
	report, failure := s.getReport(ctx)
	return report, newStatusError(failure)
}

func (s clusterService) AddNode(ctx context.Context, request *fairlogv1.AddNodeRequest) (*fairlogv1.Empty, error) {
	return answerEmpty(s.proposeCommand(ctx, &metadatapb.Command{Operation: &metadatapb.Command_AddNode{AddNode: request}}))
}

func (s clusterService) AddGroups(ctx context.Context, request *fairlogv1.AddGroupsRequest) (*fairlogv1.Empty, error) {
	return answerEmpty(s.proposeCommand(ctx, &metadatapb.Command{Operation: &metadatapb.Command_AddGroups{AddGroups: request}}))
}

func (s clusterService) UpdateNode(ctx context.Context, request *fairlogv1.UpdateNodeRequest) (*fairlogv1.Empty, error) {
	return answerEmpty(s.proposeCommand(ctx, &metadatapb.Command{Operation: &metadatapb.Command_UpdateNode{UpdateNode: request}}))
}

func (s clusterService) UpdateCluster(ctx context.Context, request *fairlogv1.UpdateClusterRequest) (*fairlogv1.Empty, error) {
	return answerEmpty(s.proposeCommand(ctx, &metadatapb.Command{Operation: &metadatapb.Command_UpdateCluster{UpdateCluster: request}}))
}

// connectRunningNode returns the service of another node, for a request that only that node can serve. With isRecovery
// it refuses a node of format version 3, which would rebuild the metadata beside intact nodes that are down.
func (s *Server) connectRunningNode(ctx context.Context, nodeID uint32, isRecovery bool) (fairlogv1.ClusterServiceClient, *fairlogv1.Failure) {
	if s.metadata.GetNode(nodeID) == nil {
		return nil, cmp.Or(s.checkHasMetadata(ctx), fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "node %d does not exist", nodeID))
	}
	// The report proves that the address belongs to that node, so the request is forwarded only once.
	report, _ := s.fetchReport(ctx, nodeID)
	if report.GetNodeId() != nodeID {
		return nil, s.refuseAsUnreachable(ctx, nodeID)
	}
	if isRecovery && report.MaxFormatVersion < metadata.FormatVersion4 {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
			"node %d runs an earlier release, whose recovery can lose more writes: restart it with this release first", nodeID)
	}
	connection, failure := s.peers.connectNode(ctx, nodeID)
	return fairlogv1.NewClusterServiceClient(connection), failure
}

// inspectNode returns a view of the cluster for an administrator's step on one node.
func (s *Server) inspectNode(ctx context.Context, operation string, nodeID uint32) (*clusterView, *fairlogv1.Failure) {
	if failure := requireAdmin(ctx, operation, ""); failure != nil {
		return nil, failure
	}
	syncFailure := s.syncMetadata(ctx)
	if s.metadata.GetNode(nodeID) == nil {
		return nil, cmp.Or(syncFailure, fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "node %d does not exist", nodeID))
	}
	view, failure := s.collectView(ctx)
	if failure != nil {
		return nil, failure
	}
	view.syncFailure = syncFailure
	return view, nil
}

func (s clusterService) CheckSafeToStop(ctx context.Context, request *fairlogv1.NodeRequest) (*fairlogv1.CheckSafeToStopResponse, error) {
	view, failure := s.inspectNode(ctx, "check_safe_to_stop", request.NodeId)
	if failure != nil {
		return nil, newStatusError(failure)
	}
	reasons := view.findQuorumRisks(request.NodeId)
	if view.syncFailure != nil {
		reasons = append(reasons, fmt.Sprintf("The groups of node %d may have changed: %s.", request.NodeId, view.syncFailure.Message))
	}
	return &fairlogv1.CheckSafeToStopResponse{Safe: len(reasons) == 0, Reasons: reasons}, nil
}

func (s clusterService) DrainNode(ctx context.Context, request *fairlogv1.NodeRequest) (*fairlogv1.Empty, error) {
	command := &metadatapb.Command{Operation: &metadatapb.Command_DrainNode{DrainNode: request}}
	view, failure := s.inspectNode(ctx, "drain_node", request.NodeId)
	if failure != nil {
		return answerEmpty(failure)
	}
	return answerEmpty(s.proposeUnlessRefused(ctx, command, requireQuorums(view, "drain", request.NodeId)))
}

func (s clusterService) RemoveNode(ctx context.Context, request *fairlogv1.NodeRequest) (*fairlogv1.Empty, error) {
	command := &metadatapb.Command{Operation: &metadatapb.Command_RemoveNode{RemoveNode: request}}
	view, failure := s.inspectNode(ctx, "remove_node", request.NodeId)
	if failure != nil {
		return answerEmpty(failure)
	}
	failure = requireQuorums(view, "remove", request.NodeId)
	if replicaCount := view.countReplicas(request.NodeId); failure == nil && replicaCount > 0 && view.reports[request.NodeId] != nil {
		failure = fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
			"node %d is running and has %d replicas: drain it first", request.NodeId, replicaCount)
	}
	return answerEmpty(s.proposeUnlessRefused(ctx, command, failure))
}

// proposeUnlessRefused proposes a command that has one audit entry, or else logs and returns refusal.
func (s *Server) proposeUnlessRefused(ctx context.Context, command *metadatapb.Command, refusal *fairlogv1.Failure) *fairlogv1.Failure {
	if refusal == nil {
		return s.proposeCommand(ctx, command)
	}
	s.writeAudit(ctx, s.describeCommand(command)[0], refusal)
	return refusal
}

func requireQuorums(view *clusterView, step string, nodeID uint32) *fairlogv1.Failure {
	reasons := view.findQuorumRisks(nodeID)
	if len(reasons) == 0 {
		return view.syncFailure
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "cannot %s node %d, because %d groups would have no quorum without it: %s",
		step, nodeID, len(reasons), strings.Join(reasons[:min(len(reasons), maxQuotedReasonCount)], " "))
}

// maxSyntheticKeyCount keys take about 2 TB.
const maxSyntheticKeyCount = 1 << 36

func (s clusterService) SetFaults(ctx context.Context, request *fairlogv1.SetFaultsRequest) (*fairlogv1.Empty, error) {
	if failure := requireAdmin(ctx, "set_faults", ""); failure != nil {
		return answerEmpty(failure)
	}
	if s.options.SetFaults == nil {
		return answerEmpty(fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "node %d runs without --enable-fault-injection", s.options.NodeID))
	}
	if delay := request.FsyncDelay.AsDuration(); delay < 0 {
		return answerEmpty(newInvalidArgument("fsync_delay is %v: expected 0 or more", delay))
	}
	var keyCount uint64
	for _, tenantKeyCount := range request.SyntheticKeys {
		if keyCount += tenantKeyCount; max(keyCount, tenantKeyCount) > maxSyntheticKeyCount {
			return answerEmpty(newInvalidArgument("synthetic_keys adds up to more than %d", uint64(maxSyntheticKeyCount)))
		}
	}
	s.options.Logger.Warn("injected faults replaced", "faults", request.String(), "token_id", getCaller(ctx).TokenID)
	s.writeAudit(ctx, auditEntry{operation: "set_faults", newValues: listFields(request, false)}, nil)
	s.options.SetFaults(request)
	return answerEmpty(nil)
}
