package node

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/knob"
	"github.com/hollowmere/fairlog/internal/metadata"
	"github.com/hollowmere/fairlog/internal/replica"
	"github.com/hollowmere/fairlog/internal/storage"
)

// fullDiskSnapshotPeriod is the time between snapshots for a full disk, which learns from them what it may free.
const fullDiskSnapshotPeriod = 3 * time.Second

// outgoingSnapshot is a leader's progress in preparing a snapshot.
type outgoingSnapshot struct {
	flushing              bool // The snapshot is captured, and waits for a checkpoint.
	capturedAt, offeredAt time.Duration
}

var isAbandoning = knob.GetInt("K_ABANDON", 1) == 1

// abandonLongReplays chooses a snapshot for each follower that lags by more than the group retains. Its entries would
// be mostly trimmed records, which the leader would have to keep and read, and the follower to write. See journal/catch-up.md.
func (g *group) abandonLongReplays() {
	// A quarter of a segment stands for a snapshot's fixed cost, which is a checkpoint on each side.
	snapshotBytes := g.state.CountRetainedBytes() + g.node.store.WAL.GetSegmentBytes()/4
	for _, follower := range g.replica.GetFollowers() {
		if isAbandoning && !g.needsCatchUpForQuorum() {
			g.replica.AbandonLongReplay(follower, int(snapshotBytes))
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
			isFull := n.getPeer(metadata.GetNodeID(follower.ID)).getSpaceLevel() == storage.SpaceFull
			if isFull && follower.IsReachable() && !follower.IsLive() && g.hasQuorumWithSpace(storage.SpaceFull) {
				g.replica.RequireSnapshot(follower)
			}
		}
	}
	if !g.replica.NeedsSnapshot() || g.shouldDeferSnapshot(now) {
		return
	}
	snapshot := g.replica.CaptureSnapshot(g.state.Encode())
	out.capturedAt = now
	snapshot.PinnedPosition, out.flushing = g.state.LimitToStaged(n.store.WAL.GetEndPosition()), true
	// Only checkpointed keys can be exported.
	n.store.RequestCheckpoint(func() {
		out.flushing, out.offeredAt = false, n.loop.Now()
		if n.groupsByID[g.id] == g {
			g.replica.OfferSnapshot(snapshot)
		}
	})
}

var offerSpacing = knob.GetMicroseconds("K_SPACING", 3000000)

// shouldDeferSnapshot reports whether each node that needs the snapshot is busy with a recent one of another group.
// A snapshot that waits there, or shares this disk, ages until the entries after it must be read from the disk too.
func (g *group) shouldDeferSnapshot(now time.Duration) bool {
	if g.id == metadata.GroupID || g.needsCatchUpForQuorum() {
		return false
	}
	return !slices.ContainsFunc(g.replica.GetFollowers(), func(follower *replica.Follower) bool {
		return follower.IsAwaitingSnapshot() && !g.node.getPeer(metadata.GetNodeID(follower.ID)).hasRecentSnapshot(now, g)
	})
}

// hasRecentSnapshot reports whether p has yet to install a snapshot that a group other than excluded has just captured.
func (p *peer) hasRecentSnapshot(now time.Duration, excluded *group) (isFound bool) {
	spacing := offerSpacing
	if p.lastSlowAt > 0 && now-p.lastSlowAt < offerSpacing {
		spacing = 10 * offerSpacing
	}
	p.node.forEachFollower(func(g *group, follower *replica.Follower, receiver *peer) {
		isRecent := g.outgoing.capturedAt > 0 && now-g.outgoing.capturedAt < spacing
		isFound = isFound || receiver == p && g != excluded && isRecent && follower.IsAwaitingSnapshot() && (g.outgoing.flushing || follower.HasSnapshot())
	})
	return isFound && p.getSpaceLevel() != storage.SpaceFull
}
