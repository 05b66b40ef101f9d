package metadata

import (
	"slices"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/placement"
)

// setNode adds a node, or replaces the one with its ID.
func (s *State) setNode(node *metadatapb.Node) {
	s.nodes = slices.Clone(s.nodes)
	if index, found := searchNodes(s.nodes, node.Id); found {
		s.nodes[index] = node
	} else {
		s.nodes = slices.Insert(s.nodes, index, node)
	}
	s.topologyVersion.Add(1)
}

func (s *State) setGroups(groups []*metadatapb.Group) {
	s.groups = groups
	s.shares = s.shares.rebuild(groups, s.movingTenants)
	s.topologyVersion.Add(1)
}

func (s *State) checkGroupExists(groupID uint32) *fairlogv1.Failure {
	if uint64(groupID) >= uint64(len(s.groups)) {
		return fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "group %d does not exist: the highest group is %d", groupID, len(s.groups)-1)
	}
	return nil
}

// isOnCurrentDisk reports whether a replica was created on its node's registered disk.
func (s *State) isOnCurrentDisk(replicaID uint64) bool {
	return replicaID >= findNode(s.nodes, GetNodeID(replicaID)).FirstReplicaId
}

func (s *State) buildLayout() *placement.Layout {
	layout := &placement.Layout{Groups: make([]placement.Group, len(s.groups))}
	for _, node := range s.nodes {
		isEligible := node.Lifecycle == metadatapb.Node_ACTIVE && IsRegistered(node)
		layout.Nodes = append(layout.Nodes, placement.Node{ID: node.Id, Zone: node.Zone, Eligible: isEligible})
	}
	for groupID, group := range s.groups {
		placed := &layout.Groups[groupID]
		for _, replicaID := range group.DesiredReplicas {
			placed.Nodes = append(placed.Nodes, GetNodeID(replicaID))
		}
		for _, replicaID := range group.MemberReplicas {
			if !slices.Contains(group.DesiredReplicas, replicaID) && s.isOnCurrentDisk(replicaID) {
				placed.Excluded = append(placed.Excluded, GetNodeID(replicaID))
			}
		}
	}
	return layout
}

// addReservations counts a moving tenant in both of its groups.
func (s *State) addReservations(layout *placement.Layout) {
	layout.ReservableRate = s.getReservableRate(s.pointCapacity)
	for groupID := range layout.Groups {
		layout.Groups[groupID].ReservedRate = uint64(s.shares[groupID].reservedRate)
	}
	for _, tenant := range s.movingTenants {
		layout.Groups[tenant.TargetGroupId].ReservedRate += tenant.ReservedRate
	}
}

func (s *State) allocateReplicaID(nodeID uint32) uint64 {
	return s.allocateID()<<nodeIDBits | uint64(nodeID)
}

// buildGroups returns the groups of layout. It allocates a replica ID wherever a replica's node or
// disk has changed.
func (s *State) buildGroups(layout *placement.Layout) []*metadatapb.Group {
	groups := make([]*metadatapb.Group, len(layout.Groups))
	copy(groups, s.groups)
	for groupID, placed := range layout.Groups {
		previous := groups[groupID]
		var desired, added []uint64
		for index, nodeID := range placed.Nodes {
			if kept := previous.GetDesiredReplicas(); index < len(kept) && GetNodeID(kept[index]) == nodeID && s.isOnCurrentDisk(kept[index]) {
				desired = append(desired, kept[index])
				continue
			}
			replicaID := s.allocateReplicaID(nodeID)
			desired, added = append(desired, replicaID), append(added, replicaID)
		}
		if len(added) == 0 {
			continue
		}
		group := &metadatapb.Group{
			Id: uint32(groupID), InitialReplicas: desired, DesiredReplicas: desired,
			MemberReplicas: slices.Concat(previous.GetMemberReplicas(), added),
		}
		if previous != nil {
			group.InitialReplicas, group.FirstBootIds, group.Recovery = previous.InitialReplicas, previous.FirstBootIds, previous.Recovery
		}
		groups[groupID] = group
	}
	return groups
}

func (s *State) addNode(request *fairlogv1.AddNodeRequest, diskID uint64) *fairlogv1.Failure {
	if findNode(s.nodes, request.NodeId) != nil {
		return fairlogv1.NewRefusal(fairlogv1.Reason_ALREADY_EXISTS, "node_id %d already exists, and node IDs are never reused", request.NodeId)
	}
	if failure := s.checkPeerAddressUnused(request.NodeId, request.PeerAddress); failure != nil {
		return failure
	}
	s.setNode(&metadatapb.Node{
		Id: request.NodeId, Zone: request.Zone, DiskId: diskID,
		PeerAddress: request.PeerAddress, GrpcAddress: request.GrpcAddress, HttpAddress: request.HttpAddress,
	})
	return nil
}

