package server

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
)

const (
	// fanOutTimeout is the time after which a node that has not sent its report counts as down.
	fanOutTimeout  = 750 * time.Millisecond
	maxFanOutCount = 256
	// silenceDelay is the time after which no report lists a node that has stopped, with a margin for queued messages.
	silenceDelay = nodeapi.MaxRunningPeerAge + 250*time.Millisecond
	// stalledFsyncMs is the age of a running fsync at which a node no longer counts toward a quorum.
	stalledFsyncMs = 1000
)

// clusterView is this node's metadata with a report from each node that answered.
type clusterView struct {
	nodes   []*metadatapb.Node
	groups  []*metadatapb.Group
	reports map[uint32]*fairlogv1.NodeReport
	leaders map[uint32]leaderReport                      // By group.
	voters  map[replicaLocation]*fairlogv1.ReplicaReport // The replicas that report themselves as voters.
	// failures has the reason for each missing report.
	failures map[uint32]*fairlogv1.Failure
	// failedTwice has the nodes whose reports were already missing before their peers could last have heard them.
	failedTwice map[uint32]bool
	// syncFailure is set by inspectNode if the metadata may be stale.
	syncFailure *fairlogv1.Failure
}

type leaderReport struct {
	nodeID uint32
	*fairlogv1.ReplicaReport
}

type replicaLocation struct{ groupID, nodeID uint32 }

// checkHasMetadata refuses a request at a node that has never received the metadata, with that node's own problems.
func (s *Server) checkHasMetadata(ctx context.Context) *fairlogv1.Failure {
	if len(s.metadata.GetNodes()) > 0 {
		return nil
	}
	failure := newUnavailable("node %d has not received the cluster's metadata yet", s.options.NodeID)
	report, _ := s.getReportWithLastRanking(ctx)
	for _, problem := range report.GetProblems() {
		failure.Message += ": " + problem.Message
	}
	return failure
}

// collectView asks every node for its report. It fails if one of them knows that the caller's token is revoked.
func (s *Server) collectView(ctx context.Context) (*clusterView, *fairlogv1.Failure) {
	if failure := s.checkHasMetadata(ctx); failure != nil {
		return nil, failure
	}
	nodes := getMemberNodes(s.metadata)
	var mutex sync.Mutex
	reports, failures := map[uint32]*fairlogv1.NodeReport{}, map[uint32]*fairlogv1.Failure{}
	var calls errgroup.Group
	calls.SetLimit(maxFanOutCount)
	for _, node := range nodes {
		calls.Go(func() error {
			report, failure := s.fetchReport(ctx, node.Id)
			mutex.Lock()
			defer mutex.Unlock()
			if failures[node.Id] = failure; report.GetNodeId() == node.Id {
				reports[node.Id] = report
			}
			return nil
		})
	}
	_ = calls.Wait()
	if ctx.Err() != nil { // The missing reports do not show that their nodes are down.
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_TIMEOUT, "the deadline passed before the nodes had reported")
	}
	view := newClusterView(nodes, s.metadata.GetGroups(), reports)
	view.failures = failures
	return view, s.checkCallToken(ctx)
}

// collectConfirmedView is collectView, but asks again after silenceDelay if a node without a report is heard by its peers:
// it may have just stopped. If the deadline of ctx leaves no time for that, such a node counts as down.
func (s *Server) collectConfirmedView(ctx context.Context) (*clusterView, *fairlogv1.Failure) {
	confirmTime := time.Now().Add(silenceDelay)
	first, failure := s.collectView(ctx)
	if deadline, hasDeadline := ctx.Deadline(); failure != nil || hasDeadline && deadline.Sub(confirmTime) <= fanOutTimeout {
		return first, failure
	}
	heardIDs := map[uint32]bool{}
	for _, node := range first.nodes {
		if first.reports[node.Id] == nil && first.isHeardByPeers(node.Id) {
			heardIDs[node.Id] = true
		}
	}
	if len(heardIDs) == 0 {
		return first, nil
	}
	select {
	case <-time.After(time.Until(confirmTime)):
	case <-ctx.Done():
	}
	view, failure := s.collectView(ctx)
	if failure == nil {
		view.failedTwice = heardIDs
	}
	return view, failure
}

