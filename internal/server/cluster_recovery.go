package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
	"github.com/hollowmere/fairlog/internal/sdk"
)

const (
	// defaultRecoveryWaitTimeout is how long a RecoverNode without a deadline waits for the end offsets. The recovery
	// goes on after that.
	defaultRecoveryWaitTimeout = 20 * time.Second
	recoveryPollInterval       = 20 * time.Millisecond
)

// RecoverNode runs on the node that the request names, so it needs no quorum.
func (s clusterService) RecoverNode(ctx context.Context, request *fairlogv1.RecoverNodeRequest) (*fairlogv1.RecoverNodeResponse, error) {
	if failure := requireAdmin(ctx, "recover_node", ""); failure != nil {
		return nil, newStatusError(failure)
	}
	var response *fairlogv1.RecoverNodeResponse
	var failure *fairlogv1.Failure
	if request.NodeId == s.options.NodeID {
		response, failure = s.recoverGroups(ctx, request)
	} else {
		response, failure = s.forwardRecovery(ctx, request)
	}
	if request.AcceptDataLoss || request.AllowSingleVoter && len(response.GetGroups()) == 0 {
		s.writeAudit(ctx, describeRecoveryAudit(request, response), failure)
	}
	return response, newStatusError(failure)
}

func describeRecoveryAudit(request *fairlogv1.RecoverNodeRequest, response *fairlogv1.RecoverNodeResponse) auditEntry {
	values := auditValues{
		"node_id": request.NodeId, "groups": response.GetGroups(), "lost_node_ids": response.GetLostNodeIds(),
		"allow_single_voter": request.AllowSingleVoter,
	}
	return auditEntry{operation: "recover_node", newValues: values}
}

func (s *Server) forwardRecovery(ctx context.Context, request *fairlogv1.RecoverNodeRequest) (*fairlogv1.RecoverNodeResponse, *fairlogv1.Failure) {
	service, failure := s.connectRunningNode(ctx, request.NodeId, true)
	if failure != nil {
		return nil, failure
	}
	response, err := service.RecoverNode(ctx, request)
	return response, sdk.GetFailure(err)
}

// refuseAsUnreachable explains why this node has no report of nodeID.
func (s *Server) refuseAsUnreachable(ctx context.Context, nodeID uint32) *fairlogv1.Failure {
	view, failure := s.collectView(ctx)
	switch {
	case failure != nil:
		return failure
	case view.reports[nodeID] != nil || view.isHeardByPeers(nodeID):
		return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE,
			"node %d is running, but does not answer node %d: retry, or repair the network", nodeID, s.options.NodeID)
	default:
		return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "node %d does not answer: start it first, or repair the network", nodeID)
	}
}

func (s *Server) recoverGroups(ctx context.Context, request *fairlogv1.RecoverNodeRequest) (*fairlogv1.RecoverNodeResponse, *fairlogv1.Failure) {
	view, failure := s.collectView(ctx)
	if failure != nil {
		return nil, failure
	}
	plan, planned, failure := view.newSurvey().PlanRequest(request, s.metadata, func(command *metadatapb.RecoverGroups) (*metadata.State, *fairlogv1.Failure) {
		return callEngine(ctx, s, func(done func(*metadata.State, *fairlogv1.Failure)) { done(s.engine.SalvageMetadata(command), nil) })
	})
	if failure == nil && len(plan.Command.Groups) == 0 && request.AllowSingleVoter {
		failure = s.runEngine(ctx, s.engine.AllowSingleVoter)
	}
	if failure != nil {
		return nil, failure
	}
	firstEpochID := planned.GetNextID()
	if len(plan.Command.Groups) == 0 {
		isFinished := s.waitForRecovery(ctx, plan, request.AcceptDataLoss)
		response := s.describeRecovery(ctx, plan, planned, planned.GetNextID(), isFinished)
		response.EarlierLosses = recovery.ListEarlierLosses(planned)
		return response, nil
	}
	preview := s.describeRecovery(ctx, plan, planned, firstEpochID, true)
	if !request.AcceptDataLoss {
		return preview, nil
	}
	plan.Command.TokenSuspension = s.newTokenSuspension(ctx)
	if plan.Command.Groups[0].Id == metadata.GroupID {
		plan.Command.RetiredKeyIds = s.options.Keys.GetRing().ListRetiredIDs()
		if plan.Command.TokenSuspension.KeyIds, failure = s.listDoubtfulKeys(ctx, view); failure != nil {
			return nil, failure
		}
	}
	s.writeAuditStart(ctx, describeRecoveryAudit(request, preview))
	failure = s.runEngine(ctx, func(done func(*fairlogv1.Failure)) { s.engine.RecoverGroups(ctx, plan.Command, done) })
	if failure != nil {
		return nil, failure
	}
	return s.describeRecovery(ctx, plan, s.metadata, firstEpochID, s.waitForRecovery(ctx, plan, true)), nil
}

// waitForRecovery reports whether plan is finished. With mayWait it waits for most of the time that the call has left.
func (s *Server) waitForRecovery(ctx context.Context, plan *recovery.Plan, mayWait bool) bool {
	ctx, cancel := context.WithTimeout(ctx, getRecoveryWaitTimeout(ctx))
	defer cancel()
	for !plan.IsFinished(s.metadata) {
		if !mayWait || ctx.Err() != nil {
			return false
		}
		time.Sleep(recoveryPollInterval)
	}
	return true
}

