// Package recovery rebuilds groups that have lost their quorum for good.
//
// An operator's command plans a recovery from the nodes' reports, and puts it into the metadata, which gives up the
// lost disks. The surviving node then makes what it has of each group the group's only voter. The group serves
// again once the metadata has begun a new epoch for each of its tenants, and refills like any other.
package recovery

import (
	"cmp"
	"maps"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// Survey is the cluster's nodes and groups, with a report from each node that answers.
type Survey struct {
	groups   []*metadatapb.Group
	nodes    map[uint32]*metadatapb.Node
	reports  map[uint32]*fairlogv1.NodeReport
	replicas map[uint64]*fairlogv1.ReplicaReport

	declaredNodeIDs []uint32 // A plan gives them up, as if they ran on empty directories.
}

// NewSurvey accepts nodes with or without the removed ones.
func NewSurvey(nodes []*metadatapb.Node, groups []*metadatapb.Group, reports map[uint32]*fairlogv1.NodeReport) *Survey {
	s := &Survey{groups, map[uint32]*metadatapb.Node{}, reports, map[uint64]*fairlogv1.ReplicaReport{}, nil}
	for _, node := range nodes {
		s.nodes[node.Id] = node
		for _, report := range reports[node.Id].GetReplicas() {
			s.replicas[report.ReplicaId] = report
		}
	}
	return s
}

// LostGroup is a group whose running members are no quorum.
type LostGroup struct {
	ID uint32
	// Sources has the running replicas with the newest log.
	Sources []uint64
	// DownNodeIDs do not answer, and EmptyNodeIDs run on another directory than the one with their replica.
	DownNodeIDs, EmptyNodeIDs []uint32
	// RolledBackNodeIDs run on an old copy of the directory with their replica.
	RolledBackNodeIDs []uint32
	// HasRunningMajority is set if the group would have a quorum if those counted.
	HasRunningMajority bool
}

// GetSourceNodeID returns a node with the newest log, or 0.
func (g *LostGroup) GetSourceNodeID() uint32 {
	if len(g.Sources) == 0 {
		return 0
	}
	return metadata.GetNodeID(g.Sources[0])
}

// HasOnlyDownReplicas reports whether all that can be left of the group is on nodes that do not answer.
func (g *LostGroup) HasOnlyDownReplicas() bool { return len(g.Sources) == 0 && len(g.DownNodeIDs) > 0 }

func (s *Survey) isGivenUp(replicaID uint64) bool {
	owner := s.nodes[metadata.GetNodeID(replicaID)]
	return owner == nil || owner.DiskId == metadata.LostDiskID || metadata.IsReplicaLost(owner, replicaID)
}

// isOnRegisteredDisk reports whether a node answers from the directory that the metadata lists.
func (s *Survey) isOnRegisteredDisk(nodeID uint32) bool {
	report, node := s.reports[nodeID], s.nodes[nodeID]
	return report != nil && metadata.IsRegistered(node) && report.DiskId == node.DiskId
}

func (s *Survey) isRunning(replicaID uint64) bool {
	return !s.isGivenUp(replicaID) && s.isOnRegisteredDisk(metadata.GetNodeID(replicaID))
}

// canVote excludes an old disk, which votes only once it has caught up with the other voters.
func (s *Survey) canVote(replicaID uint64) bool {
	return s.isRunning(replicaID) && !s.replicas[replicaID].GetRolledBack()
}

// ListLostGroups returns the groups that cannot elect a leader with the nodes that answer, sorted by ID.
func (s *Survey) ListLostGroups() (lostGroups []*LostGroup) {
	for _, group := range s.groups {
		if !s.hasQuorum(group, s.canVote) {
			lostGroups = append(lostGroups, s.describeLoss(group))
		}
	}
	return lostGroups
}

func (s *Survey) hasQuorum(group *metadatapb.Group, isCounted func(replicaID uint64) bool) bool {
	if group.Recovery != nil {
		return isCounted(group.Recovery.ReplicaId)
	}
	newest := &fairlogv1.ReplicaReport{Voters: group.InitialReplicas}
	for _, replicaID := range group.MemberReplicas {
		switch report := s.replicas[replicaID]; {
		case !s.isRunning(replicaID):
		case report.GetLeaderNodeId() != 0:
			return true
		case report.GetAppliedIndex() > newest.AppliedIndex:
			newest = report
		}
	}
	configuration := replica.Configuration{Voters: newest.Voters, OutgoingVoters: newest.OutgoingVoters}
	return configuration.HasQuorum(func(replicaID uint64) bool {
		return isCounted(replicaID) && slices.Contains(group.MemberReplicas, replicaID)
	})
}

func (s *Survey) describeLoss(group *metadatapb.Group) *LostGroup {
	lost := &LostGroup{ID: group.Id, HasRunningMajority: s.hasQuorum(group, s.isRunning)}
	var newest replica.Position
	for _, replicaID := range group.MemberReplicas {
		nodeID, report := metadata.GetNodeID(replicaID), s.replicas[replicaID]
		if s.isRunning(replicaID) && report.GetRolledBack() {
			lost.RolledBackNodeIDs = append(lost.RolledBackNodeIDs, nodeID)
		}
		switch last := (replica.Position{Term: report.GetLastTerm(), Index: report.GetLastIndex()}); {
		case s.isGivenUp(replicaID):
		case s.reports[nodeID] == nil && !slices.Contains(s.declaredNodeIDs, nodeID):
			lost.DownNodeIDs = append(lost.DownNodeIDs, nodeID)
		case !s.isRunning(replicaID):
			lost.EmptyNodeIDs = append(lost.EmptyNodeIDs, nodeID)
		case newest.IsBefore(last):
			newest, lost.Sources = last, []uint64{replicaID}
		case newest == last:
			lost.Sources = append(lost.Sources, replicaID)
		}
	}
	// A learner that has installed no snapshot must not stand in for a replica that may return.
	if newest.Index == 0 && len(lost.DownNodeIDs) > 0 {
		lost.Sources = nil
	}
	slices.Sort(lost.DownNodeIDs)
	slices.Sort(lost.EmptyNodeIDs)
	slices.Sort(lost.RolledBackNodeIDs)
	return lost
}

// FindFallbackNode returns the node that rebuilds the groups without any replica, or 0. That is always the same
// node, so that two concurrent commands cannot each start a metadata group.
func (s *Survey) FindFallbackNode() (lowestID uint32) {
	for nodeID := range s.reports {
		if s.isOnRegisteredDisk(nodeID) && (lowestID == 0 || nodeID < lowestID) {
			lowestID = nodeID
		}
	}
	return lowestID
}

// Plan is what a recovery on one node does.
type Plan struct {
	// Command has no groups if there is nothing to do.
	Command *metadatapb.RecoverGroups
	// Remaining has the lost groups that the node cannot rebuild, or of which another node has more.
	Remaining []*LostGroup
	// MissingNodeIDs has the registered nodes that neither run on their disks nor are given up, if Command has the metadata group.
	MissingNodeIDs []uint32
}

// PlanRecovery returns the plan for nodeID.
func (s *Survey) PlanRecovery(nodeID uint32) (*Plan, *fairlogv1.Failure) {
	if failure := s.checkNodes(nodeID); failure != nil {
		return nil, failure
	}
	var creations groupstate.Creations
	for _, report := range s.reports {
		creations.Merge(groupstate.Creations{MaxLogID: report.GetMaxLogId(), Term: report.GetCreationTerm()})
	}
	plan := &Plan{Command: &metadatapb.RecoverGroups{NodeId: nodeID, MaxLogId: creations.MaxLogID, CreationTerm: creations.Term}}
	var lostNodeIDs []uint32
	for _, lost := range s.ListLostGroups() {
		rebuilt := &metadatapb.RecoverGroups_LostGroup{Id: lost.ID, MemberReplicas: s.groups[lost.ID].MemberReplicas}
		index := slices.IndexFunc(lost.Sources, func(replicaID uint64) bool { return metadata.GetNodeID(replicaID) == nodeID })
		hasNoReplica := len(lost.Sources)+len(lost.DownNodeIDs) == 0
		if index >= 0 {
			rebuilt.SourceReplicaId = lost.Sources[index]
		} else if !hasNoReplica || nodeID != s.FindFallbackNode() {
			plan.Remaining = append(plan.Remaining, lost)
			continue
		}
		plan.Command.Groups = append(plan.Command.Groups, rebuilt)
		lostNodeIDs = slices.Concat(lostNodeIDs, lost.DownNodeIDs, lost.EmptyNodeIDs, s.declaredNodeIDs)
	}
	slices.Sort(lostNodeIDs)
	for _, id := range slices.Compact(slices.Clone(lostNodeIDs)) {
		plan.Command.LostNodes = append(plan.Command.LostNodes, &metadatapb.RecoverGroups_LostNode{Id: id, DiskId: s.nodes[id].DiskId})
	}
	for _, id := range slices.Sorted(maps.Keys(s.nodes)) {
		if plan.RebuildsGroup(metadata.GroupID) && metadata.IsRegistered(s.nodes[id]) && !s.isOnRegisteredDisk(id) && !slices.Contains(lostNodeIDs, id) {
			plan.MissingNodeIDs = append(plan.MissingNodeIDs, id)
		}
	}
	return plan, cmp.Or(s.checkSilence(lostNodeIDs), s.checkLeaders(), checkRemainingGroups(plan, lostNodeIDs))
}

// checkSilence refuses to give up a node without a report while any other node still hears it. It could go on serving.
func (s *Survey) checkSilence(lostNodeIDs []uint32) *fairlogv1.Failure {
	for _, id := range slices.Sorted(maps.Keys(s.reports)) {
		for _, peerID := range s.reports[id].RunningPeerIds {
			if s.reports[peerID] == nil && slices.Contains(lostNodeIDs, peerID) {
				return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE,
					"node %d does not answer, but node %d still hears it: repair the network, or power it off", peerID, id)
			}
		}
	}
	return nil
}

