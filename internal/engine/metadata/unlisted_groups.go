package metadata

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/placement"
)

// requireGroupReports follows the loss of the last metadata commands, which can have added groups on downNodeIDs. Fewer
// nodes than a quorum are awaited only if lostNodes has a node outside the metadata group.
// Only a recovery by c141ecf has downNodeIDs. The rest of this file completes such a recovery after an upgrade.
func (s *State) requireGroupReports(downNodeIDs []uint32, lostNodes []*metadatapb.RecoverGroups_LostNode, firstLostID uint64) {
	hasOtherLostNode := slices.ContainsFunc(lostNodes, func(lost *metadatapb.RecoverGroups_LostNode) bool {
		return !hasReplicaOn(s.groups[GroupID].MemberReplicas, lost.Id)
	})
	for _, node := range s.nodes {
		if !slices.Contains(downNodeIDs, node.Id) {
			continue
		}
		updated := proto.CloneOf(node)
		updated.MayHaveLostAppends = true
		if len(downNodeIDs) > placement.ReplicaCount/2 || hasOtherLostNode {
			updated.FirstLostId, updated.MayHaveSoleReplica = cmp.Or(node.FirstLostId, firstLostID), node.MayHaveSoleReplica || hasOtherLostNode
		}
		s.setNode(updated)
	}
}

// IsReplicaFromLostHistory reports whether lost metadata has allocated replicaID, which is on the disk of owner.
// It is false once owner has reported its groups.
func IsReplicaFromLostHistory(owner *metadatapb.Node, replicaID uint64) bool {
	return owner.FirstLostId != 0 && replicaID>>nodeIDBits >= owner.FirstLostId
}

// GetReplicaIDLimit returns a number between the allocated replica IDs and all later ones.
func (s *State) GetReplicaIDLimit() uint64 { return s.GetNextID() << nodeIDBits }

// PrecedesMetadataRecovery reports whether replicaID was allocated before the last recovery of the metadata group.
// It is false for an ID after a lost skip.
func (s *State) PrecedesMetadataRecovery(replicaID uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.precedesMetadataRecovery(replicaID)
}

func (s *State) precedesMetadataRecovery(replicaID uint64) bool {
	return len(s.lostHistoryStartIDs) > 0 && replicaID>>nodeIDBits < slices.Max(s.lostHistoryStartIDs)+searchedIDCount
}

// ListUnreportedNodes returns the IDs of the nodes whose ReportUnlistedGroups is awaited. That is none once every
// possible quorum has a node that has reported.
func ListUnreportedNodes(nodes []*metadatapb.Node) (nodeIDs []uint32) {
	mayHaveSoleReplica := false
	for _, node := range nodes {
		if node.FirstLostId != 0 {
			nodeIDs, mayHaveSoleReplica = append(nodeIDs, node.Id), mayHaveSoleReplica || node.MayHaveSoleReplica
		}
	}
	if len(nodeIDs) <= placement.ReplicaCount/2 && !mayHaveSoleReplica {
		return nil
	}
	return nodeIDs
}

// abandonGroupReport follows the loss of the disk of nodeID.
func (s *State) abandonGroupReport(nodeID uint32) {
	if findNode(s.nodes, nodeID).FirstLostId == 0 {
		return
	}
	for _, node := range s.nodes {
		updated := proto.CloneOf(node)
		if node.Id == nodeID {
			updated.FirstLostId = 0
		}
		updated.MayHaveSoleReplica = updated.FirstLostId != 0
		s.setNode(updated)
	}
	s.registerUnlistedGroups()
}

// reportUnlistedGroups accepts a repeated or outdated request without any change.
func (s *State) reportUnlistedGroups(request *metadatapb.ReportUnlistedGroups) {
	node := findNode(s.nodes, request.NodeId)
	if node.GetFirstLostId() != request.FirstLostId {
		return
	}
	// After a lost skip, an ID can exceed the first_replica_id of a later disk, whose empty replica would then vote.
	isUnusable := func(replicaID uint64) bool {
		owner := findNode(s.nodes, GetNodeID(replicaID))
		return owner == nil || !precedesRecoveries(replicaID>>nodeIDBits, node.FirstLostId+searchedIDCount) ||
			owner.FirstReplicaId>>nodeIDBits >= node.FirstLostId && !IsReplicaLost(owner, replicaID)
	}
	updated := proto.CloneOf(node)
	updated.FirstLostId, updated.MayHaveSoleReplica = 0, false
	for _, group := range request.Groups {
		if group.Id <= MaxGroupCount && len(group.Voters) == placement.ReplicaCount && !slices.ContainsFunc(group.Voters, isUnusable) {
			s.skipThroughID(slices.Max(group.Voters) >> nodeIDBits)
			updated.UnlistedGroups = append(updated.UnlistedGroups, proto.CloneOf(group))
		}
	}
	s.setNode(updated)
	s.registerUnlistedGroups()
}

// registerUnlistedGroups adds the reported groups once no report is awaited.
func (s *State) registerUnlistedGroups() {
	if len(ListUnreportedNodes(s.nodes)) > 0 {
		return
	}
	votersByGroup, reporterIDs := map[uint32][]uint64{}, map[uint32]uint32{}
	for _, node := range s.nodes {
		for _, group := range node.UnlistedGroups {
			if known := votersByGroup[group.Id]; known == nil || slices.Max(group.Voters) > slices.Max(known) {
				votersByGroup[group.Id], reporterIDs[group.Id] = group.Voters, node.Id
			}
		}
		if len(node.UnlistedGroups) > 0 {
			updated := proto.CloneOf(node)
			updated.UnlistedGroups = nil
			s.setNode(updated)
		}
	}
	groups := slices.Clip(s.groups)
	for _, reportedID := range slices.Sorted(maps.Keys(votersByGroup)) {
		voters := votersByGroup[reportedID]
		for groupID := uint32(len(groups)); groupID <= reportedID; groupID++ {
			group := &metadatapb.Group{Id: groupID, DesiredReplicas: voters, MemberReplicas: voters}
			if groupID != reportedID { // Group IDs are dense, so one that no intact disk has is rebuilt without a replica.
				group = s.buildRecoveringGroup(&metadatapb.Group{Id: groupID, DesiredReplicas: voters}, reporterIDs[reportedID], 0)
			} else if slices.Max(voters)>>nodeIDBits-slices.Min(voters)>>nodeIDBits < placement.ReplicaCount { // One command has allocated them.
				group.InitialReplicas = voters
			}
			groups = append(groups, group)
		}
	}
	if len(groups) > len(s.groups) {
		s.setGroups(groups)
		s.replaceLostReplicas()
		s.excludeFromLogSearches(nil) // They must ask the added groups too.
	}
}

// replaceLostReplicas applies the registrations, drains and removals that added groups have missed.
func (s *State) replaceLostReplicas() {
	layout := s.buildLayout()
	for _, node := range s.nodes {
		isDesired := func(group *metadatapb.Group) bool { return hasReplicaOn(group.DesiredReplicas, node.Id) }
		if node.Lifecycle != metadatapb.Node_ACTIVE && slices.ContainsFunc(s.groups, isDesired) {
			_ = layout.DrainNode(node.Id) // Without another node in its zone, the replicas stay.
		}
	}
	s.setGroups(s.buildGroups(layout))
}
