package recovery

import (
	"cmp"
	"maps"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// PlanRequest makes every check of 'fairlog node recover'. It returns the plan, and the metadata that it applies to.
// That is state or, if the plan rebuilds the metadata group, the result of salvageMetadata. A plan that is refused only
// for its MissingNodeIDs is returned with the failure.
func (s *Survey) PlanRequest(
	request *fairlogv1.RecoverNodeRequest, state *metadata.State, salvageMetadata func(*metadatapb.RecoverGroups) (*metadata.State, *fairlogv1.Failure),
) (*Plan, *metadata.State, *fairlogv1.Failure) {
	survey := s.declareNodesLost(request)
	plan, failure := survey.PlanRecovery(request.NodeId)
	if failure == nil && plan.RebuildsGroup(metadata.GroupID) {
		if state, failure = salvageMetadata(plan.Command); failure != nil {
			return nil, nil, failure
		}
		survey = NewSurvey(state.GetNodes(), state.GetGroups(), s.reports).declareNodesLost(request)
		plan, failure = survey.PlanRecovery(request.NodeId)
	}
	// Only the salvaged metadata has every node that the request can name.
	if failure = cmp.Or(survey.checkDeclaration(request), failure); failure != nil {
		return nil, nil, failure
	}
	if plan.RebuildsGroup(metadata.GroupID) {
		plan.Command.MoveTargets = survey.listMoveTargets(state)
	}
	plan.Command.AllowSingleVoter = request.AllowSingleVoter
	if len(plan.MissingNodeIDs) > 0 { // They can have acted on metadata that the recovery would discard.
		failure = newRefusal("nodes %v are down or run without their data directories, which can have later metadata than node %d: start them on "+
			"those directories first or, if their disks are lost for good, name them in --lost-nodes or --lost-zones", plan.MissingNodeIDs, request.NodeId)
	}
	return plan, state, failure
}

// listMoveTargets returns the unlisted logs of the tenants in lost groups. The source of their move can have missed its
// seal, and would then start no LogSearch.
func (s *Survey) listMoveTargets(state *metadata.State) (targets []*metadatapb.FoundLog) {
	for _, group := range s.groups {
		for _, replicaID := range group.MemberReplicas {
			for _, log := range s.replicas[replicaID].GetUnlistedLogs() {
				if tenant := state.GetTenant(log.TenantId); tenant != nil && s.isRunning(replicaID) && !s.hasQuorum(s.groups[tenant.GroupId], s.canVote) {
					targets = append(targets, &metadatapb.FoundLog{TenantId: log.TenantId, GroupId: group.Id, LogId: log.LogId})
				}
			}
		}
	}
	slices.SortFunc(targets, func(a, b *metadatapb.FoundLog) int { return cmp.Compare(a.LogId, b.LogId) })
	return targets
}

// declareNodesLost returns a copy of s whose plans give up the registered nodes that request names.
func (s *Survey) declareNodesLost(request *fairlogv1.RecoverNodeRequest) *Survey {
	declared := *s
	declared.declaredNodeIDs = slices.DeleteFunc(slices.Sorted(maps.Keys(s.nodes)), func(id uint32) bool {
		isNamed := slices.Contains(request.LostNodeIds, id) || slices.Contains(request.LostZones, s.nodes[id].Zone)
		return !isNamed || !metadata.IsRegistered(s.nodes[id])
	})
	return &declared
}

func (s *Survey) checkDeclaration(request *fairlogv1.RecoverNodeRequest) *fairlogv1.Failure {
	for _, id := range request.LostNodeIds {
		if s.nodes[id] == nil {
			return fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "lost node %d does not exist", id)
		}
	}
	nodes := slices.Collect(maps.Values(s.nodes))
	for _, zone := range request.LostZones {
		if !slices.ContainsFunc(nodes, func(node *metadatapb.Node) bool { return node.Zone == zone }) {
			return fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "lost zone %q has no node", zone)
		}
	}
	if index := slices.IndexFunc(s.declaredNodeIDs, s.isOnRegisteredDisk); index >= 0 {
		return newRefusal("node %d is not lost: it runs on its registered data directory", s.declaredNodeIDs[index])
	}
	return nil
}
