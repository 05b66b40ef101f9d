package placement

import (
	"fmt"
	"slices"
)

// DrainNode moves each replica of nodeID to the eligible node of its zone that has the fewest,
// unless the remaining nodes can each take one whole cell.
// After an error the layout is partly changed, and must be discarded.
func (l *Layout) DrainNode(nodeID uint32) error {
	zone := l.getZone(nodeID)
	l.restoreCells(zone, nodeID)
	holders := l.listZoneHolders(zone, nodeID)
	for groupID := range l.Groups {
		group := &l.Groups[groupID]
		if !slices.Contains(group.Nodes, nodeID) {
			continue
		}
		var best *holder
		for _, h := range holders {
			if group.canReceive(h.ID) && (best == nil || len(h.groupIDs) < len(best.groupIDs)) {
				best = h
			}
		}
		if best == nil {
			return fmt.Errorf("zone %q has no node that can replace node %d in group %d: "+
				"add and start a node in that zone, or wait until the group's membership change ends", zone, nodeID, groupID)
		}
		group.replaceNode(nodeID, best.ID)
		if groupID != 0 {
			best.groupIDs = append(best.groupIDs, groupID)
		}
	}
	return nil
}

// FillNode gives a new node its share of its zone's replicas, taken from the nodes with the most.
// It skips a group whose reservations do not fit. Before that, the node joins each group that lacks a
// replica or that it spreads over more zones, whatever its reservations.
//
// The choice depends on group IDs and not on node IDs. Zones that divide the groups alike
// therefore still do so after each has gained a node, and the added nodes form a cell.
func (l *Layout) FillNode(nodeID uint32) {
	zone := l.getZone(nodeID)
	replicaCount := l.improveSpread(nodeID, zone, false)
	donors := l.listZoneHolders(zone, nodeID)
	cells := l.listCells(zone)
	for _, donor := range donors {
		orderForRelease(donor, cells)
	}
	var reservedRate uint64
	for _, group := range l.Groups {
		if slices.Contains(group.Nodes, nodeID) {
			reservedRate += group.ReservedRate
		}
	}
	canMove := func(groupID int) bool {
		group := &l.Groups[groupID]
		return group.canReceive(nodeID) && (group.ReservedRate == 0 || reservedRate+group.ReservedRate <= l.ReservableRate)
	}
	for {
		var best *holder
		var bestIndex int
		for _, donor := range donors {
			if len(donor.groupIDs) < replicaCount+2 || best != nil && len(donor.groupIDs) <= len(best.groupIDs) {
				continue
			}
			if index := slices.IndexFunc(donor.groupIDs, canMove); index >= 0 {
				best, bestIndex = donor, index
			}
		}
		if best == nil {
			return
		}
		l.Groups[best.groupIDs[bestIndex]].replaceNode(best.ID, nodeID)
		reservedRate += l.Groups[best.groupIDs[bestIndex]].ReservedRate
		best.groupIDs = slices.Delete(best.groupIDs, bestIndex, bestIndex+1)
		replicaCount++
	}
}

// SpreadGroups completes the groups that lack a replica or a zone which an eligible node can provide.
func (l *Layout) SpreadGroups() {
	for _, isNewZoneRequired := range []bool{true, false} {
		for _, h := range l.listHolders() {
			l.improveSpread(h.ID, h.Zone, isNewZoneRequired)
		}
	}
}

func (l *Layout) listZoneHolders(zone string, exceptNodeID uint32) []*holder {
	return slices.DeleteFunc(l.listHolders(), func(h *holder) bool { return h.Zone != zone || h.ID == exceptNodeID })
}

// improveSpread returns the number of data groups that nodeID joined.
func (l *Layout) improveSpread(nodeID uint32, zone string, isNewZoneRequired bool) (joinedCount int) {
	for groupID := range l.Groups {
		group := &l.Groups[groupID]
		hasZone := func(memberID uint32) bool { return l.getZone(memberID) == zone }
		if !group.canReceive(nodeID) || isNewZoneRequired && slices.ContainsFunc(group.Nodes, hasZone) {
			continue
		}
		if len(group.Nodes) < ReplicaCount {
			group.Nodes = append(group.Nodes, nodeID)
		} else if redundant := l.findRedundantNodes(group, zone); len(redundant) > 0 {
			group.replaceNode(redundant[groupID%len(redundant)], nodeID)
		} else {
			continue
		}
		if groupID != 0 {
			joinedCount++
		}
	}
	return joinedCount
}

// findRedundantNodes returns the nodes of group that share a zone, unless it has a replica in newZone.
func (l *Layout) findRedundantNodes(group *Group, newZone string) (redundant []uint32) {
	for _, nodeID := range group.Nodes {
		zone := l.getZone(nodeID)
		if zone == newZone {
			return nil
		}
		if slices.ContainsFunc(group.Nodes, func(other uint32) bool { return other != nodeID && l.getZone(other) == zone }) {
			redundant = append(redundant, nodeID)
		}
	}
	return redundant
}
