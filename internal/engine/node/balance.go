package node

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/placement"
	"github.com/hollowmere/fairlog/internal/storage"
)

const (
	// slowHandoffTime is how long a disk is slow before its leaders hand off. They commit through
	// their two followers meanwhile, so a short stall is not worth a transfer.
	slowHandoffTime = 500 * time.Millisecond
	// A node is given leaderships for balance once it has been fit for returnTime and ready for readyTime.
	returnTime = 8 * time.Second
	readyTime  = 2 * time.Second
	// settleTime is the wait after a change of leaderships or a failed transfer, in which loads are measured anew.
	settleTime = 1500 * time.Millisecond
)

// balancer decides when this node gives leaderships away: at once when it is unfit, within seconds
// when it commits much slower than its peers, and slowly for balance.
type balancer struct {
	fitAt     time.Duration // When the node was last fit to lead.
	stableAt  time.Duration // From when it may be given leaderships for balance.
	changedAt time.Duration
	failedAt  time.Duration
	// hasNewStablePeer makes all the peers of a node plan in their next tick. The first transfer that it receives ends its stability.
	hasNewStablePeer bool

	delays           delayMeter
	slowness         placement.SlownessDetector
	plannedTransfers []placement.Transfer

	shutdownDeadline time.Duration
	shutdownDone     []func()
}

func (n *Node) isUnfitToLead() bool {
	return n.self.Status.Stopping || n.store.WAL.GetSlowDuration() > slowHandoffTime || n.isDiskFallingBehind() ||
		n.self.GetSpaceLevel() == storage.SpaceFull
}

func (n *Node) listLeaderships() []*leadership {
	var leaderships []*leadership
	for _, g := range n.groups {
		if g.leadership != nil {
			leaderships = append(leaderships, g.leadership)
		}
	}
	return leaderships
}

func (n *Node) tickBalance(now time.Duration) {
	b, status := &n.balance, n.self.Status
	leaderships := n.listLeaderships()
	status.Load, status.LeaderCount = 0, uint32(len(leaderships))
	for _, l := range leaderships {
		status.Load += uint64(l.GetPointRate(now))
	}
	isUnfit := n.isUnfitToLead()
	if isUnfit {
		b.stableAt = now + returnTime
	} else {
		b.fitAt = now
	}
	if n.isTickDue(ticksPerSecond/2, 0) && !n.isReady() || n.tickCount == 1 {
		b.stableAt = max(b.stableAt, now+readyTime)
	}
	isSlow := n.tickDelays(now)
	status.Stable = now > b.stableAt && now-b.changedAt > settleTime && !b.slowness.IsExcluded(now) &&
		!n.store.Keys.IsWarmingUp()
	hasFailed := b.failedAt > 0 && now-b.failedAt <= settleTime
	switch {
	case isUnfit || hasFailed:
		b.plannedTransfers = nil
	case len(b.plannedTransfers) > 0:
	case isSlow:
		b.plannedTransfers = placement.PlanEvacuation(n.describeGroups(now, leaderships, func(_ *leadership, p *peers.Peer) bool {
			return getCommitDelay(p) > 0 && placement.IsMuchSlower(getCommitDelay(n.self), getCommitDelay(p))
		}))
	case (b.hasNewStablePeer || n.isTickDue(ticksPerSecond, n.id)) && now-b.changedAt > settleTime:
		b.plannedTransfers = placement.PlanLeaderTransfers(describeLoad(n.self), n.describeGroups(now, leaderships, func(l *leadership, p *peers.Peer) bool {
			return p.Status.Stable && now-l.startedAt > returnTime && !b.delays.isAcknowledgingLate(now, p)
		}))
	}
	b.hasNewStablePeer = false
	n.startPlannedTransfer(now)
	if !hasFailed {
		for _, l := range leaderships {
			isLeaving := !slices.Contains(n.metadata.GetGroup(l.group.id).GetDesiredReplicas(), l.group.replica.GetID())
			// A node with a slow disk cannot be in the successor's quorum, so the other follower must be fit too.
			isUseful := !status.Slow || status.Stopping || l.group.replica.GetConfiguration().HasQuorum(func(replicaID uint64) bool {
				p := n.getPeer(metadata.GetNodeID(replicaID))
				follower := l.group.replica.GetFollower(replicaID)
				// A stalled disk cannot supply a snapshot or old entries, so a follower that needs them is better off with another leader.
				return !p.Status.Slow && p.GetSpaceLevel() != storage.SpaceFull && follower != nil &&
					(l.group.replica.IsCurrent(replicaID) || follower.IsReachable() && (follower.IsAwaitingSnapshot() || follower.IsFedFromDisk()))
			})
			if (isUnfit || isLeaving) && isUseful && l.transferToBest(nil) && !status.Stopping {
				n.logger.Info("handing off leadership", "group", l.group.id, "slow_disk", status.Slow, "leaving", isLeaving)
				if status.Slow {
					b.slowness.Exclude(now)
				}
				break // One at a time, so that the elections do not queue behind each other.
			}
		}
	}
	n.finishShutdown(now, leaderships)
}

func describeLoad(p *peers.Peer) placement.NodeLoad {
	return placement.NodeLoad{NodeID: p.ID, Load: p.Status.Load, LeaderCount: int(p.Status.LeaderCount)}
}

// describeGroups returns the load of each leadership, with the successors that satisfy isCandidate.
func (n *Node) describeGroups(now time.Duration, leaderships []*leadership, isCandidate func(*leadership, *peers.Peer) bool) (groups []placement.GroupLoad) {
	for _, l := range leaderships {
		group := placement.GroupLoad{GroupID: l.group.id, Load: uint64(l.GetPointRate(now))}
		for _, follower := range l.listSuccessors() {
			if p := n.getPeer(metadata.GetNodeID(follower.ID)); isCandidate(l, p) {
				group.Candidates = append(group.Candidates, describeLoad(p))
			}
		}
		groups = append(groups, group)
	}
	return groups
}

// startPlannedTransfer starts one transfer in each tick, so that the elections do not queue behind each other.
func (n *Node) startPlannedTransfer(now time.Duration) {
	b := &n.balance
	if len(b.plannedTransfers) == 0 {
		return
	}
	next := b.plannedTransfers[0]
	b.plannedTransfers = b.plannedTransfers[1:]
	if g := n.groupsByID[next.GroupID]; g != nil && g.leadership != nil && g.leadership.transferToNode(next.NodeID, nil) {
		n.logger.Info("handing off leadership for balance", "group", next.GroupID, "to", next.NodeID,
			"slow_commits", b.slowness.IsExcluded(now), "commit_delay", getCommitDelay(n.self))
	}
}
