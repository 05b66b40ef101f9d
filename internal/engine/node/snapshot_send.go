package node

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/storage"
)

const (
	// fullDiskSnapshotPeriod is the time between snapshots for a full disk, which learns from them what it may free.
	fullDiskSnapshotPeriod = 3 * time.Second
	// snapshotWaitTimeout bounds how long a copy that cannot end defers the snapshots of other groups.
	snapshotWaitTimeout = 30 * time.Second
)

// outgoingSnapshot is a leader's progress in preparing a snapshot.
type outgoingSnapshot struct {
	flushing  bool // The snapshot is captured, and waits for a checkpoint.
	offeredAt time.Duration
}

// abandonLongReplays chooses a snapshot for each follower that lags by more than the group retains. Its entries are
// then partly trimmed records, which the leader would keep and read, and the follower write. See journal/catch-up.md.
func (g *group) abandonLongReplays() {
	if g.needsCatchUpForQuorum() { // A snapshot needs a checkpoint, and the leader's disk may be the stalled one.
		return
	}
	// A quarter of a segment stands for a snapshot's fixed cost, which is a checkpoint on each side.
	snapshotBytes := g.state.CountRetainedBytes() + g.node.store.WAL.GetSegmentBytes()/4
	for _, follower := range g.replica.GetFollowers() {
		if g.replica.AbandonLongReplay(follower, int(snapshotBytes)) {
			g.node.logger.Info("a follower lags by more than its group retains, and gets a snapshot", "group", g.id, "follower", metadata.GetNodeID(follower.ID))
		}
	}
}

// advanceSnapshot prepares a snapshot if a follower needs one.
func (g *group) advanceSnapshot(now time.Duration) {
	n, out := g.node, &g.outgoing
	if out.flushing || !g.replica.IsLeader() {
		return
	}
	if now-out.offeredAt > fullDiskSnapshotPeriod {
		for _, follower := range g.replica.GetFollowers() {
			isFull := n.getPeer(metadata.GetNodeID(follower.ID)).GetSpaceLevel() == storage.SpaceFull
			if isFull && follower.IsReachable() && !follower.IsLive() && g.hasQuorumWithSpace(storage.SpaceFull) {
				g.replica.RequireSnapshot(follower)
			}
		}
	}
	if !slices.ContainsFunc(g.replica.GetFollowers(), func(f *replica.Follower) bool { return f.NeedsSnapshot() && !g.shouldDeferSnapshot(now, f) }) {
		return
	}
	snapshot := g.replica.CaptureSnapshot(g.state.Encode())
	snapshot.PinnedPosition, out.flushing = g.state.LimitToStaged(n.store.WAL.GetEndPosition()), true
	// Only checkpointed keys can be exported.
	n.store.RequestCheckpoint(func() {
		out.flushing, out.offeredAt = false, n.loop.Now()
		if n.groupsByID[g.id] == g {
			g.replica.OfferSnapshot(snapshot)
		}
	})
}

// shouldDeferSnapshot reports whether the snapshot that replaces follower's replay should wait for its node to install
// another group's. With a short retention, one that waited there would be stale before its copy began.
func (g *group) shouldDeferSnapshot(now time.Duration, follower *replica.Follower) (isBusy bool) {
	receiver := g.node.getPeer(metadata.GetNodeID(follower.ID))
	if !follower.IsReplayAbandoned() || g.id == metadata.GroupID || g.needsCatchUpForQuorum() {
		return false
	}
	g.node.forEachFollower(func(other *group, f *replica.Follower, p *peers.Peer) {
		if out := &other.outgoing; p == receiver && f.IsAwaitingSnapshot() {
			isBusy = isBusy || out.flushing || !f.NeedsSnapshot() && now-out.offeredAt < snapshotWaitTimeout
		}
	})
	return isBusy
}
