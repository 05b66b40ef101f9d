package control

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// peerClockTimeout is how long a node that commits alone waits for the cluster's time after its start.
const peerClockTimeout = 5 * time.Second

// observeReplayedTimes gives the clock the commit times on disk, before any peer's reading arrives. Each group's last
// entries stay unapplied until a leader commits again.
func (n *Node) observeReplayedTimes() {
	for _, g := range n.groups {
		n.clock.ObserveCommitTime(g.State.LastTime)
		for _, payload := range g.Replica.ListUnappliedPayloads() {
			n.clock.ObserveCommitTime(groupstate.FindLastCommitTime(payload))
		}
	}
}

func (n *Node) tickClock() {
	hasOtherNode := slices.ContainsFunc(n.metadata.GetNodes(), func(record *metadatapb.Node) bool {
		return record.Id != n.id && metadata.IsRegistered(record)
	})
	hasSoleVoter := false
	for _, g := range n.groups {
		n.clock.ObserveCommitTime(g.State.LastTime)
		hasSoleVoter = hasSoleVoter || g.Replica.IsLeader() && len(g.Replica.GetConfiguration().Voters) == 1
	}
	n.acceptsOwnClock.Store(hasSoleVoter && n.loop.Now() > n.startedAt+peerClockTimeout)
	n.clock.Update(n.metadata.GetNode(n.id) != nil && !hasOtherNode)
}

// GetClusterTime returns the cluster's time. It is safe for concurrent use if the loop's Now is.
func (n *Node) GetClusterTime() time.Time { return time.Unix(0, n.clock.UnixNano()) }

// HasClusterTime is false while GetClusterTime has only this node's wall clock, unless the node is a group's only voter
// and no peer has answered. It is safe for concurrent use.
func (n *Node) HasClusterTime() bool { return n.clock.IsCompared() || n.acceptsOwnClock.Load() }
