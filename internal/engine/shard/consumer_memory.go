package shard

import (
	"math"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// consumerBytesPerTenant is a node's memory for consumers, for each tenant that its memory limit allows. The copies of a
// checkpoint and the garbage take about four times as much.
const consumerBytesPerTenant = 256

// GetMaxConsumerBytes implements leader.Group. The groups of a node divide its memory in proportion to their tenants.
func (l *Leadership) GetMaxConsumerBytes() int {
	s, maxBytes := l.shard, math.MaxInt
	tenantCounts, groupTenantCount := s.metadata.CountTenantsByNode(), len(s.metadata.ListGroupTenants(l.group.ID))
	for _, replicaID := range s.metadata.GetGroup(l.group.ID).GetDesiredReplicas() {
		nodeID := metadata.GetNodeID(replicaID)
		if maxCount := int(s.peers.GetPeer(nodeID).Status.GetMaxTenantCount()); maxCount != 0 {
			maxBytes = min(maxBytes, maxCount*consumerBytesPerTenant*groupTenantCount/max(tenantCounts[nodeID], 1))
		}
	}
	return maxBytes
}
