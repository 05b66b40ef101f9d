package node

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/metadata"
	"github.com/hollowmere/fairlog/internal/storage"
)

const (
	// uploadDrainTime is how long a snapshot waits for the group's uploads before it aborts them.
	uploadDrainTime = 2 * time.Second
	// fullDiskSnapshotPeriod is the time between snapshots for a full disk, which learns from them what it may free.
	fullDiskSnapshotPeriod = 3 * time.Second
)

// outgoingSnapshot is a leader's progress in preparing a snapshot.
type outgoingSnapshot struct {
	waitingSince time.Duration // Since when new uploads are held, so that no chunk is staged; 0 if they are not.
	flushing     bool          // The snapshot is captured, and waits for a checkpoint.
	offeredAt    time.Duration
}

// advanceSnapshot prepares a snapshot if a follower needs one.
func (g *group) advanceSnapshot(now time.Duration) {
	n, out := g.node, &g.outgoing
	if out.flushing || !g.replica.IsLeader() {
		out.waitingSince = 0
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
	if !g.replica.NeedsSnapshot() {
		out.waitingSince = 0
		return
	}
	if g.state.HasStagedChunks() {
		if out.waitingSince == 0 {
			out.waitingSince = max(now, 1)
		}
		if l := g.leadership; l != nil && now-out.waitingSince > uploadDrainTime {
			for _, op := range l.listUploads() {
				op.refuse(fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "group %d aborted the upload to take a snapshot", g.id).WithRetryAfter(tickPeriod))
			}
		}
		return
	}
	snapshot := g.replica.CaptureSnapshot(g.state.Encode())
	out.waitingSince, out.flushing = 0, true
	// Only checkpointed keys can be exported.
	n.store.RequestCheckpoint(func() {
		out.flushing, out.offeredAt = false, n.loop.Now()
		if n.groupsByID[g.id] == g {
			g.replica.OfferSnapshot(snapshot)
		}
	})
}
