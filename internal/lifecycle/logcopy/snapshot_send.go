package logcopy

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// fullDiskSnapshotPeriod is the time between snapshots for a full disk, which learns from them what it may free.
	fullDiskSnapshotPeriod = 3 * time.Second
	// snapshotWaitTimeout bounds how long a copy that cannot end defers the snapshots of other groups.
	snapshotWaitTimeout = 30 * time.Second
	// snapshotReadCount small disk reads cost as much as a snapshot's checkpoints and keys. It also reads each log.
	snapshotReadCount = 4096
	// maxOfferedStateBytes is the largest state in an offer, which is repeated every second and is not paced.
	maxOfferedStateBytes = 1 << 10
)

// outgoingSnapshot is a leader's progress in preparing a snapshot.
type outgoingSnapshot struct {
	isFlushing bool // The snapshot is captured, and waits for a checkpoint.
	offeredAt  time.Duration
	// abandonedReadCounts has, by replica ID, the last scattered replay of each follower that has not caught up since.
	abandonedReadCounts map[uint64]int
	// suspendedIDs lists the followers that RefreshFullFollowers has given a snapshot instead of entries.
	suspendedIDs []uint64
	keyPositions keyPositions
}

// AbandonLongReplays chooses a snapshot for each follower that lags by more than the group retains. Its entries are
// then partly trimmed records, which the leader would keep and read, and the follower write. See journal/catch-up.md.
func (g *Group) AbandonLongReplays() {
	leader := g.member.GetReplica()
	for _, follower := range leader.GetFollowers() {
		if !follower.IsLive() && g.prefersReplay() {
			continue
		}
		maxBytes := math.MaxInt
		if !follower.IsLive() && g.hasDiskForSnapshot(follower) {
			// A quarter of a segment stands for a snapshot's fixed cost, which is a checkpoint on each side.
			maxBytes = int(g.member.GetState().CountRetainedBytes() + g.Store.WAL.GetSegmentBytes()/4)
		}
		if leader.AbandonLongReplay(follower, maxBytes) {
			g.Logger.Info("a follower lags by more than its group retains, so it gets a snapshot", "group", g.id, "follower", metadata.GetNodeID(follower.ID))
		}
	}
}

// hasDiskForSnapshot reports whether this disk can afford a snapshot instead of follower's replay. If it limits the
// catch-up, a group gets one snapshot, and only if no replay has to follow that.
func (g *Group) hasDiskForSnapshot(follower *replica.Follower) bool {
	return !g.Host.DescribeCatchUp(metadata.GetNodeID(follower.ID)).IsLimitedByDisk || follower.IsReceivingOutOfOrder() && !follower.HasUsedSnapshot()
}

// prefersReplay reports whether a snapshot could take far longer than the retained bytes suggest. It needs a checkpoint,
// and the leader's disk may be the slow one. The first one also copies all keys of an importing log, whatever the follower has.
func (g *Group) prefersReplay() bool {
	for _, log := range g.member.GetState().Logs {
		if log.Phase == groupstate.Importing {
			return true
		}
	}
	return g.member.NeedsCatchUpForQuorum()
}

// AbandonScatteredReplays chooses a snapshot for each follower whose entries would take many small disk reads. A
// snapshot reads the same records in log order. It is repeated only while each halves the lag, so that a replay ends it.
func (g *Group) AbandonScatteredReplays() {
	leader, abandonedCounts := g.member.GetReplica(), g.outgoing.abandonedReadCounts
	maps.DeleteFunc(abandonedCounts, func(replicaID uint64, _ int) bool {
		follower := leader.GetFollower(replicaID)
		return follower == nil || follower.IsLive() || !follower.IsReachable()
	})
	for _, follower := range leader.GetFollowers() {
		readCount := g.estimateScatteredReads(follower)
		previousCount, isRepeat := abandonedCounts[follower.ID]
		if readCount <= snapshotReadCount+len(g.member.GetState().Logs) || isRepeat && readCount > previousCount/2 || g.prefersReplay() {
			continue
		}
		if g.Store.Logs.HasUnsortedAppendsAt(leader.GetPinnedPosition(follower, 0)) || g.hasUnsortedAppendsOnDisk() {
			continue
		}
		abandonedCounts[follower.ID] = readCount
		leader.RequireSnapshot(follower)
		g.Logger.Info("a follower's entries are scattered on disk, so it gets a snapshot", "group", g.id, "follower", metadata.GetNodeID(follower.ID))
	}
}

// hasUnsortedAppendsOnDisk reports whether the last WAL segment that has left the cache has retained appends. A snapshot
// reads those one at a time, whereas the replays of all groups share their reads.
func (g *Group) hasUnsortedAppendsOnDisk() bool {
	cacheStart, segmentBytes := g.Store.WAL.GetCacheStart(), g.Store.WAL.GetSegmentBytes()
	return cacheStart >= segmentBytes && g.Store.Logs.HasUnsortedAppendsAt(cacheStart-segmentBytes)
}

