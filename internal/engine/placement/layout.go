// Package placement decides which nodes hold each group's replicas, and which replica leads.
//
// A cell is a set of nodes that hold the same groups. Layouts prefer cells, so that a node's
// messages coalesce onto about two peers however large the cluster is. Every function is
// deterministic, because each node computes the same layout when it applies a metadata command.
package placement

import (
	"cmp"
	"math"
	"slices"
)

// ReplicaCount is the number of replicas of a group, in a cluster with at least that many nodes.
const ReplicaCount = 3

// Node is a node that holds or may receive replicas.
type Node struct {
	ID       uint32
	Zone     string
	Eligible bool // The node may receive replicas.
}

// Group lists node IDs.
type Group struct {
	Nodes    []uint32 // One for each replica.
	Excluded []uint32 // Nodes that must not receive a replica, because they still store an earlier one.

	ReservedRate uint64 // Of its tenants.
}

// Layout is the assignment of replicas to nodes. Its methods modify Groups in place.
type Layout struct {
	Nodes []Node // Sorted by ID.
	// Groups is indexed by group ID. Group 0 holds the metadata and does not count as load.
	Groups []Group
	// ReservableRate bounds the sum of ReservedRate that FillNode moves to a node for balance.
	ReservableRate uint64
}

// holder is an eligible node with its data groups.
type holder struct {
	Node
	groupIDs []int // Ascending.
}

func (h *holder) getFirstGroupID() int {
	if len(h.groupIDs) == 0 {
		return math.MaxInt
	}
	return h.groupIDs[0]
}

// listHolders returns the eligible nodes ordered by their first group, which the nodes of a cell
// have in common. Ties that are broken in this order are thus broken alike in every zone.
func (l *Layout) listHolders() []*holder {
	var holders []*holder
	holdersByID := map[uint32]*holder{}
	for _, node := range l.Nodes {
		if node.Eligible {
			holdersByID[node.ID] = &holder{Node: node}
			holders = append(holders, holdersByID[node.ID])
		}
	}
	for groupID := 1; groupID < len(l.Groups); groupID++ {
		for _, nodeID := range l.Groups[groupID].Nodes {
			if h := holdersByID[nodeID]; h != nil {
				h.groupIDs = append(h.groupIDs, groupID)
			}
		}
	}
	slices.SortStableFunc(holders, func(a, b *holder) int { return cmp.Compare(a.getFirstGroupID(), b.getFirstGroupID()) })
	return holders
}

func (l *Layout) getZone(nodeID uint32) string {
	index, _ := slices.BinarySearchFunc(l.Nodes, nodeID, func(node Node, id uint32) int { return cmp.Compare(node.ID, id) })
	return l.Nodes[index].Zone
}

func (g *Group) canReceive(nodeID uint32) bool {
	return !slices.Contains(g.Nodes, nodeID) && !slices.Contains(g.Excluded, nodeID)
}

func (g *Group) replaceNode(oldNodeID, newNodeID uint32) {
	g.Nodes[slices.Index(g.Nodes, oldNodeID)] = newNodeID
}

// AddGroups appends groupCount data groups, and the metadata group if the layout is empty.
// At least one node must be eligible.
//
// The replica slots are numbered zone by zone and node by node, and slot s belongs to position
// s mod groupCount (McNaughton's wrap-around rule). A zone with at most groupCount slots then
// holds no group twice, and each node holds a contiguous range, which overlaps few others.
func (l *Layout) AddGroups(groupCount int) {
	holders := l.listHolders()
	slices.SortStableFunc(holders, func(a, b *holder) int { return cmp.Compare(a.Zone, b.Zone) })
	type position struct {
		nodes []uint32
		rank  int // Index among the positions of nodes[0].
	}
	positions := make([]position, groupCount)
	slot := 0
	for index, slotCount := range divideSlots(holders, groupCount) {
		for rank := range slotCount {
			p := &positions[slot%groupCount]
			if slot < groupCount {
				p.rank = rank
			}
			p.nodes = append(p.nodes, holders[index].ID)
			slot++
		}
	}
	// Consecutive group IDs go to different cells.
	slices.SortStableFunc(positions, func(a, b position) int { return cmp.Compare(a.rank, b.rank) })
	if len(l.Groups) == 0 {
		l.Groups = append(l.Groups, Group{Nodes: slices.Clone(positions[0].nodes)})
	}
	// The first replica rotates within a cell, so that it is a balanced choice of first leader.
	for _, p := range positions {
		first := p.rank % len(p.nodes)
		l.Groups = append(l.Groups, Group{Nodes: slices.Concat(p.nodes[first:], p.nodes[:first])})
	}
}

// divideSlots returns how many replicas of groupCount new groups each holder receives. Each slot
// goes to the node with the fewest replicas among those whose zone is below its limit.
func divideSlots(holders []*holder, groupCount int) []int {
	zoneSlotCounts := map[string]*int{}
	zoneSlotCountOf := make([]*int, len(holders))
	for index, h := range holders {
		if zoneSlotCounts[h.Zone] == nil {
			zoneSlotCounts[h.Zone] = new(int)
		}
		zoneSlotCountOf[index] = zoneSlotCounts[h.Zone]
	}
	replicaCount, zoneCount := min(ReplicaCount, len(holders)), len(zoneSlotCounts)
	zoneSlotLimit := (replicaCount + zoneCount - 1) / zoneCount * groupCount
	slotCounts := make([]int, len(holders))
	for range replicaCount * groupCount {
		best, bestTotal := -1, math.MaxInt
		for index, h := range holders {
			total := len(h.groupIDs) + slotCounts[index]
			if total < bestTotal && slotCounts[index] < groupCount && *zoneSlotCountOf[index] < zoneSlotLimit {
				best, bestTotal = index, total
			}
		}
		slotCounts[best]++
		*zoneSlotCountOf[best]++
	}
	return slotCounts
}
