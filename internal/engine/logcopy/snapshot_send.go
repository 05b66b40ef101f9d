package logcopy

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// fullDiskSnapshotPeriod is the time between snapshots for a full disk, which learns from them what it may free.
	fullDiskSnapshotPeriod = 3 * time.Second
	// snapshotWaitTimeout bounds how long a copy that cannot end defers the snapshots of other groups.
	snapshotWaitTimeout = 30 * time.Second
)

// outgoingSnapshot is a leader's progress in preparing a snapshot.
type outgoingSnapshot struct {
	isFlushing bool // The snapshot is captured, and waits for a checkpoint.
	offeredAt  time.Duration
}

// AbandonLongReplays chooses a snapshot for each follower whose lag is growing, if its entries are partly trimmed
// records, or would each take a disk read. A snapshot copies only what is retained, and reads it in log order.
func (g *Group) AbandonLongReplays() {
	if g.member.NeedsCatchUpForQuorum() { // A snapshot needs a checkpoint, and the leader's disk may be the stalled one.
		return
	}
	leader, retainedBytes := g.member.GetReplica(), g.member.GetState().CountRetainedBytes()
	for _, follower := range leader.GetFollowers() {
		// A quarter of a segment stands for a snapshot's fixed cost, which is a checkpoint on each side.
		maxLagBytes := g.Store.WAL.GetSegmentBytes() / 4
		if _, isCached := g.Store.WAL.GetCached(wal.Location{Position: leader.GetPinnedPosition(follower, 0)}); isCached {
			maxLagBytes += retainedBytes
		}
		if leader.AbandonLongReplay(follower, int(maxLagBytes)) {
			g.Logger.Info("a follower's lag is growing, so it gets a snapshot", "group", g.id, "follower", metadata.GetNodeID(follower.ID))
		}
	}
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
		}
	}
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
	snapshot := leader.CaptureSnapshot(state.Encode())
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
	if !follower.IsReplayAbandoned() || g.id == metadata.GroupID || g.member.NeedsCatchUpForQuorum() {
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