// checkPeerAddressUnused refuses the peer address of any node but nodeID.
func (s *State) checkPeerAddressUnused(nodeID uint32, address string) *fairlogv1.Failure {
	for _, node := range s.nodes {
		if node.Id != nodeID && node.Lifecycle != metadatapb.Node_REMOVED && node.PeerAddress == address {
			return fairlogv1.NewRefusal(fairlogv1.Reason_ALREADY_EXISTS, "peer_address %q belongs to node %d", address, node.Id)
		}
	}
	return nil
}

func newUnknownNodeFailure(nodeID uint32) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS, "node %d does not exist", nodeID)
}

// retireNode drains or removes a node. A repeated request has no effect.
func (s *State) retireNode(nodeID uint32, lifecycle metadatapb.Node_Lifecycle) *fairlogv1.Failure {
	node := findNode(s.nodes, nodeID)
	switch {
	case node == nil:
		return newUnknownNodeFailure(nodeID)
	case node.Lifecycle == lifecycle:
		return nil
	case node.Lifecycle == metadatapb.Node_REMOVED:
		return newPreconditionFailure("node %d was removed", nodeID)
	}
	layout := s.buildLayout()
	if err := layout.DrainNode(nodeID); err != nil {
		return newPreconditionFailure("%v", err)
	}
	firstID := s.nextID
	groups := s.buildGroups(layout)
	// Reservations do not prevent a removal, because a dead node's replicas must be rebuilt.
	var failure *fairlogv1.Failure
	if lifecycle == metadatapb.Node_DRAINING {
		failure = s.checkReservationsAfterDrain(node, groups)
	} else if node.DiskId != LostDiskID {
		failure = s.checkQuorumsAfterRemoval(nodeID)
	}
	if failure != nil {
		s.nextID = firstID
		return failure
	}
	updated := proto.CloneOf(node)
	updated.Lifecycle = lifecycle
	s.setNode(updated)
	s.setGroups(groups)
	if lifecycle == metadatapb.Node_REMOVED {
		s.abandonGroupReport(nodeID)
	}
	return nil
}

func (s *State) checkReservationsAfterDrain(drained *metadatapb.Node, groups []*metadatapb.Group) *fairlogv1.Failure {
	reservableRate := s.getReservableRate(s.pointCapacity)
	for _, group := range s.shares.rebuild(groups, s.movingTenants) {
		for _, node := range group.nodes {
			if uint64(node.reservedRate) > reservableRate && findNode(s.nodes, node.nodeID).Zone == drained.Zone {
				return newPreconditionFailure("draining node %d would reserve %d on node %d, which may reserve %d of its point_capacity %d: add a node to zone %q first",
					drained.Id, node.reservedRate, node.nodeID, reservableRate, s.pointCapacity, drained.Zone)
			}
		}
	}
	return nil
}

// checkQuorumsAfterRemoval refuses to remove a second node of a group whose first is not yet replaced, unless the group
// needs neither. The second can be the first's replacement, which may never start.
func (s *State) checkQuorumsAfterRemoval(nodeID uint32) *fairlogv1.Failure {
	for _, group := range s.groups {
		if !hasReplicaOn(group.MemberReplicas, nodeID) || s.hasRule(ruleLastingQuorums) && s.hasLastingQuorum(group, nodeID) {
			continue
		}
		for _, replicaID := range group.MemberReplicas {
			if other := findNode(s.nodes, GetNodeID(replicaID)); other.Lifecycle == metadatapb.Node_REMOVED {
				return newPreconditionFailure("group %d could lose its quorum without node %d: it has not yet replaced the removed node %d",
					group.Id, nodeID, other.Id)
			}
		}
	}
	return nil
}

// hasLastingQuorum reports whether a majority on other nodes than nodeID votes in every configuration that group can
// have. Those are the replicas that it had when it last settled, which are its first members, and that are still desired.
func (s *State) hasLastingQuorum(group *metadatapb.Group, nodeID uint32) bool {
	count := 0
	for _, replicaID := range group.MemberReplicas[:min(len(group.MemberReplicas), placement.ReplicaCount)] {
		node := findNode(s.nodes, GetNodeID(replicaID))
		if node.Id != nodeID && slices.Contains(group.DesiredReplicas, replicaID) && !IsReplicaLost(node, replicaID) {
			count++
		}
	}
	return group.Recovery == nil && count > placement.ReplicaCount/2
}

// CheckDiskRegistration refuses a new disk for nodeID while any of its groups is replacing the disk of
// another node. That group would lose its quorum, because the registration would end the use of the
// previous one, which may only be unmounted. It is no part of Apply, whose results must not change.
func (s *State) CheckDiskRegistration(nodeID uint32) *fairlogv1.Failure {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, group := range s.groups {
		if !hasReplicaOn(group.MemberReplicas, nodeID) {
			continue
		}
		if otherNodeID := s.findOtherReplacedDisk(group, nodeID); otherNodeID != 0 {
			return newPreconditionFailure("group %d needs the previous data directory of node %d, because it has not yet replaced that of node %d",
				group.Id, nodeID, otherNodeID)
		}
	}
	return nil
}