func newRefusal(format string, arguments ...any) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, format, arguments...)
}

func (s *Survey) checkNodes(nodeID uint32) *fairlogv1.Failure {
	if !s.isOnRegisteredDisk(nodeID) {
		return newRefusal("node %d does not run on a registered data directory: name a node that has kept its disk", nodeID)
	}
	for _, id := range slices.Sorted(maps.Keys(s.reports)) {
		if s.reports[id].MetadataVersion > s.reports[nodeID].MetadataVersion {
			return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d has not fetched the metadata of node %d yet", nodeID, id)
		}
	}
	return nil
}

// checkLeaders refuses while a group only seems to have a quorum, because its last running replica has not noticed the loss.
func (s *Survey) checkLeaders() *fairlogv1.Failure {
	for _, group := range s.groups {
		running := slices.DeleteFunc(slices.Clone(group.MemberReplicas), func(replicaID uint64) bool { return !s.isRunning(replicaID) })
		if len(running) != 1 {
			continue
		}
		report, nodeID := s.replicas[running[0]], metadata.GetNodeID(running[0])
		isOtherVoter := func(progress *fairlogv1.ProgressReport) bool { return progress.Voter && progress.NodeId != nodeID }
		if leaderID := report.GetLeaderNodeId(); leaderID != 0 && (leaderID != nodeID || slices.ContainsFunc(report.Progress, isOtherVoter)) {
			return fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d is the only member of group %d that answers from its disk, "+
				"but it still knows node %d as the leader: retry, or repair the network", nodeID, group.Id, leaderID)
		}
	}
	return nil
}

func checkRemainingGroups(plan *Plan, lostNodeIDs []uint32) *fairlogv1.Failure {
	for _, lost := range plan.Remaining {
		isGivenUp := func(nodeID uint32) bool { return slices.Contains(lostNodeIDs, nodeID) }
		switch {
		case lost.HasOnlyDownReplicas() && slices.ContainsFunc(lost.DownNodeIDs, isGivenUp):
			return newRefusal("group %d has replicas only on nodes %v, which are down: "+
				"start them first, on empty directories if their disks are lost", lost.ID, lost.DownNodeIDs)
		case lost.ID == metadata.GroupID && len(plan.Command.Groups) > 0:
			return newRefusal("the metadata group has no quorum: recover it first, as 'fairlog status' says")
		}
	}
	return nil
}
