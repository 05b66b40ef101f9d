package shard

import (
	"cmp"
	"math"
	"slices"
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
	// For the catch-ups that no commit waits for, one batch of events copies batchCatchUpBytes more than it has added to
	// the WAL. They then gain on the log however long the batches are.
	batchCatchUpBytes = 1 << 20
	// starvedCatchUpTime spans the pauses between the reads of a catch-up.
	starvedCatchUpTime = time.Second
	// The WAL that is kept for lagging followers takes at most 1/pinnedSpaceDivisor of the free space. One that lags more
	// gets a snapshot.
	pinnedSpaceDivisor = 4
)

func (s *Shard) getMaxUnsyncedBytes() uint64 { return s.host.GetReceiveWindowBytes() * 3 / 2 }

// IsWriteBacklogged reports whether the shard takes no more entries, as a leader or a follower.
func (s *Shard) IsWriteBacklogged() bool {
	return s.wal.GetUnsyncedBytes() > s.getMaxUnsyncedBytes() || s.disk.IsCheckpointBehind()
}

// IsDiskFallingBehind reports whether the disk has a third of the backlog that would stop this node's leaders. They then
// hold bulk work at its floor, and all hand off at once if the node is slow. The WAL does not count such a disk's large flushes as slow.
func (s *Shard) IsDiskFallingBehind() bool {
	return s.wal.GetUnsyncedBytes() > s.getMaxUnsyncedBytes()/3
}

// forEachFollower calls visit for each follower of each group that the shard leads.
func (s *Shard) forEachFollower(visit func(g *Group, follower *replica.Follower, p *peers.Peer)) {
	for _, g := range s.groups {
		for _, follower := range g.Replica.GetFollowers() {
			visit(g, follower, s.peers.GetPeer(metadata.GetNodeID(follower.ID)))
		}
	}
}

// getFreeWindowBytes returns what p's disk accepts from the shard beyond what is in flight.
func getFreeWindowBytes(p *peers.Peer) int {
	return p.DivideBudget(int(max(p.Status.SendWindowBytes, minCatchUpBytes))) - p.InFlightBytes
}

// getCatchUpWindowBytes returns the shard's catch-up payload that may be in flight to a healthy disk. What the network
// holds is in no disk queue, and twice that lets the rate grow.
func (s *Shard) getCatchUpWindowBytes(p *peers.Peer) int {
	networkBytes := 0
	if m := s.catchUpMeters[p.ID]; m != nil {
		networkBytes = int(m.sentRate.Get(s.loop.Now()) * p.Link.GetRoundTrip().Seconds())
	}
	return max(p.DivideBudget(minCatchUpBytes), 2*p.Window.GetSize()) + p.DivideBudget(2*networkBytes)
}

