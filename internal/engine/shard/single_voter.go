package shard

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// MinLostSilence is how long a node must have sent no status before its disk can be given up.
const MinLostSilence = time.Second

// isReadOnly reports whether a recovery has left the group with one voter, which the operator has not allowed to
// acknowledge writes. No configuration change leads back to one voter.
func (g *Group) isReadOnly() bool {
	return g.NeedsSecondVoter && len(g.Replica.GetConfiguration().Voters) == 1 && !g.Shard.host.AllowsSingleVoter(g.Replica.GetID())
}

// IsReadOnly implements leader.Group.
func (l *Leadership) IsReadOnly() bool { return l.group.isReadOnly() }

// HasRunningPeer implements leader.Group.
func (l *Leadership) HasRunningPeer() bool {
	s := l.shard
	return slices.ContainsFunc(s.metadata.GetGroup(l.group.ID).GetDesiredReplicas(), func(replicaID uint64) bool {
		nodeID := metadata.GetNodeID(replicaID)
		return nodeID != s.nodeID && s.peers.GetPeer(nodeID).IsHeard(s.loop.Now(), MinLostSilence)
	})
}
