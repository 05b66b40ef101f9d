package placement

import (
	"cmp"
	"slices"
)

const (
	// idleLoad is the cost per second below which nodes balance leader counts. Balancing by load
	// starts at twice this value, so that noise cannot alternate between the two rules.
	idleLoad = 1 << 20
	// hysteresisFraction is how far the receiver must remain below the sender's present load. It is also
	// the smallest load worth a transfer, relative to the sender's mean group.
	hysteresisFraction = 0.12
)

// NodeLoad describes the groups that a node leads.
type NodeLoad struct {
	NodeID      uint32
	Load        uint64 // Cost per second.
	LeaderCount int
}

// GroupLoad describes a group that the calling node leads.
type GroupLoad struct {
	GroupID    uint32
	Load       uint64     // Cost per second.
	ShardIndex int        // On the calling node.
	Candidates []NodeLoad // Its healthy and current followers.
}

// Transfer moves the leadership of a group to a node.
type Transfer struct{ GroupID, NodeID uint32 }

// PlanLeaderTransfers returns the useful leadership transfers away from own: those of its busiest shard first, and of
// those the most useful. Nodes with equal shard counts assign groups alike, so the receiver's shards stay even too.
// It modifies the candidates of groups.
//
// Each transfer lowers the sum of the squared node loads (of the leader counts, on idle nodes), so
// repeated calls converge. The caller must move a group's load between the two nodes' figures as
// soon as the group moves: a node's Load is the sum over the groups that it leads now.
func PlanLeaderTransfers(own NodeLoad, groups []GroupLoad) (transfers []Transfer) {
	groups = slices.Clone(groups)
	for {
		bestIndex, bestNodeID, bestGain, bestShardLoad := 0, uint32(0), 0.0, uint64(0)
		shardLoads := sumShardLoads(own, groups)
		for index, group := range groups {
			for _, candidate := range group.Candidates {
				gain, shardLoad := computeTransferGain(own, candidate, group.Load), shardLoads[group.ShardIndex]
				if gain > 0 && cmp.Or(cmp.Compare(shardLoad, bestShardLoad), cmp.Compare(gain, bestGain)) > 0 {
					bestIndex, bestNodeID, bestGain, bestShardLoad = index, candidate.NodeID, gain, shardLoad
				}
			}
		}
		if bestGain == 0 {
			return transfers
		}
		moved := groups[bestIndex]
		transfers, groups = append(transfers, Transfer{GroupID: moved.GroupID, NodeID: bestNodeID}), slices.Delete(groups, bestIndex, bestIndex+1)
		own.Load, own.LeaderCount = own.Load-min(moved.Load, own.Load), own.LeaderCount-1
		// The receiver's other peer may be sending it as much at the same time.
		addToCandidates(groups, bestNodeID, 2*moved.Load, 2)
	}
}

// sumShardLoads returns the load of groups by shard index or, on an idle node, the number that could be transferred.
func sumShardLoads(own NodeLoad, groups []GroupLoad) map[int]uint64 {
	loads := map[int]uint64{}
	for _, group := range groups {
		if own.Load >= idleLoad {
			loads[group.ShardIndex] += group.Load
		} else if len(group.Candidates) > 0 {
			loads[group.ShardIndex]++
		}
	}
	return loads
}

// addToCandidates raises the figures of nodeID wherever it is a candidate.
func addToCandidates(groups []GroupLoad, nodeID uint32, load uint64, leaderCount int) {
	for _, group := range groups {
		for index := range group.Candidates {
			if candidate := &group.Candidates[index]; candidate.NodeID == nodeID {
				candidate.Load, candidate.LeaderCount = candidate.Load+load, candidate.LeaderCount+leaderCount
			}
		}
	}
}

// computeTransferGain returns a positive score if moving groupLoad from own to candidate is useful.
func computeTransferGain(own, candidate NodeLoad, groupLoad uint64) float64 {
	if own.Load < idleLoad && candidate.Load+groupLoad < idleLoad {
		return float64(own.LeaderCount - candidate.LeaderCount - 1)
	}
	ownLoad, movedLoad := float64(own.Load), float64(groupLoad)
	margin := ownLoad - float64(candidate.Load) - movedLoad
	if own.Load < 2*idleLoad || margin < hysteresisFraction*ownLoad ||
		movedLoad*float64(own.LeaderCount) < hysteresisFraction*ownLoad {
		return 0
	}
	return movedLoad * margin
}

// IsDominant reports whether a group has more load than both of its followers' nodes, if each has followerLoad.
func IsDominant(groupLoad, followerLoad uint64) bool {
	return groupLoad > (ReplicaCount-1)*followerLoad+idleLoad
}