func (s *Server) fetchReport(ctx context.Context, nodeID uint32) (*fairlogv1.NodeReport, *fairlogv1.Failure) {
	ctx, cancel := context.WithTimeout(ctx, fanOutTimeout)
	defer cancel()
	if nodeID == s.options.NodeID {
		return s.getReport(ctx)
	}
	connection, failure := s.peers.connectNode(ctx, nodeID)
	if failure != nil {
		return nil, failure
	}
	report, err := fairlogv1.NewClusterServiceClient(connection).GetNodeReport(ctx, &fairlogv1.GetNodeReportRequest{})
	failure = sdk.GetFailure(err)
	s.recordRemoteRevocation(ctx, failure)
	return report, failure
}

func newClusterView(nodes []*metadatapb.Node, groups []*metadatapb.Group, reports map[uint32]*fairlogv1.NodeReport) *clusterView {
	view := &clusterView{
		nodes: nodes, groups: groups, reports: reports, leaders: map[uint32]leaderReport{}, voters: map[replicaLocation]*fairlogv1.ReplicaReport{},
	}
	for nodeID, report := range reports {
		for _, replica := range report.Replicas {
			if replica.Role == "leader" && replica.Term >= view.leaders[replica.GroupId].GetTerm() {
				view.leaders[replica.GroupId] = leaderReport{nodeID, replica}
			}
			if replica.Role == "leader" || replica.Role == "follower" {
				view.voters[replicaLocation{replica.GroupId, nodeID}] = replica
			}
		}
	}
	return view
}

func (v *clusterView) countReplicas(nodeID uint32) int {
	replicaCount := 0
	for _, group := range v.groups {
		if hasMember(group, nodeID) {
			replicaCount++
		}
	}
	return replicaCount
}

func hasMember(group *metadatapb.Group, nodeID uint32) bool {
	return slices.ContainsFunc(group.MemberReplicas, func(replicaID uint64) bool { return metadata.GetNodeID(replicaID) == nodeID })
}

// findQuorumRisks returns a sentence for each group of the node that has no healthy majority without it.
// A voter is healthy if it reports itself as one, its node is not stopping, its disk is not stalled, and its leader finds it reachable and current.
func (v *clusterView) findQuorumRisks(nodeID uint32) []string {
	var reasons []string
	for _, group := range v.groups {
		if !hasMember(group, nodeID) {
			continue
		}
		leader, ok := v.leaders[group.Id]
		if !ok {
			reasons = append(reasons, fmt.Sprintf("Group %d has no leader.", group.Id))
			continue
		}
		isHealthy := func(configured *fairlogv1.ReplicaReport, voterID uint32) bool {
			report := v.reports[voterID]
			return voterID != nodeID && !report.GetStopping() && !hasStalledDisk(report) && v.hasSettledVoter(group, configured, voterID)
		}
		for _, configured := range v.listConfigurations(leader.ReplicaReport, isHealthy) {
			healthyCount, voterCount := countHealthyVoters(configured, func(voterID uint32) bool { return isHealthy(configured, voterID) })
			if quorum := voterCount/2 + 1; healthyCount < quorum {
				reasons = append(reasons,
					fmt.Sprintf("Group %d would have %d healthy voters of %d, and needs %d.", group.Id, healthyCount, voterCount, quorum))
				break
			}
		}
	}
	return reasons
}

// listConfigurations returns leader, and its progress with the joint configuration of each healthy voter that is in one.
// A voter that has not applied the exit still needs a majority of both halves for an election.
func (v *clusterView) listConfigurations(leader *fairlogv1.ReplicaReport, isHealthy func(*fairlogv1.ReplicaReport, uint32) bool) []*fairlogv1.ReplicaReport {
	configurations := []*fairlogv1.ReplicaReport{leader}
	for _, progress := range leader.Progress {
		voter := v.voters[replicaLocation{leader.GroupId, progress.NodeId}]
		if len(voter.GetOutgoingVoters()) > 0 && isCurrent(progress) && isHealthy(leader, progress.NodeId) {
			configurations = append(configurations, &fairlogv1.ReplicaReport{Progress: leader.Progress, Voters: voter.Voters, OutgoingVoters: voter.OutgoingVoters})
		}
	}
	return configurations
}

