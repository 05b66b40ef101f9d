package node

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/balance"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/placement"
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

// isUnfitToLead reports whether this node lets the other voters campaign first.
func (n *Node) isUnfitToLead() bool {
	isSlow := n.balance.leaders.IsSlow(n.id) || n.store.Keys.IsWarmingUp()
	return n.self.Status.Stopping || n.self.GetSpaceLevel() == storage.SpaceFull || isSlow || n.hasDivergedMetadata()
}

func (n *Node) tickBalance(now time.Duration) {
	b := &n.balance
	if n.self.GetSpaceLevel() != storage.SpaceFull {
		b.hasSpaceAt = now
	}
	n.measureSelf(now)
	n.tickStalls(now)
	n.updateView(now)
	for _, transfer := range b.leaders.Tick(now, tickPeriod, &b.view) {
		l := n.findLeadership(transfer.GroupID)
		if l != nil && l.startTransfer(transfer.NodeID, nil) && !n.self.Status.Stopping {
			n.logger.Info("handing off leadership", "group", transfer.GroupID, "to", transfer.NodeID,
				"cause", transfer.Cause, "disk_delay", b.view.Self.DiskDelay, "commit_delay", b.view.Self.CommitDelay)
		}
	}
	n.finishShutdown(now)
}

// findLeadership returns this node's leadership of a group, or nil.
func (n *Node) findLeadership(groupID uint32) *leadership {
	if g := n.groupsByID[groupID]; g != nil {
		return g.leadership
	}
	return nil
}

// measureSelf sets the load and the delays in this node's status.
func (n *Node) measureSelf(now time.Duration) {
	var load, measuredLoad, weightedDelay float64
	status := n.self.Status
	status.LeaderCount = 0
	for _, g := range n.groups {
		if g.leadership == nil {
			continue
		}
		rate := g.leadership.GetPointRate(now)
		status.LeaderCount++
		load += rate
		if delay := g.leadership.findCommitDelay(now); delay > 0 {
			measuredLoad += rate
			weightedDelay += rate * float64(delay.Microseconds())
		}
	}
	status.Load = uint64(load)
	status.CommitDelayMicroseconds = uint64(weightedDelay / max(measuredLoad, 1))
	status.DiskDelayMicroseconds = uint64(max(n.store.WAL.GetDelay(), n.store.GetStalledReadAge()).Microseconds())
	status.Stable = !n.balance.leaders.IsExcluded(now) && n.isReady() && !n.store.Keys.IsWarmingUp()
}

// getPathDelay returns the recent time from a proposal here to its acknowledgment by a node, or 0.
func (n *Node) getPathDelay(now time.Duration, nodeID uint32) time.Duration {
	return n.getPeer(nodeID).Window.GetDelaySince(now - balance.PlanPeriod)
}

// findCommitDelay returns the lowest path delay within which a quorum has recently acknowledged, or 0.
func (l *leadership) findCommitDelay(now time.Duration) (lowest time.Duration) {
	configuration := l.group.replica.GetConfiguration()
	getDelay := func(replicaID uint64) time.Duration { return l.node.getPathDelay(now, metadata.GetNodeID(replicaID)) }
	for _, voterID := range slices.Concat(configuration.Voters, configuration.OutgoingVoters) {
		limit := getDelay(voterID)
		isWithinLimit := func(replicaID uint64) bool { return getDelay(replicaID) > 0 && getDelay(replicaID) <= limit }
		if (lowest == 0 || limit < lowest) && configuration.HasQuorum(isWithinLimit) {
			lowest = limit
		}
	}
	return lowest
}

func (n *Node) updateView(now time.Duration) {
	view := &n.balance.view
	view.Nodes, view.Groups = view.Nodes[:0], view.Groups[:0]
	view.Self = n.addToView(now, view, n.id)
	view.IsFallingBehind, view.IsBacklogged = n.isDiskFallingBehind(), n.isWriteBacklogged()
	for _, g := range n.groups {
		configuration := g.replica.GetConfiguration()
		group := balance.Group{ID: g.id, Voters: make([]*balance.Node, 0, placement.ReplicaCount)}
		for _, replicaID := range slices.Concat(configuration.Voters, configuration.OutgoingVoters) {
			if voter := n.addToView(now, view, metadata.GetNodeID(replicaID)); !slices.Contains(group.Voters, voter) {
				group.Voters = append(group.Voters, voter)
			}
		}
		if l := g.leadership; l != nil && l.transfer == nil && now >= l.nextTransferAt {
			group.Successors = l.listSuccessors(now, view)
			group.IsLeaving = g.isLeaving(g.replica.GetID())
			group.Load = uint64(l.GetPointRate(now))
		}
		view.Groups = append(view.Groups, group)
	}
}

// addToView returns the description of a node, which it adds to view unless it is there.
func (n *Node) addToView(now time.Duration, view *balance.View, nodeID uint32) *balance.Node {
	if index := slices.IndexFunc(view.Nodes, func(node *balance.Node) bool { return node.NodeID == nodeID }); index >= 0 {
		return view.Nodes[index]
	}
	node := n.describeNode(now, nodeID)
	view.Nodes = append(view.Nodes, node)
	return node
}

func (n *Node) describeNode(now time.Duration, nodeID uint32) *balance.Node {
	node := &balance.Node{NodeLoad: placement.NodeLoad{NodeID: nodeID}}
	if p := n.getPeer(nodeID); p.IsHeard(now, maxStatusAge) {
		node.Load, node.LeaderCount = p.Status.Load, int(p.Status.LeaderCount)
		node.DiskDelay = time.Duration(p.Status.DiskDelayMicroseconds) * time.Microsecond
		node.CommitDelay = time.Duration(p.Status.CommitDelayMicroseconds) * time.Microsecond
		node.PathDelay = n.getPathDelay(now, nodeID)
		node.IsAvailable = !p.Status.Stopping && p.GetSpaceLevel() != storage.SpaceFull
		node.IsStable, node.HasSlowFlush = p.Status.Stable, p.Status.Slow
		node.IsMisaddressed = p != n.self && n.transport.GetPeerState(nodeID).DialError != nil
	}
	return node
}

// isLeaving reports whether the metadata asks for the removal of a replica.
func (g *group) isLeaving(replicaID uint64) bool {
	return !slices.Contains(g.node.metadata.GetGroup(g.id).GetDesiredReplicas(), replicaID)
}
