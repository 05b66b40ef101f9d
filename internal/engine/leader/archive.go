package leader

import (
	"errors"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Archive reads the appends that the replicas have dropped. Each method calls done in a later event.
type Archive interface {
	// ReadAppends returns at least the append that contains offset.
	ReadAppends(log *groupstate.Log, offset uint64, maxBytes int, done func(appends []record.Append, err error))
	// FindBoundary also returns the end of the block that it had to download.
	FindBoundary(log *groupstate.Log, limit logstore.BoundaryLimit, done func(found logstore.Boundary, next archive.NextBoundaries, err error))
}

// GetElapsed returns the group's elapsed clock.
func (leadership *Leadership) GetElapsed() int64 { return leadership.getElapsed() }

// IsArchivable reports whether a log is the one that serves its tenant, and nothing that ends it has been proposed.
func (leadership *Leadership) IsArchivable(logID uint64) bool {
	record := leadership.set.metadata.GetTenantByLog(logID)
	if metadata.GetServingLogID(record) != logID || leadership.state.Logs[logID] == nil {
		return false
	}
	if metadata.IsRestoring(record) { // Once it is active, its next epoch is about to start.
		return leadership.getTenant(record, logID).phase == groupstate.Importing
	}
	return leadership.getTenant(record, logID).isServing()
}

// endsInArchive reports whether the first retained append that limit does not select may be only in the archive.
func endsInArchive(log *groupstate.Log, limit logstore.BoundaryLimit) bool {
	localStart := log.GetLocalStart()
	return log.Start.Offset < localStart.Offset && !limit.SelectsAllBelow(localStart)
}

func (t *tenant) checkArchiveResult(err error) *fairlogv1.Failure {
	if err == nil || t.closed != nil || errors.Is(err, logstore.ErrBusy) {
		return t.checkStorageResult(err)
	}
	if gap, isGap := errors.AsType[*archive.GapError](err); isGap {
		failure := fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "the archive has lost the records at offsets %d to %d",
			gap.StartOffset, gap.EndOffset-1)
		failure.FirstOffset, failure.EndOffset = gap.StartOffset, gap.EndOffset
		return failure
	}
	// The cause names the bucket, so only the node's log and the status have it.
	// UNAVAILABLE would make clients look for another leader, which delays the appends of the whole group.
	return fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "node %d could not read the archive",
		t.set.nodeID).WithRetryAfter(time.Second)
}

// findBoundary is logstore.Store.FindBoundary for the whole log. A search of the archive also sets next.
func (t *tenant) findBoundary(
	limit logstore.BoundaryLimit, done func(found logstore.Boundary, next archive.NextBoundaries, failure *fairlogv1.Failure),
) {
	if endsInArchive(t.getApplied(), limit) {
		t.set.archive.FindBoundary(t.getApplied(), limit, func(found logstore.Boundary, next archive.NextBoundaries, err error) {
			done(groupstate.SelectLater(t.getApplied().Start, found), next, t.checkArchiveResult(err))
		})
		return
	}
	t.set.logs.FindBoundary(t.logID, limit, func(found logstore.Boundary, err error) {
		if endsInArchive(t.getApplied(), limit) { // An eviction has raised the result.
			t.findBoundary(limit, done)
			return
		}
		done(groupstate.SelectLater(t.getApplied().GetLocalStart(), found), archive.NextBoundaries{}, t.checkStorageResult(err))
	})
}

// readSince reads from the first append that was committed at request.SinceTime or later.
func (t *tenant) readSince(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	searched := *t.getApplied()
	t.findBoundary(logstore.BoundaryLimit{CommitTime: searched.Timeline.Cuts.FindCommitTime(request.SinceTime)},
		func(found logstore.Boundary, _ archive.NextBoundaries, failure *fairlogv1.Failure) {
			if failure != nil {
				done(nodeapi.ReadResult{}, failure)
				return
			}
			switch request.Offset = min(found.Offset, searched.EndOffset); {
			case request.Offset < searched.EndOffset:
				t.readApplied(request, done)
			case t.getApplied().Start.Offset > searched.Start.Offset: // A trim may have raised the result.
				t.readSince(request, done)
			default:
				t.readLog(&searched, request, done) // An append that was applied during the search can precede SinceTime.
			}
		})
}

func (t *tenant) readArchived(
	request nodeapi.ReadRequest, result nodeapi.ReadResult, done func(nodeapi.ReadResult, *fairlogv1.Failure),
) {
	t.set.archive.ReadAppends(t.getApplied(), request.Offset, request.MaxBytes,
		func(appends []record.Append, err error) {
			result.Appends = appends
			done(result, t.checkArchiveResult(err))
		})
}
