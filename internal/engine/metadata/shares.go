package metadata

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// reservation is the settings of a tenant with a reserved_rate.
type reservation struct{ weight, rate int64 }

// demand is a sum over tenants.
type demand struct {
	tenantCount       int64
	weight            int64
	reservedRate      int64
	reservationCounts map[reservation]int64
}

func getDemand(tenant *metadatapb.Tenant, sign int64) demand {
	result := demand{tenantCount: sign, weight: sign * int64(tenant.Weight), reservedRate: sign * int64(tenant.ReservedRate)}
	if tenant.ReservedRate > 0 {
		result.reservationCounts = map[reservation]int64{{int64(tenant.Weight), int64(tenant.ReservedRate)}: sign}
	}
	return result
}

func (d *demand) addDemand(other demand) {
	d.tenantCount += other.tenantCount
	d.weight += other.weight
	d.reservedRate += other.reservedRate
	for key, tenantCount := range other.reservationCounts {
		if d.reservationCounts == nil {
			d.reservationCounts = map[reservation]int64{}
		}
		if d.reservationCounts[key] += tenantCount; d.reservationCounts[key] == 0 {
			delete(d.reservationCounts, key)
		}
	}
}

// nodeShare counts the tenants with a desired replica on a node. A moving tenant counts once on
// each node of its two groups.
type nodeShare struct {
	demand
	nodeID          uint32
	groupCount      int64
	meanGroupWeight int64 // In units of 1/1024. An integer, so that all architectures agree.
	// weighted caches getWeightedCapacity, which readers of the State call concurrently.
	weighted atomic.Pointer[weightedCapacity]
}

// weightedCapacity is the rate that remains of pointCapacity after the reservations that exceed their weights' parts,
// and the weight of the other tenants, which divide it.
type weightedCapacity struct{ pointCapacity, rate, weight int64 }

func (n *nodeShare) getWeightedCapacity(pointCapacity int64) weightedCapacity {
	if cached := n.weighted.Load(); cached != nil && cached.pointCapacity == pointCapacity {
		return *cached
	}
	// Each reservation that is taken out lowers the parts of the rest, so another can then exceed its own.
	result, remaining := weightedCapacity{pointCapacity, pointCapacity, n.weight}, maps.Clone(n.reservationCounts)
	for previous := (weightedCapacity{}); result != previous; {
		previous = result
		for key, tenantCount := range remaining {
			if key.rate > previous.getPart(key.weight) {
				result.rate, result.weight = result.rate-tenantCount*key.rate, result.weight-tenantCount*key.weight
				delete(remaining, key)
			}
		}
	}
	n.weighted.Store(&result)
	return result
}

// getPart accepts a weight above c.weight, which omits the large reservations and the deleted tenants.
func (c weightedCapacity) getPart(weight int64) int64 {
	return max(c.rate, 0) * weight / max(c.weight, weight, 1)
}

func (n *nodeShare) addTenants(tenants demand) {
	n.addDemand(tenants)
	n.weighted.Store(nil)
	n.meanGroupWeight = n.weight << 10 / n.groupCount
}

type groupShare struct {
	demand
	nodes []*nodeShare
}

// shareTable is derived from the groups and tenants, and indexed by group ID.
type shareTable []groupShare

// rebuild returns the table for a new list of groups.
func (t shareTable) rebuild(groups []*metadatapb.Group, movingTenants []*metadatapb.Tenant) shareTable {
	table := make(shareTable, len(groups))
	nodes := map[uint32]*nodeShare{}
	for groupID := GroupID + 1; groupID < len(groups); groupID++ {
		group := &table[groupID]
		if groupID < len(t) {
			group.addDemand(t[groupID].demand)
		}
		group.nodes = make([]*nodeShare, len(groups[groupID].DesiredReplicas))
		for index, replicaID := range groups[groupID].DesiredReplicas {
			nodeID := GetNodeID(replicaID)
			node := nodes[nodeID]
			if node == nil {
				node = &nodeShare{nodeID: nodeID}
				nodes[nodeID] = node
			}
			node.groupCount++
			node.addTenants(group.demand)
			group.nodes[index] = node
		}
	}
	for _, tenant := range movingTenants {
		for _, node := range table.listTargetNodes(tenant) {
			node.addTenants(getDemand(tenant, 1))
		}
	}
	return table
}

