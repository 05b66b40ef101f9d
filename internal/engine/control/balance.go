package control

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/balance"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/storage"
)

// balancer connects the node to package balance.
type balancer struct {
	leaders balance.Leaders
	view    balance.View // Of the last tick.
	// hasSpaceAt is the last time at which the disk was not full.
	hasSpaceAt time.Duration

	shutdownDeadline time.Duration
	shutdownDone     []func()
}

func (n *Node) tickBalance(now time.Duration) {
	b := &n.balance
	if n.self.GetSpaceLevel() != storage.SpaceFull {
		b.hasSpaceAt = now
	}
	n.measureSelf(now)
	n.tickStalls(now)
	n.updateView(now)
	for _, transfer := range b.leaders.Tick(now, shard.TickPeriod, &b.view) {
		l := n.findShard(transfer.GroupID).FindLeadership(transfer.GroupID)
		if l != nil && l.StartTransfer(transfer.NodeID, nil) && !n.self.Status.Stopping {
			n.logger.Info("handing off leadership", "group", transfer.GroupID, "to", transfer.NodeID,
				"cause", transfer.Cause, "disk_delay", b.view.Self.DiskDelay, "commit_delay", b.view.Self.CommitDelay)
		}
	}
	n.finishShutdown(now)
}

// measureSelf sets the load and the delays in this node's status.
func (n *Node) measureSelf(now time.Duration) {
	var load shard.Load
	isWarmingUp := false
	for _, s := range n.shards {
		s.AddToLoad(now, &load)
		isWarmingUp = isWarmingUp || s.Indexes.Keys.IsWarmingUp()
	}
	status := n.self.Status
	status.LeaderCount, status.Load = load.LeaderCount, uint64(load.PointRate)
	status.CommitDelayMicroseconds = uint64(load.WeightedDelay / max(load.MeasuredRate, 1))
	status.DiskDelayMicroseconds = uint64(max(n.store.WAL.GetDelay(), n.store.GetStalledReadAge()).Microseconds())
	status.Stable = !n.balance.leaders.IsExcluded(now) && n.isReady() && !isWarmingUp
}

// tickStalls lists this node's stalled groups in its status.
func (n *Node) tickStalls(now time.Duration) {
	status := n.self.Status
	status.StalledGroupIds = nil
	for _, s := range n.shards {
		status.StalledGroupIds = append(status.StalledGroupIds, s.TickStalls()...)
	}
	if len(status.StalledGroupIds) > 0 {
		n.balance.leaders.Exclude(now)
	}
}

func (n *Node) updateView(now time.Duration) {
	s, view := n.getMetadataShard(), &n.balance.view
	view.Nodes, view.Groups = view.Nodes[:0], view.Groups[:0]
	view.Self = s.AddToView(now, view, n.id)
	view.IsFallingBehind, view.IsBacklogged = s.IsDiskFallingBehind(), slices.ContainsFunc(n.shards, (*shard.Shard).IsWriteBacklogged)
	for _, g := range n.groups {
		g.AddToView(now, view, n.GetShardIndex(g.ID))
	}
	for _, other := range n.shards { // The shard that has added a node can lack samples of the path.
		other.RaisePathDelays(now, view)
	}
}
