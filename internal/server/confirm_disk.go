package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/sdk"
)

const recoveryRetryInterval = 200 * time.Millisecond

// ConfirmDisk passes the request directly to its node, so it needs no quorum.
func (s clusterService) ConfirmDisk(
	ctx context.Context, request *fairlogv1.ConfirmDiskRequest,
) (*fairlogv1.ConfirmDiskResponse, error) {
	if failure := requireAdmin(ctx, "confirm_disk", ""); failure != nil {
		return nil, newStatusError(failure)
	}
	entry := auditEntry{operation: "confirm_disk", newValues: listFields(request, true)}
	s.writeAuditStart(ctx, entry)
	response, err := s.confirmDiskAtNode(ctx, request)
	entry.newValues["group_ids"] = response.GetGroupIds()
	s.writeAudit(ctx, entry, sdk.GetFailure(err))
	return response, err
}

func (s *Server) confirmDiskAtNode(ctx context.Context, request *fairlogv1.ConfirmDiskRequest) (*fairlogv1.ConfirmDiskResponse, error) {
	if request.NodeId == s.options.NodeID {
		return s.confirmOwnDisk(ctx, request)
	}
	service, failure := s.connectRunningNode(ctx, request.NodeId, request.AcceptDataLoss)
	if failure != nil {
		return nil, newStatusError(failure)
	}
	return service.ConfirmDisk(ctx, request)
}

func (s *Server) confirmOwnDisk(ctx context.Context, request *fairlogv1.ConfirmDiskRequest) (*fairlogv1.ConfirmDiskResponse, error) {
	if !request.AcceptDataLoss && (request.AllowSingleVoter || len(request.LostNodeIds)+len(request.LostZones) > 0) {
		return nil, newStatusError(fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT,
			"--lost-nodes, --lost-zones and --allow-single-voter need --accept-data-loss"))
	}
	if request.AcceptDataLoss && request.NoEarlierMark {
		return nil, newStatusError(newInvalidArgument("--no-earlier-mark and --accept-data-loss exclude each other"))
	}
	// Without a metadata quorum, only another node can know that the token is revoked.
	if _, failure := s.collectView(ctx); failure != nil {
		return nil, newStatusError(failure)
	}
	response := &fairlogv1.ConfirmDiskResponse{}
	if failure := s.runEngine(ctx, func(done func(*fairlogv1.Failure)) {
		var failure *fairlogv1.Failure
		if request.NoEarlierMark {
			response.GroupIds, failure = s.options.ConfirmMovedDisk()
		} else {
			response.GroupIds, failure = s.engine.ConfirmDisk(request.AcceptDataLoss)
		}
		done(failure)
	}); failure != nil {
		return nil, newStatusError(failure)
	}
	var failure *fairlogv1.Failure
	if request.AcceptDataLoss {
		response.Recoveries, failure = s.recoverRolledBackGroups(ctx, request)
	}
	if failure != nil && len(response.Recoveries) > 0 { // A refusal would claim that nothing has changed.
		failure = fairlogv1.NewUnknown(fairlogv1.Reason_UNAVAILABLE, "some groups are rebuilt, but then: %s. Repeat the command", failure.Message)
	}
	return response, newStatusError(failure)
}

// recoverRolledBackGroups rebuilds the groups that have no quorum without this node's old disk, each on the node with
// its newest log. If the disk voted instead, the new history would repeat the IDs, log epochs and versions of the lost one.
func (s *Server) recoverRolledBackGroups(
	ctx context.Context, request *fairlogv1.ConfirmDiskRequest,
) (recoveries []*fairlogv1.RecoverNodeResponse, _ *fairlogv1.Failure) {
	for retryDeadline := time.Now().Add(getRecoveryWaitTimeout(ctx)); ; time.Sleep(recoveryRetryInterval) {
		sourceNodeID, failure := s.findRecoverySource(ctx, len(recoveries) > 0)
		if sourceNodeID == 0 {
			return recoveries, failure
		}
		response, err := clusterService{Server: s}.RecoverNode(ctx, &fairlogv1.RecoverNodeRequest{
			NodeId: sourceNodeID, AcceptDataLoss: true,
			LostNodeIds: request.LostNodeIds, LostZones: request.LostZones, AllowSingleVoter: request.AllowSingleVoter,
		})
		if failure = sdk.GetFailure(err); failure != nil && failure.Reason != fairlogv1.Reason_UNAVAILABLE {
			return recoveries, failure
		}
		if len(response.GetGroups()) > 0 {
			recoveries = append(recoveries, response)
		} else if time.Now().After(retryDeadline) {
			return nil, fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "the recovery on node %d has not ended (%s): repeat the command",
				sourceNodeID, cmp.Or(failure.GetMessage(), "it finds no group to rebuild"))
		}
	}
}

// findRecoverySource returns the node on which the next group of recoverRolledBackGroups is rebuilt, or 0.
// hasRecovered is set after the call's first recovery.
func (s *Server) findRecoverySource(ctx context.Context, hasRecovered bool) (uint32, *fairlogv1.Failure) {
	view, failure := s.collectView(ctx)
	if failure != nil {
		return 0, failure
	}
	lostGroups := view.newSurvey().ListLostGroups()
	if !slices.ContainsFunc(lostGroups, func(lost *recovery.LostGroup) bool { return slices.Contains(lost.RolledBackNodeIDs, s.options.NodeID) }) {
		return 0, nil
	}
	// A recovery rebuilds every lost group of its node, and a confirmation must not give up a majority.
	for _, lost := range lostGroups {
		if !lost.HasRunningMajority {
			return 0, fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "group %d has no running majority: %s",
				lost.ID, describeQuorumLoss(lost, s.options.NodeID))
		}
	}
	if nodeIDs := view.listUnconfirmedMetadataNodes(); len(nodeIDs) > 0 && lostGroups[0].ID != metadata.GroupID && !hasRecovered {
		return 0, fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
			"the metadata group has no leader, and its replicas on nodes %v do not vote: clear those first, as 'fairlog status' says", nodeIDs)
	}
	return lostGroups[0].GetSourceNodeID(), nil
}

// listUnconfirmedMetadataNodes returns the nodes whose replica of a leaderless metadata group waits under the restart rule.
func (v *clusterView) listUnconfirmedMetadataNodes() (nodeIDs []uint32) {
	if _, hasLeader := v.leaders[metadata.GroupID]; hasLeader {
		return nil
	}
	for _, node := range v.nodes {
		if slices.ContainsFunc(v.reports[node.Id].GetReplicas(), func(replica *fairlogv1.ReplicaReport) bool {
			return replica.GroupId == metadata.GroupID && replica.Role == "unconfirmed"
		}) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	return nodeIDs
}
