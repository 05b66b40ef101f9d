package control

import (
	"maps"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// ReserveTenants implements metasync.Leader.
func (l *metadataLeadership) ReserveTenants(requests []*fairlogv1.CreateTenantRequest) (release func(), failure *fairlogv1.Failure) {
	n := l.node
	counts, addedCounts := n.metadata.CountTenantsByNode(), map[uint32]int{}
	for _, request := range requests {
		switch {
		case n.metadata.GetTenantByName(request.Name) != nil: // The command fails with ALREADY_EXISTS.
		case request.GroupId == 0: // Only Apply chooses the group.
			for nodeID := range counts {
				addedCounts[nodeID]++
			}
		default:
			for _, replicaID := range n.metadata.GetGroup(request.GroupId).GetDesiredReplicas() {
				addedCounts[metadata.GetNodeID(replicaID)]++
			}
		}
	}
	return l.reserveTenantCounts(addedCounts)
}

// ReserveMove implements metasync.Leader.
func (l *metadataLeadership) ReserveMove(tenant *metadatapb.Tenant, groupID uint32) (release func(), failure *fairlogv1.Failure) {
	addedCounts := map[uint32]int{}
	if state := l.node.metadata; tenant != nil && tenant.TargetGroupId == 0 { // Otherwise Apply starts no move.
		for _, replicaID := range state.GetGroup(groupID).GetDesiredReplicas() {
			addedCounts[metadata.GetNodeID(replicaID)] = 1
		}
		for _, replicaID := range state.GetGroup(tenant.GroupId).GetDesiredReplicas() {
			delete(addedCounts, metadata.GetNodeID(replicaID))
		}
	}
	return l.reserveTenantCounts(addedCounts)
}

// ReserveDrain implements metasync.Leader.
func (l *metadataLeadership) ReserveDrain(nodeID uint32) (release func(), failure *fairlogv1.Failure) {
	addedCounts := l.node.metadata.CountTenantsAddedByDrain(nodeID)
	for targetID := range addedCounts {
		addedCounts[targetID] += l.proposedTenantCounts[nodeID]
	}
	return l.reserveTenantCounts(addedCounts)
}

// reserveTenantCounts counts addedCounts, by node ID, until release is called, unless a node would exceed its limit.
func (l *metadataLeadership) reserveTenantCounts(addedCounts map[uint32]int) (release func(), failure *fairlogv1.Failure) {
	n := l.node
	counts := n.metadata.CountTenantsByNode()
	for _, nodeID := range slices.Sorted(maps.Keys(addedCounts)) {
		count, maxCount := counts[nodeID]+l.proposedTenantCounts[nodeID], int(n.getPeer(nodeID).Status.GetMaxTenantCount())
		if maxCount != 0 && count+addedCounts[nodeID] > maxCount {
			return nil, fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION,
				"node %d has %d tenants, and %d more could exceed the %d that its --memory-limit allows: raise that limit, or add nodes",
				nodeID, count, addedCounts[nodeID], maxCount)
		}
	}
	if l.proposedTenantCounts == nil {
		l.proposedTenantCounts = map[uint32]int{}
	}
	addCounts := func(sign int) {
		for nodeID, count := range addedCounts {
			l.proposedTenantCounts[nodeID] += sign * count
		}
	}
	addCounts(1)
	return func() { addCounts(-1) }, nil
}