// findOtherReplacedDisk returns a node whose lost replica group is replacing, or 0. It also returns 0 if the
// group has a change that can wait for a replica on nodeID: a change of nodes in its zone, or of its own disk.
func (s *State) findOtherReplacedDisk(group *metadatapb.Group, nodeID uint32) (otherNodeID uint32) {
	for _, replicaID := range group.MemberReplicas {
		member := findNode(s.nodes, GetNodeID(replicaID))
		isLeavingOwnZone := member.Id != nodeID && !hasReplicaOn(group.DesiredReplicas, member.Id) && member.Zone == findNode(s.nodes, nodeID).Zone
		switch isLost := IsReplicaLost(member, replicaID); {
		case isLeavingOwnZone, isLost && member.Id == nodeID:
			return 0
		case isLost:
			otherNodeID = member.Id
		}
	}
	return otherNodeID
}

func hasReplicaOn(replicaIDs []uint64, nodeID uint32) bool {
	return slices.ContainsFunc(replicaIDs, func(replicaID uint64) bool { return GetNodeID(replicaID) == nodeID })
}

// findMemberNode returns a node that exists and was not removed.
func (s *State) findMemberNode(nodeID uint32) (*metadatapb.Node, *fairlogv1.Failure) {
	switch node := findNode(s.nodes, nodeID); {
	case node == nil:
		return nil, newUnknownNodeFailure(nodeID)
	case node.Lifecycle == metadatapb.Node_REMOVED:
		return nil, newPreconditionFailure("node %d was removed", nodeID)
	default:
		return node, nil
	}
}

func (s *State) registerDisk(request *metadatapb.RegisterDisk) *fairlogv1.Failure {
	node, failure := s.findMemberNode(request.NodeId)
	switch {
	case failure != nil:
		return failure
	case node.DiskId == request.DiskId:
		return nil
	case node.DiskId != request.PreviousDiskId:
		return newPreconditionFailure("node %d has disk_id %d, expected previous_disk_id %d", node.Id, node.DiskId, request.PreviousDiskId)
	}
	updated := proto.CloneOf(node)
	updated.DiskId, updated.FirstReplicaId = request.DiskId, s.allocateID()<<nodeIDBits
	s.setNode(updated)
	layout := s.buildLayout()
	if node.DiskId == 0 && node.Lifecycle == metadatapb.Node_ACTIVE {
		if s.hasRule(rulePlacement) {
			s.addReservations(layout)
		}
		layout.FillNode(node.Id)
	} else if node.DiskId == LostDiskID && s.hasRule(rulePlacement) {
		layout.SpreadGroups()
	}
	s.setGroups(s.buildGroups(layout))
	s.abandonGroupReport(node.Id)
	return nil
}

func (s *State) settleGroup(request *metadatapb.SettleGroup) *fairlogv1.Failure {
	if failure := s.checkGroupExists(request.GroupId); failure != nil {
		return failure
	}
	group := s.groups[request.GroupId]
	if !slices.Equal(slices.Sorted(slices.Values(request.Replicas)), slices.Sorted(slices.Values(group.DesiredReplicas))) {
		return newPreconditionFailure("group %d has desired replicas %v, but reported %v", group.Id, group.DesiredReplicas, request.Replicas)
	}
	if len(group.MemberReplicas) == len(group.DesiredReplicas) {
		return nil
	}
	s.groups = slices.Clone(s.groups)
	s.groups[group.Id] = &metadatapb.Group{
		Id: group.Id, InitialReplicas: group.InitialReplicas, FirstBootIds: group.FirstBootIds,
		DesiredReplicas: group.DesiredReplicas, MemberReplicas: group.DesiredReplicas,
	}
	s.topologyVersion.Add(1)
	return nil
}

// CheckGroupAddition refuses new groups while a recovery has given up the disk of an active node, since they could
// get too few replicas or zones, and while their IDs can be in use. It is no part of Apply, whose results must not change.
func (s *State) CheckGroupAddition() *fairlogv1.Failure {
	if nodeIDs := ListUnreportedNodes(s.GetNodes()); len(nodeIDs) > 0 {
		return newPreconditionFailure("nodes %v can have groups that a recovery of the metadata group has lost: start or remove them", nodeIDs)
	}
	for _, node := range s.GetNodes() {
		if node.DiskId == LostDiskID && node.Lifecycle == metadatapb.Node_ACTIVE {
			return newPreconditionFailure("node %d has lost its disk, so new groups could get too few replicas: "+
				"start it on an empty directory, or remove it", node.Id)
		}
	}
	return nil
}

func (s *State) addGroups(count int) *fairlogv1.Failure {
	if existingCount := max(len(s.groups)-1, 0); existingCount+count > MaxGroupCount {
		return newPreconditionFailure("the cluster has %d groups, and %d more would exceed the limit of %d", existingCount, count, MaxGroupCount)
	}
	layout := s.buildLayout()
	if !slices.ContainsFunc(layout.Nodes, func(node placement.Node) bool { return node.Eligible }) {
		return newPreconditionFailure("no node can receive a replica")
	}
	layout.AddGroups(count)
	s.setGroups(s.buildGroups(layout))
	return nil
}