// listTargetNodes returns the nodes that hold the tenant's target group and not its current one.
func (t shareTable) listTargetNodes(tenant *metadatapb.Tenant) (nodes []*nodeShare) {
	for _, node := range t[tenant.TargetGroupId].nodes {
		if !slices.Contains(t[tenant.GroupId].nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (t shareTable) listNodes(tenant *metadatapb.Tenant) []*nodeShare {
	return append(slices.Clip(t[tenant.GroupId].nodes), t.listTargetNodes(tenant)...)
}

// countTenant adds the tenant to the sums if sign is 1, and subtracts it if sign is -1.
func (t shareTable) countTenant(tenant *metadatapb.Tenant, sign int64) {
	t[tenant.GroupId].addDemand(getDemand(tenant, sign))
	for _, node := range t.listNodes(tenant) {
		node.addTenants(getDemand(tenant, sign))
	}
}

// getReservableRate returns what a node's tenants may reserve of pointCapacity. The last quarter is left to the weights,
// so that reservations cannot take the other tenants' guarantees.
func (s *State) getReservableRate(pointCapacity uint64) uint64 {
	if !s.HasFormatVersion(FormatVersion4) {
		return pointCapacity
	}
	return pointCapacity - pointCapacity/4
}

// ListOverbookedNodes returns the IDs of the nodes whose tenants have reserved more than reservableRate, in ascending order.
// An earlier format version or the removal of a node can cause that.
func (s *State) ListOverbookedNodes() (nodeIDs []uint32, reservableRate uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	reservableRate = s.getReservableRate(s.pointCapacity)
	for _, group := range s.shares {
		for _, node := range group.nodes {
			if uint64(node.reservedRate) > reservableRate {
				nodeIDs = append(nodeIDs, node.nodeID)
			}
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs), reservableRate
}

// findOverbookedNode returns one of nodes whose reservations plus extraRate exceed capacity, or nil.
func findOverbookedNode(nodes []*nodeShare, extraRate, capacity uint64) *nodeShare {
	for _, node := range nodes {
		if uint64(node.reservedRate)+extraRate > capacity {
			return node
		}
	}
	return nil
}

// chooseGroup returns the data group with the least weight among those that can honor
// reservedRate, or 0. Ties go to the least loaded nodes, which rotates between the cells.
func (t shareTable) chooseGroup(reservedRate, capacity uint64) (bestGroupID uint32) {
	bestWeight, bestNodeWeight := int64(math.MaxInt64), int64(0)
	for groupID := GroupID + 1; groupID < len(t); groupID++ {
		group := &t[groupID]
		if group.weight > bestWeight {
			continue
		}
		var nodeWeight int64
		for _, node := range group.nodes {
			nodeWeight += node.meanGroupWeight
		}
		if (group.weight < bestWeight || nodeWeight < bestNodeWeight) &&
			(reservedRate == 0 || findOverbookedNode(group.nodes, reservedRate, capacity) == nil) {
			bestGroupID, bestWeight, bestNodeWeight = uint32(groupID), group.weight, nodeWeight
		}
	}
	return bestGroupID
}

// GetGuaranteedRate returns the floor of a tenant's share in cost per second: the larger of its
// reservation and its weight's part of the weightedCapacity on the most loaded node of its
// group, and at most its limit. The rates of a node's tenants add up to at most point_capacity.
func (s *State) GetGuaranteedRate(tenant *metadatapb.Tenant) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if int(tenant.GroupId) >= len(s.shares) {
		return 0
	}
	capacity, weight := int64(s.pointCapacity), int64(tenant.Weight)
	share := capacity
	for _, node := range s.shares[tenant.GroupId].nodes {
		share = min(share, node.getWeightedCapacity(capacity).getPart(weight))
	}
	rate := max(uint64(share), tenant.ReservedRate)
	if limitRate := GetLimitRate(tenant); limitRate != 0 {
		return min(rate, limitRate)
	}
	return rate
}

// CountTenants returns the number of tenants.
func (s *State) CountTenants() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.tenantsByID)
}

// CountTenantsByNode returns the number of tenants with a desired replica on each node that has a data group.
func (s *State) CountTenantsByNode() map[uint32]int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.shares.countTenantsByNode()
}

func (t shareTable) countTenantsByNode() map[uint32]int {
	counts := map[uint32]int{}
	for _, group := range t {
		for _, node := range group.nodes {
			counts[node.nodeID] = int(node.tenantCount)
		}
	}
	return counts
}

// CountTenantsAddedByDrain returns, by node ID, how much a drain of nodeID would raise CountTenantsByNode.
// The result is empty if the drain would fail or has no effect.
func (s *State) CountTenantsAddedByDrain(nodeID uint32) map[uint32]int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	addedCounts, layout := map[uint32]int{}, s.buildLayout()
	if node := findNode(s.nodes, nodeID); node == nil || node.Lifecycle != metadatapb.Node_ACTIVE || layout.DrainNode(nodeID) != nil {
		return addedCounts
	}
	groups := make([]*metadatapb.Group, len(layout.Groups))
	for groupID, placed := range layout.Groups {
		groups[groupID] = new(metadatapb.Group)
		for _, placedID := range placed.Nodes { // A node ID serves as a replica ID, of which rebuild reads only that part.
			groups[groupID].DesiredReplicas = append(groups[groupID].DesiredReplicas, uint64(placedID))
		}
	}
	previousCounts := s.shares.countTenantsByNode()
	for targetID, count := range s.shares.rebuild(groups, s.movingTenants).countTenantsByNode() {
		if count > previousCounts[targetID] {
			addedCounts[targetID] = count - previousCounts[targetID]
		}
	}
	return addedCounts
}
