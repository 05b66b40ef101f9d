package control

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// eraseFromUnlistedReplicas drops the deleted tenants from each leaderless replica of a group that a recovery of the
// metadata has lost, once no node can register that group again.
func (n *Node) eraseFromUnlistedReplicas() {
	if !n.membership.reconciled || !n.isMetadataCurrent() {
		return
	}
	mayRegisterGroups := slices.ContainsFunc(n.metadata.GetNodes(), func(record *metadatapb.Node) bool { return record.FirstLostId != 0 })
	deletions := n.metadata.ListUnerased(n.id)
	for _, g := range slices.Clone(n.groups) {
		if n.metadata.GetGroup(g.ID) != nil || g.Replica.GetLeaderID() != 0 {
			continue
		}
		isDetached := g.Replica.GetID() == n.getPlaceholderReplicaID()
		if isDetached { // A restart adds every replica.
			n.clearance.RemoveReplica(g.ID)
		}
		if len(deletions) == 0 || mayRegisterGroups {
			continue
		}
		if version := deletions[len(deletions)-1].Version; !isDetached || g.State.MetadataVersion < version {
			g.detachLogs(version)
		}
	}
}

// detachLogs replaces the replica by one without entries that never starts, so that it gets no further record of any
// tenant. It keeps the applied logs, except those of the tenants that were deleted up to metadataVersion.
// Only the erasure's checkpoint makes that durable.
func (g *group) detachLogs(metadataVersion uint64) {
	n, state := g.node, groupstate.New()
	g.State.EndCaptures() // The two states share logs.
	state.LastTime, state.Elapsed, state.MetadataVersion = g.State.LastTime, g.State.Elapsed, metadataVersion
	for logID, log := range g.State.Logs {
		if !n.metadata.IsErasurePending(log.TenantID) {
			state.Logs[logID] = log
		}
	}
	shardIndex := n.GetShardIndex(g.ID)
	n.removeGroup(g.ID, state)
	n.addPlaceholderGroup(g.ID, shardIndex).State = state
}

// getPlaceholderReplicaID returns an ID that the metadata never allocates.
func (n *Node) getPlaceholderReplicaID() uint64 { return uint64(n.id) }

// addPlaceholderGroup adds an empty replica that is no member of the group groupID.
func (n *Node) addPlaceholderGroup(groupID uint32, shardIndex int) *group {
	g := n.addGroupToShard(groupID, shardIndex)
	g.Replica = replica.New(g.GetReplicaOptions(), n.getPlaceholderReplicaID(), nil)
	return g
}
