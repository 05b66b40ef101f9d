package control

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/storage"
)

// serveLoad answers GET_LOAD.
func (n *Node) serveLoad(listsTenants bool, respond peers.Responder) {
	space := n.store.GetSpace()
	load := &peerpb.NodeLoad{
		Stable: n.self.Status.Stable && !n.self.Status.Stopping, HasSpace: space.Level == storage.SpaceAvailable,
		DiskTotalBytes: space.TotalBytes,
	}
	pendingCount := len(n.shards)
	for _, s := range n.shards {
		s.GetLoop().Post(func() {
			s.DescribeLoads(listsTenants, func(groups []*peerpb.GroupLoad) {
				n.loop.Post(func() {
					load.Groups = append(load.Groups, groups...)
					if pendingCount--; pendingCount == 0 {
						respond(&peerpb.Response{Load: load}, nil)
					}
				})
			})
		})
	}
}

// getBalancePlan returns nil unless this node leads the metadata group.
func (n *Node) getBalancePlan() *fairlogv1.BalancePlan {
	if l := n.findMetadataLeadership(); l != nil {
		return l.balancer.GetPlan()
	}
	return nil
}
