package control

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/storage"
)

// describeLoad answers GET_LOAD.
func (n *Node) describeLoad(listsTenants bool) *peerpb.NodeLoad {
	now, space := n.loop.Now(), n.store.GetSpace()
	load := &peerpb.NodeLoad{
		Stable: n.self.Status.Stable && !n.self.Status.Stopping, HasSpace: space.Level == storage.SpaceAvailable,
		DiskTotalBytes: space.TotalBytes,
	}
	for _, s := range n.shards {
		load.Groups = append(load.Groups, s.DescribeLoads(now, listsTenants)...)
	}
	return load
}

// getBalancePlan returns nil unless this node leads the metadata group.
func (n *Node) getBalancePlan() *fairlogv1.BalancePlan {
	if l := n.findMetadataLeadership(); l != nil {
		return l.balancer.GetPlan()
	}
	return nil
}
