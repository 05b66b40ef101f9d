package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// simulateBalancing runs rounds in which all nodes decide at once from the same noisy loads. All
// groups start on the first node of their cell. It returns the transfer count of each round, and
// the final noiseless loads.
func simulateBalancing(layout *Layout, loads []float64, noise float64, random *rand.Rand) (transferCounts []int, nodes []NodeLoad) {
	leaders := make([]uint32, len(layout.Groups))
	for groupID, group := range layout.Groups {
		leaders[groupID] = slices.Min(group.Nodes)
	}
	measureLoads := func(noise float64) (groupLoads []uint64) {
		nodes, groupLoads = make([]NodeLoad, len(layout.Nodes)+1), make([]uint64, len(leaders))
		for groupID := 1; groupID < len(leaders); groupID++ {
			groupLoads[groupID] = uint64(loads[groupID] * (1 + noise*(2*random.Float64()-1)))
			nodes[leaders[groupID]].Load += groupLoads[groupID]
			nodes[leaders[groupID]].LeaderCount++
		}
		for nodeID := range nodes {
			nodes[nodeID].NodeID = uint32(nodeID)
		}
		return groupLoads
	}
	transferCounts = make([]int, 300)
	for round := range transferCounts {
		groupLoads := measureLoads(noise)
		ledGroups := make([][]GroupLoad, len(nodes))
		for groupID := 1; groupID < len(leaders); groupID++ {
			group := GroupLoad{GroupID: uint32(groupID), Load: groupLoads[groupID]}
			for _, nodeID := range layout.Groups[groupID].Nodes {
				if nodeID != leaders[groupID] {
					group.Candidates = append(group.Candidates, nodes[nodeID])
				}
			}
			ledGroups[leaders[groupID]] = append(ledGroups[leaders[groupID]], group)
		}
		for _, own := range nodes {
			for _, transfer := range PlanLeaderTransfers(own, ledGroups[own.NodeID]) {
				leaders[transfer.GroupID] = transfer.NodeID
				transferCounts[round]++
			}
		}
	}
	measureLoads(0)
	return transferCounts, nodes
}

func sumCounts(counts []int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

// getWorstImbalance compares each cell's highest node load with a lower bound of the optimum: the
// larger of the cell's mean and its largest group.
func getWorstImbalance(layout *Layout, loads []float64, nodes []NodeLoad) (worst float64) {
	largestGroups := map[uint32]float64{}
	for groupID, group := range layout.Groups {
		largestGroups[slices.Min(group.Nodes)] = max(largestGroups[slices.Min(group.Nodes)], loads[groupID])
	}
	for _, group := range layout.Groups {
		var total, highest float64
		for _, nodeID := range group.Nodes {
			total, highest = total+float64(nodes[nodeID].Load), max(highest, float64(nodes[nodeID].Load))
		}
		worst = max(worst, highest/max(total/ReplicaCount, largestGroups[slices.Min(group.Nodes)]))
	}
	return worst
}

func TestLeaderBalancingConvergesWithoutFlapping(t *testing.T) {
	const groupCount, seedCount, settleRoundCount = 64, 20, 60
	for _, skew := range []float64{0, 0.5, 1.1} {
		for _, noise := range []float64{0, 0.1} {
			t.Run(fmt.Sprintf("skew=%v,noise=%v", skew, noise), func(t *testing.T) {
				var earlyCount, lateCount int
				var worstImbalance float64
				for seed := range uint64(seedCount) {
					random, layout := rand.New(rand.NewPCG(seed, 0)), newLayout(groupCount, 4, 4, 4)
					loads := make([]float64, groupCount+1)
					for rank, index := range random.Perm(groupCount) {
						loads[index+1] = 2e6 * math.Pow(groupCount/float64(rank+1), skew)
					}
					transferCounts, nodes := simulateBalancing(layout, loads, noise, random)
					earlyCount += sumCounts(transferCounts[:settleRoundCount])
					lateCount += sumCounts(transferCounts[settleRoundCount:])
					worstImbalance = max(worstImbalance, getWorstImbalance(layout, loads, nodes))
				}
				t.Logf("transfers: %d early, %d late; worst imbalance %.3f", earlyCount, lateCount, worstImbalance)
				if lateCount > seedCount || worstImbalance > 1.25 {
					t.Fatalf("expected at most %d late transfers and an imbalance of at most 1.25", seedCount)
				}
			})
		}
	}
}

func TestIdleNodesBalanceLeaderCounts(t *testing.T) {
	transferCounts, nodes := simulateBalancing(newLayout(64, 4, 4, 4), make([]float64, 65), 0, rand.New(rand.NewPCG(1, 0)))
	for _, node := range nodes[1:] {
		if node.LeaderCount < 5 || node.LeaderCount > 6 {
			t.Errorf("node %d leads %d groups, expected 5 or 6", node.NodeID, node.LeaderCount)
		}
	}
	if actual := sumCounts(transferCounts); actual != 40 {
		t.Errorf("transfer count = %d, expected the minimum of 40", actual)
	}
}

func TestOnePlanOfEachPeerRestoresARestartedNodeWithoutOvershoot(t *testing.T) {
	for _, groupLoad := range []uint64{0, 2e6} {
		groups := make([]GroupLoad, 32)
		for index := range groups {
			groups[index] = GroupLoad{GroupID: uint32(index), Load: groupLoad, Candidates: []NodeLoad{{2, 32 * groupLoad, 32}, {NodeID: 3}}}
		}
		transfers := PlanLeaderTransfers(NodeLoad{1, 32 * groupLoad, 32}, groups)
		if len(transfers) < 10 || len(transfers) > 11 || slices.ContainsFunc(transfers, func(transfer Transfer) bool { return transfer.NodeID != 3 }) {
			t.Errorf("transfers at groupLoad=%d = %v, expected 10 or 11 to node 3", groupLoad, transfers)
		}
	}
}

// A leader's append costs its loop several times as much as a follower's.
func TestNodeHandsOffTheGroupsOfItsBusiestShard(t *testing.T) {
	for name, unit := range map[string]uint64{"by load": idleLoad, "by count": 0} {
		own := NodeLoad{NodeID: 1}
		var groups []GroupLoad
		for index, load := range []uint64{3, 3, 2, 2, 2, 2, 2, 2} { // The first two are the larger, and shard 1 has the others.
			own.Load, own.LeaderCount = own.Load+load*unit, own.LeaderCount+1
			candidates := []NodeLoad{{NodeID: 2, Load: 6 * unit, LeaderCount: 3}}
			groups = append(groups, GroupLoad{GroupID: uint32(index), Load: load * unit, ShardIndex: min(index/2, 1), Candidates: candidates})
		}
		transfers := PlanLeaderTransfers(own, groups)
		if len(transfers) == 0 || slices.ContainsFunc(transfers, func(transfer Transfer) bool { return transfer.GroupID < 2 }) {
			t.Errorf("%s: transfers = %v, expected only groups of shard 1", name, transfers)
		}
	}
}
