package archiver

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// The bucket can lose a segment at any time after its upload. So the replicas drop whole segments, each directly after
// a confirmation.

// isArchiveShared reports whether each replica's node has reached the archive, so that it is not one node's directory.
func (g *Group) isArchiveShared() bool {
	state := g.service.config.Metadata
	return !slices.ContainsFunc(state.GetGroup(g.id).GetMemberReplicas(), func(replicaID uint64) bool {
		return !state.HasReachedArchive(metadata.GetNodeID(replicaID))
	})
}

// mayEvictTo reports whether the appends of t's log below end are older than Options.LocalAge, or space is low.
func (g *Group) mayEvictTo(t *tracker, end logstore.Boundary) bool {
	limit := logstore.BoundaryLimit{CommitTime: t.log.Timeline.FindCommitTime(g.term.GetElapsed() - int64(g.service.config.LocalAge))}
	return g.term.GetSpaceLevel() != storage.SpaceAvailable || limit.SelectsAllBelow(end)
}

// isEvictionDue reports whether the first segment with appends that the replicas store may be old enough.
func (g *Group) isEvictionDue(t *tracker) bool {
	localStart := t.log.GetLocalStart()
	return localStart.Offset < t.log.GetArchive().Chained.End.Offset && g.mayEvictTo(t, groupstate.SelectLater(localStart, t.chain.firstLocalEnd)) &&
		!g.awaitsVerification(t) && g.isArchiveShared()
}

// evictSegments confirms the rest of links, which are from archive.Confirmation, and drops a confirmed prefix of them.
// It passes done whether it has dropped any.
func (g *Group) evictSegments(t *tracker, chain archive.LogChain, links []*archivepb.Link, done func(hasEvicted bool)) {
	s, nonce := g.service, g.service.verifiedNonce
	if len(links) > 0 {
		t.chain.firstLocalEnd = archive.DecodeBoundary(links[0].End)
	}
	if len(links) == 0 || !g.isEvictionDue(t) {
		done(false)
		return
	}
	count := slices.IndexFunc(links, func(link *archivepb.Link) bool { return !g.mayEvictTo(t, archive.DecodeBoundary(link.End)) })
	if count < 0 {
		count = len(links)
	}
	pendingCount := count
	finishConfirmation := func() {
		if pendingCount--; pendingCount > 0 {
			return
		}
		if !g.isArchivable(t) || nonce != s.config.Metadata.GetArchiveLocation().GetNonce() {
			done(false)
			return
		}
		t.chain.firstLocalEnd = archive.DecodeBoundary(links[min(count, len(links)-1)].End)
		commands := groupstate.Batch{}.Evict(t.logID, archive.DecodeBoundary(links[count-1].End))
		g.term.AddCommands(commands, func(failure *fairlogv1.Failure) { s.config.Loop.Post(func() { done(failure == nil) }) })
	}
	for index := 1; index < count; index++ {
		s.runJob(func() error { return chain.ConfirmSegment(links[index]) }, func(err error) {
			if err != nil { // The next check starts at this segment.
				count = min(count, index)
			}
			finishConfirmation()
		})
	}
	finishConfirmation()
}
