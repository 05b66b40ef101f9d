package placement

import "slices"

// cell is, as seen from one zone, the data groups that have the same nodes in the other zones.
type cell struct {
	groupIDs   []int
	nodeIDs    []uint32       // The zone's node for each of groupIDs.
	heldCounts map[uint32]int // The number of groupIDs on each node of the zone.
}

// isMostlyOn reports whether a node holds more than half of the cell's groups.
func (c *cell) isMostlyOn(nodeID uint32) bool { return 2*c.heldCounts[nodeID] > len(c.groupIDs) }

// listCells covers the data groups that have exactly one replica in zone.
func (l *Layout) listCells(zone string) (cells []*cell) {
	cellsByPeers := map[[ReplicaCount]uint32]*cell{}
	for groupID := 1; groupID < len(l.Groups); groupID++ {
		var peers [ReplicaCount]uint32
		var zoneNodeIDs []uint32
		for index, nodeID := range l.Groups[groupID].Nodes {
			if l.getZone(nodeID) == zone {
				zoneNodeIDs = append(zoneNodeIDs, nodeID)
			} else {
				peers[index] = nodeID
			}
		}
		if len(zoneNodeIDs) != 1 {
			continue
		}
		slices.Sort(peers[:])
		c := cellsByPeers[peers]
		if c == nil {
			c = &cell{heldCounts: map[uint32]int{}}
			cellsByPeers[peers], cells = c, append(cells, c)
		}
		c.groupIDs, c.nodeIDs = append(c.groupIDs, groupID), append(c.nodeIDs, zoneNodeIDs[0])
		c.heldCounts[zoneNodeIDs[0]]++
	}
	return cells
}

// orderForRelease sorts the groups of donor in the order in which it gives them up: by descending
// ID, but first those of a cell that a drain has split, so that a replacement node restores it.
func orderForRelease(donor *holder, cells []*cell) {
	isSplit := map[int]bool{}
	for _, c := range cells {
		if c.heldCounts[donor.ID] > 0 && !c.isMostlyOn(donor.ID) {
			for _, groupID := range c.groupIDs {
				isSplit[groupID] = true
			}
		}
	}
	var splitGroupIDs, otherGroupIDs []int
	for _, groupID := range slices.Backward(donor.groupIDs) {
		if isSplit[groupID] {
			splitGroupIDs = append(splitGroupIDs, groupID)
		} else {
			otherGroupIDs = append(otherGroupIDs, groupID)
		}
	}
	donor.groupIDs = slices.Concat(splitGroupIDs, otherGroupIDs)
}

// restoreCells gives each cell to one node, if the zone without drainedNodeID has one node for each
// cell and the result is balanced. That is the case when a node was added to replace the drained
// one, and would otherwise keep a few groups of every cell.
func (l *Layout) restoreCells(zone string, drainedNodeID uint32) {
	cells, holders := l.listCells(zone), l.listZoneHolders(zone, drainedNodeID)
	if len(cells) != len(holders) || slices.ContainsFunc(cells, func(c *cell) bool {
		return slices.ContainsFunc(cells, func(other *cell) bool { return len(other.groupIDs) > len(c.groupIDs)+1 })
	}) {
		return
	}
	owners := make([]uint32, len(cells))
	for _, requiresMajority := range []bool{true, false} {
		for cellIndex, c := range cells {
			index := slices.IndexFunc(holders, func(h *holder) bool { return !requiresMajority || c.isMostlyOn(h.ID) })
			if owners[cellIndex] == 0 && index >= 0 {
				owners[cellIndex] = holders[index].ID
				holders = slices.Delete(holders, index, index+1)
			}
		}
	}
	for cellIndex, c := range cells {
		for index, groupID := range c.groupIDs {
			if group := &l.Groups[groupID]; group.canReceive(owners[cellIndex]) {
				group.replaceNode(c.nodeIDs[index], owners[cellIndex])
			}
		}
	}
}