// sendEntries sends each follower what its disk's send window allows, and one that no commit waits for also only
// what its link window allows. What does not fit stays an index range,
// and is read from the WAL later, so memory does not depend on the lag.
func (s *Shard) sendEntries() {
	s.peers.SendUrgentPages(s.isSnapshotUrgent)
	// Pages and spare entries share a link equally, and each gets what the other leaves.
	s.peers.SendPages(0.5)
	defer s.peers.SendPages(1)
	for _, p := range s.peers.ListPeers() {
		p.InFlightBytes, p.CatchUpBytes = 0, 0
	}
	s.forEachFollower(func(g *Group, follower *replica.Follower, p *peers.Peer) {
		inFlightBytes := g.Replica.CountInFlightBytes(follower)
		p.InFlightBytes += inFlightBytes + g.Replica.CountOutOfOrderBytes(follower)
		if !follower.IsLive() {
			p.CatchUpBytes += inFlightBytes
		}
	})
	s.sendOutOfOrder()
	var replays map[*peers.Peer][]replay
	endPosition := s.wal.GetEndPosition()
	batchBudgetBytes := batchCatchUpBytes + int(endPosition-cmp.Or(s.lastBatchPosition, endPosition))
	s.lastBatchPosition = endPosition
	s.forEachFollower(func(g *Group, follower *replica.Follower, p *peers.Peer) {
		budgetBytes := getFreeWindowBytes(p)
		isCatchUp := !follower.IsLive()
		isUrgent := isCatchUp && g.NeedsCatchUpForQuorum()
		if isCatchUp && (!p.Status.Slow || follower.IsReceivingOutOfOrder()) && !isUrgent {
			budgetBytes = min(budgetBytes, s.getCatchUpWindowBytes(p)-p.CatchUpBytes)
		}
		if isCatchUp && !isUrgent {
			budgetBytes = min(budgetBytes, batchBudgetBytes)
		}
		// One slow flush must not make a follower fall behind, because the other follower may fail next.
		isPersistentlySlow := p.Status.Slow && s.host.IsSlow(p.ID)
		isSpare := isCatchUp && !isUrgent || isPersistentlySlow && g.hasFastQuorum() ||
			s.peers.IsCongested(p) && g.hasQuorumWithoutQueues()
		if isSpare {
			budgetBytes = min(budgetBytes, p.Link.GetFreeBytes())
		}
		isSuspended := p.GetSpaceLevel() == storage.SpaceFull && g.hasQuorumWithSpace(storage.SpaceFull)
		if isSuspended {
			budgetBytes = 0
		}
		readsAlone := g.ID == metadata.GroupID // It does not wait for the replays of other groups.
		sentBytes := g.Replica.SendEntries(follower, budgetBytes, readsAlone)
		if !follower.IsLive() && follower.IsReachable() && !readsAlone && !isSuspended {
			if replays == nil {
				replays = map[*peers.Peer][]replay{}
			}
			replays[p] = append(replays[p], g.describeReplay(follower, s.wal.GetCacheStart()))
		}
		p.InFlightBytes += sentBytes
		if isCatchUp {
			p.CatchUpBytes += sentBytes
			batchBudgetBytes -= sentBytes
			s.getCatchUpCounts(p.ID).sentBytes += sentBytes
		}
		if isSpare {
			p.Link.AddSentBytes(sentBytes)
		} else {
			p.Link.AddQuorumBytes(sentBytes)
		}
	})
	s.advanceReplays(replays)
}

func (s *Shard) isSnapshotUrgent(groupID uint32) bool {
	g := s.groupsByID[groupID]
	return g != nil && g.needsSnapshotToCommit()
}

// DetectStarvedCatchUp reports whether, within starvedCatchUpTime, a catch-up of a healthy follower has waited for this
// node's congested disk.
func (s *Shard) DetectStarvedCatchUp(now time.Duration) bool {
	if budget := s.disk.GetIOScheduler(); budget.IsCongested() && budget.HasJobs(ioscheduler.CatchUp) {
		s.forEachFollower(func(_ *Group, follower *replica.Follower, p *peers.Peer) {
			isReading := follower.IsFedFromDisk() || follower.IsAwaitingSnapshot()
			if isReading && follower.IsReachable() && !p.Status.Slow && p.GetSpaceLevel() != storage.SpaceFull {
				s.catchUpStarvedUntil = now + starvedCatchUpTime
			}
		})
	}
	return now < s.catchUpStarvedUntil
}

// HasBacklog reports whether the work that frees disk space has fallen behind: the archive, or the compaction of the
// WAL. The latter does not count on a slow disk, which must not limit the groups that commit without it.
func (s *Shard) HasBacklog() bool {
	return s.Archiver.HasBacklog() || !s.self.Status.Slow && s.Indexes.Logs.HasBacklog()
}

// hasCurrentQuorum reports whether the group commits without its lagging followers.
func (g *Group) hasCurrentQuorum() bool {
	return g.Replica.GetConfiguration().HasQuorum(g.Replica.IsCurrent)
}

// hasFastQuorum reports whether the group commits without its slow disks.
func (g *Group) hasFastQuorum() bool {
	return g.Replica.GetConfiguration().HasQuorum(func(replicaID uint64) bool {
		return g.Replica.IsCurrent(replicaID) && !g.Shard.peers.GetPeer(metadata.GetNodeID(replicaID)).Status.Slow
	})
}

// hasQuorumWithoutQueues reports whether the group commits without its slow disks and the links that have a queue.
func (g *Group) hasQuorumWithoutQueues() bool {
	return g.Replica.GetConfiguration().HasQuorum(func(replicaID uint64) bool {
		p := g.Shard.peers.GetPeer(metadata.GetNodeID(replicaID))
		return g.Replica.IsCurrent(replicaID) && !p.Status.Slow && !g.Shard.peers.HasQueue(p)
	})
}

