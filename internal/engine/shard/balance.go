package shard

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/balance"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/placement"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
)

// isUnfitToLead reports whether this node lets the other voters campaign first.
func (s *Shard) isUnfitToLead() bool {
	isSlow := s.host.IsSlow(s.nodeID) || s.Indexes.Keys.IsWarmingUp()
	return s.self.Status.Stopping || s.self.GetSpaceLevel() == storage.SpaceFull || isSlow || s.host.HasDivergedMetadata()
}

// getPathDelay returns the recent time from a proposal here to its acknowledgment by a node, or 0.
func (s *Shard) getPathDelay(now time.Duration, nodeID uint32) time.Duration {
	return s.peers.GetPeer(nodeID).Window.GetDelaySince(now - balance.PlanPeriod)
}

// findCommitDelay returns the lowest path delay within which a quorum has recently acknowledged, or 0.
func (l *Leadership) findCommitDelay(now time.Duration) (lowest time.Duration) {
	configuration := l.group.Replica.GetConfiguration()
	getDelay := func(replicaID uint64) time.Duration { return l.shard.getPathDelay(now, metadata.GetNodeID(replicaID)) }
	for _, voterID := range slices.Concat(configuration.Voters, configuration.OutgoingVoters) {
		limit := getDelay(voterID)
		isWithinLimit := func(replicaID uint64) bool { return getDelay(replicaID) > 0 && getDelay(replicaID) <= limit }
		if (lowest == 0 || limit < lowest) && configuration.HasQuorum(isWithinLimit) {
			lowest = limit
		}
	}
	return lowest
}

// AddToView returns the description of a node, which it adds to view unless it is there.
func (s *Shard) AddToView(now time.Duration, view *balance.View, nodeID uint32) *balance.Node {
	if index := slices.IndexFunc(view.Nodes, func(node *balance.Node) bool { return node.NodeID == nodeID }); index >= 0 {
		return view.Nodes[index]
	}
	node := s.describeNode(now, nodeID)
	view.Nodes = append(view.Nodes, node)
	return node
}

// RaisePathDelays raises the PathDelay of each running node of view to the one that this shard has measured.
func (s *Shard) RaisePathDelays(now time.Duration, view *balance.View) {
	for _, node := range view.Nodes {
		if s.peers.GetPeer(node.NodeID).IsHeard(now, MaxStatusAge) {
			node.PathDelay = max(node.PathDelay, s.getPathDelay(now, node.NodeID))
		}
	}
}

func (s *Shard) describeNode(now time.Duration, nodeID uint32) *balance.Node {
	node := &balance.Node{NodeLoad: placement.NodeLoad{NodeID: nodeID}}
	if p := s.peers.GetPeer(nodeID); p.IsHeard(now, MaxStatusAge) {
		node.Load, node.LeaderCount = p.Status.Load, p.GetLeaderCount()
		node.DiskDelay = time.Duration(p.Status.DiskDelayMicroseconds) * time.Microsecond
		node.CommitDelay = time.Duration(p.Status.CommitDelayMicroseconds) * time.Microsecond
		node.PathDelay = s.getPathDelay(now, nodeID)
		node.IsAvailable = !p.Status.Stopping && p.GetSpaceLevel() != storage.SpaceFull
		node.IsStable, node.HasSlowFlush = p.Status.Stable, p.Status.Slow
		node.IsMisaddressed = p != s.self && s.host.IsMisaddressed(nodeID)
	}
	return node
}

// isLeaving reports whether the metadata asks for the removal of a replica.
func (g *Group) isLeaving(replicaID uint64) bool {
	return !slices.Contains(g.Shard.metadata.GetGroup(g.ID).GetDesiredReplicas(), replicaID)
}

// Load is the sum over some leaderships.
type Load struct {
	LeaderCount uint32
	PointRate   float64
	// MeasuredRate is the part of PointRate whose groups have a commit delay, and WeightedDelay the sum of their products in microseconds.
	MeasuredRate, WeightedDelay float64
}

// AddToLoad adds the shard's leaderships to load.
func (s *Shard) AddToLoad(now time.Duration, load *Load) {
	for _, g := range s.groups {
		if g.leadership == nil {
			continue
		}
		rate := g.leadership.GetPointRate(now)
		load.LeaderCount++
		load.PointRate += rate
		if delay := g.leadership.findCommitDelay(now); delay > 0 {
			load.MeasuredRate += rate
			load.WeightedDelay += rate * float64(delay.Microseconds())
		}
	}
}

// AddToView adds the group and the nodes of its voters to view.
func (g *Group) AddToView(now time.Duration, view *balance.View, shardIndex int) {
	configuration := g.Replica.GetConfiguration()
	group := balance.Group{ID: g.ID, ShardIndex: shardIndex, Voters: make([]*balance.Node, 0, placement.ReplicaCount)}
	for _, replicaID := range slices.Concat(configuration.Voters, configuration.OutgoingVoters) {
		if voter := g.Shard.AddToView(now, view, metadata.GetNodeID(replicaID)); !slices.Contains(group.Voters, voter) {
			group.Voters = append(group.Voters, voter)
		}
	}
	if l := g.leadership; l != nil && l.transfer == nil && now >= l.nextTransferAt {
		group.Successors = l.listSuccessors(now, view)
		group.IsLeaving = g.isLeaving(g.Replica.GetID())
		group.Load = uint64(l.GetPointRate(now))
		// A follower with a full or slow disk gets no entries out of order, and can await snapshots without end.
		group.IsSendingSnapshot = slices.ContainsFunc(g.Replica.GetFollowers(), func(f *replica.Follower) bool {
			return f.IsAwaitingSnapshot() && f.IsReceivingOutOfOrder()
		})
	}
	view.Groups = append(view.Groups, group)
}
