package node

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

const (
	// minCatchUpBytes is the least catch-up payload in flight to a healthy disk, which other groups may depend on.
	minCatchUpBytes = 1 << 20
	// maxBatchCatchUpBytes bounds the payload that one batch of events copies for the catch-ups that no commit waits for.
	maxBatchCatchUpBytes = 1 << 20
	// starvedCatchUpTime spans the pauses between the reads of a catch-up.
	starvedCatchUpTime = time.Second
)

// getMaxUnsyncedBytes returns the WAL backlog at which the node takes no more entries, as a leader or a follower.
func (n *Node) getMaxUnsyncedBytes() uint64 { return n.receiveWindowBytes * 3 / 2 }

func (n *Node) isWriteBacklogged() bool {
	return n.store.WAL.GetEndPosition()-n.store.WAL.GetDurablePosition() > n.getMaxUnsyncedBytes() || n.store.IsCheckpointBehind()
}

// isDiskFallingBehind reports whether the disk has a third of the backlog that would stop this node's leaders. They then
// hold bulk work at its floor, and all hand off at once if the node is slow. The WAL does not count such a disk's large flushes as slow.
func (n *Node) isDiskFallingBehind() bool {
	return n.store.WAL.GetEndPosition()-n.store.WAL.GetDurablePosition() > n.getMaxUnsyncedBytes()/3
}

// forEachFollower calls visit for each follower of each group that this node leads.
func (n *Node) forEachFollower(visit func(g *group, follower *replica.Follower, p *peers.Peer)) {
	for _, g := range n.groups {
		for _, follower := range g.replica.GetFollowers() {
			visit(g, follower, n.getPeer(metadata.GetNodeID(follower.ID)))
		}
	}
}

// sendEntries sends each follower what its disk's send window allows, and one that no commit waits for also only
// what its link window allows. What does not fit stays an index range,
// and is read from the WAL later, so memory does not depend on the lag.
func (n *Node) sendEntries() {
	// Pages and spare entries share a link equally, and each gets what the other leaves.
	n.peers.SendPages(0.5)
	defer n.peers.SendPages(1)
	for _, p := range n.peers.ListPeers() {
		p.InFlightBytes, p.CatchUpBytes = 0, 0
	}
	n.forEachFollower(func(g *group, follower *replica.Follower, p *peers.Peer) {
		inFlightBytes := g.replica.CountInFlightBytes(follower)
		p.InFlightBytes += inFlightBytes
		if !follower.IsLive() {
			p.CatchUpBytes += inFlightBytes
		}
	})
	batchBudgetBytes, replays := maxBatchCatchUpBytes, map[*peers.Peer][]replay{}
	n.forEachFollower(func(g *group, follower *replica.Follower, p *peers.Peer) {
		budgetBytes := int(max(p.Status.SendWindowBytes, minCatchUpBytes)) - p.InFlightBytes
		isCatchUp := !follower.IsLive()
		isUrgent := isCatchUp && g.NeedsCatchUpForQuorum()
		if isCatchUp && !p.Status.Slow && !isUrgent {
			budgetBytes = min(budgetBytes, max(minCatchUpBytes, 2*p.Window.GetSize())-p.CatchUpBytes)
		}
		if isCatchUp && !isUrgent {
			budgetBytes = min(budgetBytes, batchBudgetBytes)
		}
		// One slow flush must not make a follower fall behind, because the other follower may fail next.
		isPersistentlySlow := p.Status.Slow && n.balance.leaders.IsSlow(p.ID)
		isSpare := isCatchUp && !isUrgent || isPersistentlySlow && g.hasFastQuorum() ||
			n.peers.IsCongested(p) && g.hasQuorumWithoutQueues()
		if isSpare {
			budgetBytes = min(budgetBytes, p.Link.GetFreeBytes())
		}
		isSuspended := p.GetSpaceLevel() == storage.SpaceFull && g.hasQuorumWithSpace(storage.SpaceFull)
		if isSuspended {
			budgetBytes = 0
		}
		// Neither the metadata group nor one that cannot commit waits for the replays of other groups.
		readsAlone := g.id == metadata.GroupID || isUrgent && !g.replica.GetConfiguration().HasQuorum(g.replica.IsCurrent)
		sentBytes := g.replica.SendEntries(follower, budgetBytes, readsAlone)
		if !follower.IsLive() && follower.IsReachable() && !readsAlone && !isSuspended {
			replays[p] = append(replays[p], replay{g, follower})
		}
		p.InFlightBytes += sentBytes
		if isCatchUp {
			p.CatchUpBytes += sentBytes
			batchBudgetBytes -= sentBytes
		}
		if isSpare {
			p.Link.AddSentBytes(sentBytes)
		}
	})
	for _, p := range n.peers.ListPeers() {
		if len(replays[p]) > 0 {
			n.loadReplayRange(replays[p])
		}
	}
}