// NeedsCatchUpForQuorum reports whether the group cannot commit, or only through a slow disk, until a lagging follower
// has caught up.
func (g *Group) NeedsCatchUpForQuorum() bool {
	configuration := g.Replica.GetConfiguration()
	isFastAndReachable := func(replicaID uint64) bool {
		follower, p := g.Replica.GetFollower(replicaID), g.Shard.peers.GetPeer(metadata.GetNodeID(replicaID))
		return (follower == nil || follower.IsReachable()) && !p.Status.Slow && p.GetSpaceLevel() != storage.SpaceFull
	}
	return !g.hasCurrentQuorum() || !g.hasFastQuorum() && configuration.HasQuorum(isFastAndReachable)
}

// hasQuorumWithSpace reports whether a majority of the group is reachable and has more space than level.
func (g *Group) hasQuorumWithSpace(level storage.SpaceLevel) bool {
	return g.Replica.GetConfiguration().HasQuorum(func(replicaID uint64) bool {
		follower := g.Replica.GetFollower(replicaID)
		return (follower == nil || follower.IsReachable()) && g.Shard.peers.GetPeer(metadata.GetNodeID(replicaID)).GetSpaceLevel() < level
	})
}

// hasMemberWithLittleSpace reports whether the disk of any reachable member is nearly low, low or full.
func (g *Group) hasMemberWithLittleSpace() bool {
	hasLittleSpace := func(p *peers.Peer) bool {
		return p.Status.SpaceNearlyLow || p.GetSpaceLevel() != storage.SpaceAvailable
	}
	for _, follower := range g.Replica.GetFollowers() {
		if follower.IsReachable() && hasLittleSpace(g.Shard.peers.GetPeer(metadata.GetNodeID(follower.ID))) {
			return true
		}
	}
	return hasLittleSpace(g.Shard.self)
}

// findSpaceLevel returns the level at which the group refuses writes: that of the disks which a commit needs.
func (g *Group) findSpaceLevel() storage.SpaceLevel {
	worst := g.Shard.self.GetSpaceLevel()
	for _, follower := range g.Replica.GetFollowers() {
		if follower.IsReachable() {
			worst = max(worst, g.Shard.peers.GetPeer(metadata.GetNodeID(follower.ID)).GetSpaceLevel())
		}
	}
	for worst > storage.SpaceAvailable && g.hasQuorumWithSpace(worst) {
		worst--
	}
	return worst
}

// hasAbsentMember is like replica.Follower.IsAbsent for any member, on a replica that need not lead.
func (g *Group) hasAbsentMember(now time.Duration) bool {
	return slices.ContainsFunc(g.Replica.GetConfiguration().ListMembers(), func(replicaID uint64) bool {
		return !g.Shard.peers.GetPeer(metadata.GetNodeID(replicaID)).IsHeard(now, replica.AbsenceTicks*TickPeriod)
	})
}

func (s *Shard) getMinPinnedPosition() uint64 {
	maxPinnedBytes := s.disk.GetSpace().FreeBytes / pinnedSpaceDivisor
	return max(s.wal.GetEndPosition(), maxPinnedBytes) - maxPinnedBytes
}

// FindPinnedPositions returns from where the followers need the WAL on disk, and from where in memory.
// A live follower with a slow disk has its unacknowledged entries in its own memory. An erasure does not wait for an
// absent member.
func (s *Shard) FindPinnedPositions() (diskPosition, cachePosition uint64) {
	diskPosition, cachePosition = math.MaxUint64, math.MaxUint64
	now, minPosition := s.loop.Now(), s.getMinPinnedPosition()
	isErasing := s.disk.IsErasing()
	for _, g := range s.groups {
		if !isErasing || !g.hasAbsentMember(now) {
			diskPosition = min(diskPosition, g.Replica.GetSuccessorPosition(minPosition))
		}
	}
	s.forEachFollower(func(g *Group, follower *replica.Follower, p *peers.Peer) {
		if isErasing && follower.IsAbsent() {
			return
		}
		position := g.Replica.GetPinnedPosition(follower, minPosition)
		diskPosition, cachePosition = min(diskPosition, position), min(cachePosition, g.Replica.GetOutOfOrderPosition(follower))
		if isBuffering := follower.IsLive() && p.Status.Slow && p.IsHeard(now, MaxStatusAge); !isBuffering {
			cachePosition = min(cachePosition, position)
		}
	})
	return diskPosition, cachePosition
}