// estimateScatteredReads returns the group's part of the small disk reads that the replay for follower takes. Entries
// that are close share a read, and so do those of the groups that replay for the same node, which are proposed together.
func (g *Group) estimateScatteredReads(follower *replica.Follower) int {
	leader, cacheStart := g.member.GetReplica(), g.Store.WAL.GetCacheStart()
	entryCount, sizeBytes := leader.DescribeReplay(follower, cacheStart)
	if sizeBytes >= entryCount*ioscheduler.OperationCostBytes {
		return 0
	}
	groupCount := max(g.Host.DescribeCatchUp(metadata.GetNodeID(follower.ID)).ReplayCount, 1)
	spanBytes := cacheStart - min(leader.GetLoadPosition(follower, cacheStart), cacheStart)
	return min(entryCount, int(spanBytes/wal.MaxGapBytes)) / groupCount
}

// RefreshFullFollowers gives a snapshot to each lagging follower with a full disk, unless the last one is recent.
// The caller checks that the group has a quorum without them.
func (g *Group) RefreshFullFollowers(now time.Duration) {
	if g.outgoing.isFlushing || now-g.outgoing.offeredAt <= fullDiskSnapshotPeriod {
		return
	}
	leader := g.member.GetReplica()
	for _, follower := range leader.GetFollowers() {
		if follower.IsReachable() && !follower.IsLive() && g.Host.GetNodeSpaceLevel(metadata.GetNodeID(follower.ID)) == storage.SpaceFull {
			leader.RequireSnapshot(follower)
			if !slices.Contains(g.outgoing.suspendedIDs, follower.ID) {
				g.outgoing.suspendedIDs = append(g.outgoing.suspendedIDs, follower.ID)
			}
		}
	}
}

// ResumeFullFollowers undoes RefreshFullFollowers, because the group has no quorum without them. A replay of up to
// one segment fits into the WAL that a full disk has already allocated. A longer one stays a snapshot.
func (g *Group) ResumeFullFollowers() {
	leader := g.member.GetReplica()
	for _, follower := range leader.GetFollowers() {
		if slices.Contains(g.outgoing.suspendedIDs, follower.ID) &&
			uint64(leader.CountBytesAfter(follower.GetDurableIndex())) <= g.Store.WAL.GetSegmentBytes() {
			leader.ResumeReplay(follower)
		}
	}
	g.outgoing.suspendedIDs = nil
}

// PrepareSnapshot captures and offers a snapshot if a follower needs one.
func (g *Group) PrepareSnapshot(now time.Duration) {
	leader, out := g.member.GetReplica(), &g.outgoing
	isDue := func(follower *replica.Follower) bool {
		return follower.NeedsSnapshot() && !g.shouldDeferSnapshot(now, follower)
	}
	if out.isFlushing || !leader.IsLeader() || !slices.ContainsFunc(leader.GetFollowers(), isDue) {
		return
	}
	state := g.member.GetState()
	snapshot := leader.CaptureSnapshot(g.encodeSnapshotState())
	snapshot.OmitsState = len(snapshot.State) > maxOfferedStateBytes
	snapshot.PinnedPosition, out.isFlushing = state.LimitToStaged(g.Store.WAL.GetEndPosition()), true
	// Only checkpointed keys can be exported.
	g.Store.RequestCheckpoint(func() {
		out.isFlushing, out.offeredAt = false, g.Loop.Now()
		if slices.Contains(g.service.groups, g) {
			leader.OfferSnapshot(snapshot)
		}
	})
}

// shouldDeferSnapshot reports whether the snapshot that replaces follower's replay should wait for its node to install
// another group's. With a short retention, one that waited there would be stale before its copy began.
func (g *Group) shouldDeferSnapshot(now time.Duration, follower *replica.Follower) bool {
	if !follower.IsReplayAbandoned() || follower.IsReceivingOutOfOrder() || g.id == metadata.GroupID || g.member.NeedsCatchUpForQuorum() {
		return false
	}
	return slices.ContainsFunc(g.service.groups, func(other *Group) bool {
		receiver, out := other.findReceiver(metadata.GetNodeID(follower.ID)), other.outgoing
		return receiver != nil && (out.isFlushing || !receiver.NeedsSnapshot() && now-out.offeredAt < snapshotWaitTimeout)
	})
}

// findReceiver returns the follower on nodeID that awaits a snapshot, or nil.
func (g *Group) findReceiver(nodeID uint32) *replica.Follower {
	for _, follower := range g.member.GetReplica().GetFollowers() {
		if metadata.GetNodeID(follower.ID) == nodeID && follower.IsAwaitingSnapshot() {
			return follower
		}
	}
	return nil
}

func (g *Group) replaceOfferedSnapshot(nodeID uint32) {
	leader := g.member.GetReplica()
	for _, follower := range leader.GetFollowers() {
		if metadata.GetNodeID(follower.ID) == nodeID && follower.IsAwaitingSnapshot() {
			leader.RequireSnapshot(follower)
		}
	}
}
