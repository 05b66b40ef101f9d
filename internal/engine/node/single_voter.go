package node

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// AllowSingleVoter implements nodeapi.Engine. Only a sole voter needs the permission, so it is no part of the metadata,
// and works at every format version. The replicas of a later recovery have higher IDs.
func (n *Node) AllowSingleVoter(done func(*fairlogv1.Failure)) {
	n.membership.singleVoterIDLimit = n.metadata.GetReplicaIDLimit()
	n.store.RequestCheckpoint(func() { done(nil) })
}

// isReadOnly reports whether a recovery has left the group with one voter, which the operator has not allowed to
// acknowledge writes. No configuration change leads back to one voter.
func (g *group) isReadOnly() bool {
	return g.needsSecondVoter && len(g.replica.GetConfiguration().Voters) == 1 && g.replica.GetID() >= g.node.membership.singleVoterIDLimit
}

// IsReadOnly implements leader.Group.
func (l *leadership) IsReadOnly() bool { return l.group.isReadOnly() }

// HasRunningPeer implements leader.Group.
func (l *leadership) HasRunningPeer() bool {
	n := l.node
	return slices.ContainsFunc(n.metadata.GetGroup(l.group.id).GetDesiredReplicas(), func(replicaID uint64) bool {
		nodeID := metadata.GetNodeID(replicaID)
		return nodeID != n.id && n.getPeer(nodeID).IsHeard(n.loop.Now(), minLostSilence)
	})
}
