package control

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/balance"
	"github.com/hollowmere/fairlog/internal/engine/shard"
	"github.com/hollowmere/fairlog/internal/storage"
)

// With an archive, a node that has caught up takes no load while it has over maxUnsortedSegmentCount segments of
// unsorted records, for up to maxSortingTime. Its uploads would wait for their compaction, unlike those of the leaders.
const (
	maxUnsortedSegmentCount = 8
	maxSortingTime          = 5 * time.Minute
)

// balancer connects the node to package balance.
type balancer struct {
	leaders balance.Leaders
	view    balance.View // Of the last tick.
	// hasSpaceAt is the last time at which the disk was not full.
	hasSpaceAt time.Duration
	unreadyAt  time.Duration // The last time at which the node was not ready.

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
	isReady := n.isReadyWithin(electionGracePeriod) // Otherwise each transfer would cancel the planned ones.
	if !isReady {
		n.balance.unreadyAt = now
	}
	status.Stable = !n.balance.leaders.IsExcluded(now) && isReady && !isWarmingUp && !n.isSortingCatchUp(now)
}

func (n *Node) isSortingCatchUp(now time.Duration) bool {
	if n.metadata.GetArchiveID() == "" || now-n.balance.unreadyAt > maxSortingTime {
		return false
	}
	unsortedBytes := uint64(0)
	for _, s := range n.shards {
		unsortedBytes += s.Indexes.Logs.GetUnsortedBytes()
	}
	return unsortedBytes > maxUnsortedSegmentCount*n.store.WAL.GetSegmentBytes()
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
