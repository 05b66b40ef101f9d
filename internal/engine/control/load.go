package control

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/storage"
)

// maxDescribedLogCount is the number of logs after which serveLoad lets other events run.
const maxDescribedLogCount = 1024

// serveLoad answers GET_LOAD.
func (n *Node) serveLoad(listsTenants bool, respond peers.Responder) {
	space := n.store.GetSpace()
	load := &peerpb.NodeLoad{
		Stable: n.self.Status.Stable && !n.self.Status.Stopping, HasSpace: space.Level == storage.SpaceAvailable,
		DiskTotalBytes: space.TotalBytes,
	}
	var describeFrom func(firstGroupID uint32)
	describeFrom = func(firstGroupID uint32) {
		n.loop.PauseSiblings()
		logCount := uint32(0)
		for _, g := range n.groups {
			if g.ID < firstGroupID {
				continue
			}
			if logCount >= maxDescribedLogCount {
				n.loop.Post(func() { describeFrom(g.ID) })
				return
			}
			if described := g.DescribeLoad(listsTenants); described != nil {
				load.Groups, logCount = append(load.Groups, described), logCount+described.TenantCount
			}
		}
		respond(&peerpb.Response{Load: load}, nil)
	}
	describeFrom(0)
}

// getBalancePlan returns nil unless this node leads the metadata group.
func (n *Node) getBalancePlan() *fairlogv1.BalancePlan {
	if l := n.findMetadataLeadership(); l != nil {
		return l.balancer.GetPlan()
	}
	return nil
}