// hasSettledVoter reports whether the node's vote would count in an election of group. During a refill it does not,
// because a configuration still has the node's lost replica.
func (v *clusterView) hasSettledVoter(group *metadatapb.Group, leader *fairlogv1.ReplicaReport, nodeID uint32) bool {
	voter := v.voters[replicaLocation{group.Id, nodeID}]
	if voter == nil {
		return false
	}
	return !slices.ContainsFunc(slices.Concat(group.MemberReplicas, leader.OutgoingVoters), func(replicaID uint64) bool {
		return metadata.GetNodeID(replicaID) == nodeID && replicaID != voter.ReplicaId
	})
}

// countHealthyVoters counts the nodes that have a voter that leader finds current, and for which isHealthy is true.
// A joint configuration needs a majority of each half, so it returns the counts of the half that is further from one.
func countHealthyVoters(leader *fairlogv1.ReplicaReport, isHealthy func(nodeID uint32) bool) (healthyCount, voterCount int) {
	healthyNodeIDs := map[uint32]bool{}
	for _, progress := range leader.Progress {
		if !progress.Voter {
			continue
		}
		voterCount++
		if isCurrent(progress) && isHealthy(progress.NodeId) {
			healthyNodeIDs[progress.NodeId] = true
		}
	}
	if len(leader.OutgoingVoters) == 0 {
		return len(healthyNodeIDs), voterCount
	}
	for index, half := range [][]uint64{leader.Voters, leader.OutgoingVoters} {
		halfCount := len(slices.DeleteFunc(getNodeIDs(half), func(nodeID uint32) bool { return !healthyNodeIDs[nodeID] }))
		if index == 0 || halfCount-len(half)/2 < healthyCount-voterCount/2 {
			healthyCount, voterCount = halfCount, len(half)
		}
	}
	return healthyCount, voterCount
}

func isCurrent(progress *fairlogv1.ProgressReport) bool {
	return progress.Reachable && !progress.Lagging
}

func hasStalledDisk(report *fairlogv1.NodeReport) bool {
	return report.GetDisk().GetOldestFsyncAgeMs() >= stalledFsyncMs
}

// buildStatus adds metadataProblems to those that the reports show.
func (v *clusterView) buildStatus(metadataProblems problemList) *fairlogv1.GetStatusResponse {
	response := new(fairlogv1.GetStatusResponse)
	for _, group := range v.groups {
		leader := v.leaders[group.Id]
		described := &fairlogv1.GroupStatus{
			Id: group.Id, LeaderNodeId: v.findLeaderNodeID(group.Id), ReplicaNodeIds: getNodeIDs(group.MemberReplicas),
			OutstandingBytes: leader.GetOutstandingBytes(), Reconfiguring: len(group.MemberReplicas) != len(group.DesiredReplicas),
		}
		for _, progress := range leader.GetProgress() {
			if !isCurrent(progress) && !slices.Contains(described.LaggingNodeIds, progress.NodeId) { // A refilling node has two replicas.
				described.LaggingNodeIds = append(described.LaggingNodeIds, progress.NodeId)
			}
		}
		if group.Id == metadata.GroupID {
			response.MetadataGroup = described
		} else {
			response.Groups = append(response.Groups, described)
		}
	}
	for _, node := range v.nodes {
		report := v.reports[node.Id]
		response.Nodes = append(response.Nodes, &fairlogv1.NodeStatus{
			Id: node.Id, Zone: node.Zone, State: v.getNodeState(node), GrpcAddress: node.GrpcAddress, HttpAddress: node.HttpAddress,
			PeerAddress: node.PeerAddress, Report: report,
		})
	}
	response.ProblemDetails = append(v.findProblems(time.Now()), metadataProblems...)
	for _, problem := range response.ProblemDetails {
		response.Problems = append(response.Problems, problem.Message)
	}
	return response
}

func (v *clusterView) getNodeState(node *metadatapb.Node) string {
	report, isDraining := v.reports[node.Id], node.Lifecycle == metadatapb.Node_DRAINING
	switch {
	case report == nil:
		return "down"
	case isDraining && v.countReplicas(node.Id) == 0:
		return "drained"
	case isDraining:
		return "draining"
	case !report.Ready:
		return "catching_up"
	default:
		return "up"
	}
}
