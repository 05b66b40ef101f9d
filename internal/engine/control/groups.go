package control

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/placement"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/lifecycle/recovery"
)

// groupTable has the groups of all shards. Only a shard.Reassignment changes a group's shard.
type groupTable struct {
	shards []*shard.Shard // The first has the metadata group.
	// The shards from activeShardCount on are left from an earlier boot, and give up their groups.
	activeShardCount int
	groups           []*group // Sorted by ID.
	groupsByID       map[uint32]*group
	// shardIndexes has the index in shards by group ID, or 0 for a group that the node lacks.
	shardIndexes [metadata.MaxGroupCount + 1]atomic.Int32
	// retainingShards has the last shard of each group that has left the node, until that shard retains no log.
	retainingShards map[uint32]int
}

func (t *groupTable) recordRetainingShard(groupID uint32, shardIndex int) {
	if len(t.shards[shardIndex].Indexes.Retained) == 0 {
		return
	}
	if t.retainingShards == nil {
		t.retainingShards = map[uint32]int{}
	}
	t.retainingShards[groupID] = shardIndex
}

// group is a shard's group, with what only the control plane knows of it.
type group struct {
	*shard.Group
	node *Node

	// mayBeRecreated is set if the replica was created after a recovery of the metadata that its ID precedes,
	// and after the deletion of a replica with at least that ID.
	mayBeRecreated   bool
	recoveryProgress *recovery.Progress // Of the last recovery, also from an earlier boot, or nil.
	recoveryError    error              // Of the step that it repeats.

	// hasUnverifiedSnapshot is set from the replay of a snapshot that has no RecordSnapshotCopied until the replica's start.
	hasUnverifiedSnapshot bool
}

// GetShardIndex implements nodeapi.Engine.
func (n *Node) GetShardIndex(groupID uint32) int {
	if groupID > metadata.MaxGroupCount {
		return 0
	}
	return int(n.shardIndexes[groupID].Load())
}

// findShard returns the shard that has a group, or else the one that refuses its requests.
func (n *Node) findShard(groupID uint32) *shard.Shard { return n.shards[n.GetShardIndex(groupID)] }

// findLogShard returns the shard that stores or retains a log, or any shard if none does.
func (n *Node) findLogShard(logID uint64) *shard.Shard {
	for _, g := range n.groups {
		if g.State.Logs[logID] != nil {
			return g.Shard
		}
	}
	return n.shards[max(slices.IndexFunc(n.shards, func(s *shard.Shard) bool { return s.Indexes.Retained[logID] != nil }), 0)]
}

// getMetadataShard returns the shard on the control loop.
func (n *Node) getMetadataShard() *shard.Shard { return n.shards[0] }

// getCatalogArchiver returns the archiver that keeps the archive's catalog and location.
func (n *Node) getCatalogArchiver() *archiver.Service { return n.getMetadataShard().Archiver }

// addGroup adds a group without a replica to the shard that new groups get.
func (n *Node) addGroup(groupID uint32) *group {
	return n.addGroupToShard(groupID, n.chooseShard(groupID))
}

// chooseShard returns the shard that may retain logs of the group, or else that with the fewest data groups. Ties go to
// getPreferredShard, so that nodes agree. A replay may choose another shard, because the choice becomes
// durable in the first checkpoint that has any of the group's logs.
func (n *Node) chooseShard(groupID uint32) int {
	if groupID == metadata.GroupID {
		return 0
	}
	if shardIndex, isRetaining := n.retainingShards[groupID]; isRetaining {
		return shardIndex
	}
	return n.findEmptiestShard(groupID, n.countDataGroups())
}

// getFirstDataShard returns the lowest index of a shard that should have data groups.
func (n *Node) getFirstDataShard() int {
	if n.activeShardCount >= placement.MinDedicatedControlShardCount {
		return 1
	}
	return 0
}

// isDataShard reports whether a shard should have data groups.
func (n *Node) isDataShard(shardIndex int) bool {
	return shardIndex >= n.getFirstDataShard() && shardIndex < n.activeShardCount
}

// findEmptiestShard returns a data shard. It takes the result of countDataGroups.
func (n *Node) findEmptiestShard(groupID uint32, counts []int) int {
	firstIndex := n.getFirstDataShard()
	counts = counts[firstIndex:n.activeShardCount]
	for step, fewest := n.getPreferredShard(groupID)-firstIndex, slices.Min(counts); ; step++ {
		if counts[step%len(counts)] == fewest {
			return firstIndex + step%len(counts)
		}
	}
}

// getPreferredShard rotates over the data shards. Leaders rotate over a group's replicas, so with a multiple of that period
// each round is shifted by one. Otherwise a node would lead only in some of its shards.
func (n *Node) getPreferredShard(groupID uint32) int {
	position, firstIndex := int(groupID), n.getFirstDataShard()
	shardCount := n.activeShardCount - firstIndex
	if shardCount%placement.ReplicaCount == 0 {
		position += (position - 1) / shardCount
	}
	return firstIndex + position%shardCount
}

// countDataGroups returns the number of groups by shard index.
func (n *Node) countDataGroups() []int {
	counts := make([]int, len(n.shards))
	for _, g := range n.groups {
		if g.ID != metadata.GroupID {
			counts[n.GetShardIndex(g.ID)]++
		}
	}
	return counts
}

func (n *Node) addGroupToShard(groupID uint32, shardIndex int) *group {
	g := &group{Group: n.shards[shardIndex].AddGroup(groupID), node: n}
	n.groups, n.groupsByID[groupID] = slices.Insert(n.groups, n.searchGroups(groupID), g), g
	n.shardIndexes[groupID].Store(int32(shardIndex))
	delete(n.retainingShards, groupID)
	return g
}

// searchGroups returns the number of groups whose ID is below groupID.
func (n *Node) searchGroups(groupID uint32) int {
	index, _ := slices.BinarySearchFunc(n.groups, groupID, func(g *group, id uint32) int { return cmp.Compare(g.ID, id) })
	return index
}

// GetLeader returns the node that leads a group, or 0 if this node does not know.
func (n *Node) GetLeader(groupID uint32) uint32 { return n.findShard(groupID).GetLeader(groupID) }

// hasDivergedMetadata reports whether the node's metadata is from a history that the metadata group has lost.
// Its IDs and versions then mean something else to the other nodes.
func (n *Node) hasDivergedMetadata() bool {
	g := n.groupsByID[metadata.GroupID]
	return g != nil && g.Replica.GetDivergence() != nil || n.metadataCache.HasDiverged()
}

// removeGroup removes a replica, and frees those of its logs that keptState does not have.
func (n *Node) removeGroup(groupID uint32, keptState *groupstate.State) {
	g := n.groupsByID[groupID]
	if running := n.shardBalance.running; running != nil && running.ID == groupID {
		n.cancelReassignment(errors.New("the replica is being deleted"))
	}
	n.membership.maxDeletedReplicaID = max(n.membership.maxDeletedReplicaID, g.Replica.GetID())
	delete(n.groupsByID, groupID)
	n.clearance.RemoveReplica(groupID)
	n.groups = slices.DeleteFunc(n.groups, func(other *group) bool { return other == g })
	g.Remove(keptState)
	n.recordRetainingShard(groupID, n.GetShardIndex(groupID))
	n.shardIndexes[groupID].Store(0)
}
