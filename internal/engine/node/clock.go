package node

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func (n *Node) tickClock() {
	hasOtherNode := slices.ContainsFunc(n.metadata.GetNodes(), func(record *metadatapb.Node) bool {
		return record.Id != n.id && metadata.IsRegistered(record)
	})
	for _, g := range n.groups {
		n.clock.ObserveCommitTime(g.state.LastTime)
	}
	n.clock.Update(n.metadata.GetNode(n.id) != nil && !hasOtherNode)
}

// GetClusterTime returns the cluster's time. It is safe for concurrent use if the loop's Now is.
func (n *Node) GetClusterTime() time.Time { return time.Unix(0, n.clock.UnixNano()) }

// HasClusterTime is false while GetClusterTime has only this node's wall clock. It is safe for concurrent use.
func (n *Node) HasClusterTime() bool { return n.clock.IsCompared() }
