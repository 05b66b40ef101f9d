package control

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// AllowSingleVoter implements nodeapi.Engine. Only a sole voter needs the permission, so it is no part of the metadata,
// and works at every format version. The replicas of a later recovery have higher IDs.
func (n *Node) AllowSingleVoter(done func(*fairlogv1.Failure)) {
	n.loop.PauseSiblings()
	n.membership.singleVoterIDLimit = n.metadata.GetReplicaIDLimit()
	n.store.RequestCheckpoint(func() { done(nil) })
}
