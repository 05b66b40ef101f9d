package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func (l *Layout) appendNode(zone rune) uint32 {
	nodeID := uint32(len(l.Nodes) + 1)
	l.Nodes = append(l.Nodes, Node{ID: nodeID, Zone: string(zone), Eligible: true})
	return nodeID
}

func (l *Layout) fillNewNodes(zones string) {
	for _, zone := range zones {
		l.FillNode(l.appendNode(zone))
	}
}

func (l *Layout) retireNode(t *testing.T, nodeID uint32) {
	t.Helper()
	if err := l.DrainNode(nodeID); err != nil {
		t.Fatal(err)
	}
	l.Nodes[nodeID-1].Eligible = false
}

func newLayout(groupCount int, zoneSizes ...int) *Layout {
	layout := &Layout{}
	for index, size := range zoneSizes {
		for range size {
			layout.appendNode('a' + rune(index))
		}
	}
	layout.AddGroups(groupCount)
	return layout
}

// checkLayout verifies the spread of each group and the balance of each zone, and that no node has
// more than maxPeerCount peers in data groups.
func checkLayout(t *testing.T, layout *Layout, maxPeerCount int) {
	t.Helper()
	holders := layout.listHolders()
	zoneCounts, peerCount := map[string][]int{}, 0
	for _, h := range holders {
		zoneCounts[h.Zone] = append(zoneCounts[h.Zone], len(h.groupIDs))
		nodes := map[uint32]bool{}
		for _, groupID := range h.groupIDs {
			for _, nodeID := range layout.Groups[groupID].Nodes {
				nodes[nodeID] = true
			}
		}
		peerCount = max(peerCount, len(nodes)-1)
	}
	t.Logf("highest peer count: %d", peerCount)
	if peerCount > maxPeerCount {
		t.Errorf("highest peer count = %d, expected at most %d", peerCount, maxPeerCount)
	}
	for zone, counts := range zoneCounts {
		if slices.Max(counts)-slices.Min(counts) > 1 {
			t.Errorf("zone %s has replica counts %v, expected a difference of at most 1", zone, counts)
		}
	}
	for groupID, group := range layout.Groups {
		nodes, zones := map[uint32]bool{}, map[string]bool{}
		for _, nodeID := range group.Nodes {
			nodes[nodeID], zones[layout.getZone(nodeID)] = true, true
		}
		if len(nodes) != len(group.Nodes) || len(nodes) != min(ReplicaCount, len(holders)) || len(zones) != min(ReplicaCount, len(zoneCounts)) {
			t.Fatalf("group %d has nodes %v in zones %v", groupID, group.Nodes, slices.Sorted(maps.Keys(zones)))
		}
	}
}

func TestNewLayoutIsSpreadAndBalanced(t *testing.T) {
	for _, test := range []struct {
		zoneSizes    []int
		maxPeerCount int
	}{
		{[]int{1}, 0}, {[]int{1, 1}, 1}, {[]int{1, 1, 1}, 2}, {[]int{4, 4, 4}, 2}, {[]int{32, 32, 32}, 2},
		{[]int{32, 32, 31}, 6}, {[]int{7}, 6}, {[]int{5, 4}, 6}, {[]int{1, 4}, 4}, {[]int{24, 24, 24, 24}, 6},
	} {
		for _, groupCount := range []int{1, 8, 64, 1024} {
			t.Run(fmt.Sprint(test.zoneSizes, groupCount), func(t *testing.T) {
				checkLayout(t, newLayout(groupCount, test.zoneSizes...), test.maxPeerCount)
			})
		}
	}
}

func TestAddedNodesFormCells(t *testing.T) {
	for _, zones := range []string{"abc", "cab", "abcabc", "aabbcc", "abbacc", "aaabbbccc"} {
		for _, size := range [][2]int{{8, 1}, {64, 4}, {70, 4}, {1024, 32}} {
			t.Run(fmt.Sprint(zones, size), func(t *testing.T) {
				layout := newLayout(size[0], size[1], size[1], size[1])
				layout.fillNewNodes(zones)
				checkLayout(t, layout, 2)
				layout.AddGroups(7)
				checkLayout(t, layout, 2)
			})
		}
	}
}

func TestReplacementNodeRestoresCell(t *testing.T) {
	for _, size := range [][2]int{{64, 4}, {1024, 32}} {
		layout := newLayout(size[0], size[1], size[1], size[1])
		layout.retireNode(t, 2)
		checkLayout(t, layout, size[1])
		layout.fillNewNodes("a")
		checkLayout(t, layout, 2)
	}
}

func TestDrainAfterAddRestoresCells(t *testing.T) {
	for _, size := range [][2]int{{8, 1}, {64, 4}, {1024, 32}} {
		layout := newLayout(size[0], size[1], size[1], size[1])
		layout.fillNewNodes("a")
		layout.retireNode(t, 1)
		checkLayout(t, layout, 2)
	}
}

func TestAddedNodesCompleteAndSpreadGroups(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		layout := newLayout(12, nodeCount)
		layout.fillNewNodes("bc")
		checkLayout(t, layout, 4)
	}
}

func TestExcludedNodeReceivesNoReplica(t *testing.T) {
	layout := newLayout(4, 2, 1, 1)
	layout.Groups[1].Excluded = []uint32{2}
	if err := layout.DrainNode(1); err == nil {
		t.Fatal("DrainNode succeeded, expected an error because the only replacement is excluded")
	}
}