// getRecoveryWaitTimeout leaves a call the time to answer before its client gives up.
func getRecoveryWaitTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return time.Until(deadline) / 10 * 9
	}
	return defaultRecoveryWaitTimeout
}

// describeRecovery sets Unfinished also if the engine does not answer, so that the operator repeats the command.
func (s *Server) describeRecovery(
	ctx context.Context, plan *recovery.Plan, state *metadata.State, firstEpochID uint64, isFinished bool,
) *fairlogv1.RecoverNodeResponse {
	response := &fairlogv1.RecoverNodeResponse{Tenants: plan.ListAffectedTenants(state, firstEpochID)}
	ctx = context.WithValue(ctx, callerKey{}, nil) // The recovery can have suspended the key of the caller's token.
	changes, failure := callEngine(ctx, s, func(done func([]*fairlogv1.OmittedChange, *fairlogv1.Failure)) {
		done(s.engine.ListOmittedChanges(state), nil)
	})
	response.OmittedChanges, response.Unfinished = changes, !isFinished || failure != nil
	response.LastKnownTenant, response.MayLackTenants = plan.FindLastKnownTenant(state)
	for _, lost := range plan.Command.LostNodes {
		response.LostNodeIds = append(response.LostNodeIds, lost.Id)
	}
	for _, lost := range plan.Remaining {
		remaining := &fairlogv1.RecoverNodeResponse_Group{Id: lost.ID, SourceNodeId: lost.GetSourceNodeID()}
		response.RemainingGroups = append(response.RemainingGroups, remaining)
	}
	for _, group := range plan.Command.Groups {
		rebuilt := &fairlogv1.RecoverNodeResponse_Group{Id: group.Id, SourceNodeId: metadata.GetNodeID(group.SourceReplicaId)}
		response.Groups = append(response.Groups, rebuilt)
	}
	return response
}

func (v *clusterView) newSurvey() *recovery.Survey {
	return recovery.NewSurvey(v.nodes, v.groups, v.reports)
}

// findQuorumProblems returns one problem for each set of groups that the same step brings back.
func (v *clusterView) findQuorumProblems() (problems problemList) {
	survey := v.newSurvey()
	groupIDsByCause := map[string][]uint32{}
	for _, lost := range survey.ListLostGroups() {
		cause := describeQuorumLoss(lost, survey.FindFallbackNode())
		if index := slices.IndexFunc(lost.DownNodeIDs, v.isHeardByPeers); index >= 0 {
			cause = fmt.Sprintf("node %d is running, but cannot be reached. Repair the network", lost.DownNodeIDs[index])
		}
		groupIDsByCause[cause] = append(groupIDsByCause[cause], lost.ID)
	}
	for _, cause := range slices.Sorted(maps.Keys(groupIDsByCause)) {
		problems.add("quorum_lost", severityCritical, "The quorum of %s is lost: %s.", formatGroups(groupIDsByCause[cause]), cause)
	}
	return append(problems, v.findSingleVoterProblems()...)
}

func (v *clusterView) findSingleVoterProblems() (problems problemList) {
	const refillStep = "Start the lost nodes on empty directories, or remove them."
	var writableGroupIDs []uint32
	readOnlyGroupIDs := map[uint32][]uint32{}
	for _, group := range v.groups {
		leader, hasLeader := v.leaders[group.Id]
		if !hasLeader {
			continue
		}
		if _, voterCount := countHealthyVoters(leader.ReplicaReport, func(uint32) bool { return true }); leader.ReadOnly {
			readOnlyGroupIDs[leader.LeaderNodeId] = append(readOnlyGroupIDs[leader.LeaderNodeId], group.Id)
		} else if voterCount == 1 && len(group.DesiredReplicas) > 1 {
			writableGroupIDs = append(writableGroupIDs, group.Id)
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(readOnlyGroupIDs)) {
		problems.add("single_voter", severityCritical, "Only reads are served in %s, until another replica is refilled. %s "+
			"To accept writes on one disk, run 'fairlog node recover %d --allow-single-voter'.", formatGroups(readOnlyGroupIDs[nodeID]), refillStep, nodeID)
	}
	if len(writableGroupIDs) > 0 {
		problems.add("single_voter", severityCritical, "Writes commit on one disk only in %s, until another replica is refilled. %s",
			formatGroups(writableGroupIDs), refillStep)
	}
	return problems
}

func describeQuorumLoss(lost *recovery.LostGroup, fallbackNodeID uint32) string {
	var causes []string
	for _, nodeID := range lost.DownNodeIDs {
		causes = append(causes, fmt.Sprintf("node %d is down", nodeID))
	}
	for _, nodeID := range lost.EmptyNodeIDs {
		causes = append(causes, fmt.Sprintf("node %d runs without its data directory", nodeID))
	}
	for _, nodeID := range lost.RolledBackNodeIDs {
		causes = append(causes, fmt.Sprintf("node %d runs on an old copy of its data directory", nodeID))
	}
	cause := cmp.Or(strings.Join(causes, ", "), "the disks of most voters have been replaced")
	if lost.HasOnlyDownReplicas() {
		return cause + ". Start the nodes that are down, on empty directories if their disks are lost"
	}
	return fmt.Sprintf("%s. Bring back a node with its disk or, if the disks are lost for good, run 'fairlog node recover %d'",
		cause, cmp.Or(lost.GetSourceNodeID(), fallbackNodeID))
}