// detectStarvedCatchUp reports whether, within starvedCatchUpTime, a catch-up of a healthy follower has waited for this
// node's congested disk.
func (n *Node) detectStarvedCatchUp(now time.Duration) bool {
	if budget := n.store.GetIOScheduler(); budget.IsCongested() && budget.HasJobs(ioscheduler.CatchUp) {
		n.forEachFollower(func(_ *group, follower *replica.Follower, p *peers.Peer) {
			isReading := follower.IsFedFromDisk() || follower.IsAwaitingSnapshot()
			if isReading && follower.IsReachable() && !p.Status.Slow && p.GetSpaceLevel() != storage.SpaceFull {
				n.catchUpStarvedUntil = now + starvedCatchUpTime
			}
		})
	}
	return now < n.catchUpStarvedUntil
}

// hasFastQuorum reports whether the group commits without its slow disks.
func (g *group) hasFastQuorum() bool {
	return g.replica.GetConfiguration().HasQuorum(func(replicaID uint64) bool {
		return g.replica.IsCurrent(replicaID) && !g.node.getPeer(metadata.GetNodeID(replicaID)).Status.Slow
	})
}

// hasQuorumWithoutQueues reports whether the group commits without its slow disks and the links that have a queue.
func (g *group) hasQuorumWithoutQueues() bool {
	return g.replica.GetConfiguration().HasQuorum(func(replicaID uint64) bool {
		p := g.node.getPeer(metadata.GetNodeID(replicaID))
		return g.replica.IsCurrent(replicaID) && !p.Status.Slow && !g.node.peers.HasQueue(p)
	})
}

// NeedsCatchUpForQuorum reports whether the group cannot commit, or only through a slow disk, until a lagging follower
// has caught up.
func (g *group) NeedsCatchUpForQuorum() bool {
	configuration := g.replica.GetConfiguration()
	isFastAndReachable := func(replicaID uint64) bool {
		follower, p := g.replica.GetFollower(replicaID), g.node.getPeer(metadata.GetNodeID(replicaID))
		return (follower == nil || follower.IsReachable()) && !p.Status.Slow && p.GetSpaceLevel() != storage.SpaceFull
	}
	return !configuration.HasQuorum(g.replica.IsCurrent) || !g.hasFastQuorum() && configuration.HasQuorum(isFastAndReachable)
}

// hasQuorumWithSpace reports whether a majority of the group is reachable and has more space than level.
func (g *group) hasQuorumWithSpace(level storage.SpaceLevel) bool {
	return g.replica.GetConfiguration().HasQuorum(func(replicaID uint64) bool {
		follower := g.replica.GetFollower(replicaID)
		return (follower == nil || follower.IsReachable()) && g.node.getPeer(metadata.GetNodeID(replicaID)).GetSpaceLevel() < level
	})
}

// hasMemberWithLittleSpace reports whether the disk of any reachable member is nearly low, low or full.
func (g *group) hasMemberWithLittleSpace() bool {
	hasLittleSpace := func(p *peers.Peer) bool {
		return p.Status.SpaceNearlyLow || p.GetSpaceLevel() != storage.SpaceAvailable
	}
	for _, follower := range g.replica.GetFollowers() {
		if follower.IsReachable() && hasLittleSpace(g.node.getPeer(metadata.GetNodeID(follower.ID))) {
			return true
		}
	}
	return hasLittleSpace(g.node.self)
}

// findSpaceLevel returns the level at which the group refuses writes: that of the disks which a commit needs.
func (g *group) findSpaceLevel() storage.SpaceLevel {
	worst := g.node.self.GetSpaceLevel()
	for _, follower := range g.replica.GetFollowers() {
		if follower.IsReachable() {
			worst = max(worst, g.node.getPeer(metadata.GetNodeID(follower.ID)).GetSpaceLevel())
		}
	}
	for worst > storage.SpaceAvailable && g.hasQuorumWithSpace(worst) {
		worst--
	}
	return worst
}
