package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// rewriteState lets flushes outlast ENOSPC, which a copy-on-write filesystem can return from any write
// or sync. A failed sync may have dropped every unsynced write, so all of them are repeated from
// memory, through new descriptors, before any running flush ends.
type rewriteState struct {
	frames   []frame // Given to a job, and not durable.
	isNeeded bool    // No other job starts meanwhile.
}

func (r *rewriteState) discardFrames(durablePosition uint64) {
	r.frames = slices.DeleteFunc(r.frames, func(f frame) bool { return f.end <= durablePosition })
}

// recordJobResult handles the error of a job that wrote or synced frames, and has been counted as ended.
func (w *sharedLog) recordJobResult(err error) {
	if vfs.IsNoSpace(err) {
		w.rewrite.isNeeded = true
	} else if err != nil {
		w.stopWithError(err)
	}
	if !w.rewrite.isNeeded || w.isStopped {
		return
	}
	if w.writeAheadCount > 0 || slices.ContainsFunc(w.flushes, func(f *flush) bool { return f.jobCount > 0 }) {
		return // The last job starts the rewrite.
	}
	w.reportNoSpace(true)
	w.loop.After(noSpaceRetryDelay, w.startRewrite)
}

func (w *sharedLog) reportNoSpace(isStalled bool) {
	if w.options.OnNoSpace != nil {
		w.callUnlocked(func() { w.options.OnNoSpace(isStalled) })
	}
}

func (w *sharedLog) startRewrite() {
	if w.isStopped {
		return
	}
	count := w.layout.getNumber(w.submittedPosition) - w.segments.writable[0].number + 1
	segments, frames, syncedPosition := slices.Clone(w.segments.writable[:count]), w.rewrite.frames, w.durablePosition.Load()
	var reopened []*segmentFile
	var err error
	w.loop.Go(func() {
		if reopened, err = w.rewriteFrames(segments, frames, syncedPosition); err != nil {
			err, reopened = errors.Join(err, closeSegments(reopened)), nil
		}
	}, func() {
		if err != nil || w.isStopped {
			_ = closeSegments(reopened) // Their content is durable.
			w.recordJobResult(err)
			return
		}
		for index, segment := range segments {
			segment.file, reopened[index].file = reopened[index].file, segment.file
		}
		w.loop.Go(func() { _ = closeSegments(reopened) }, func() {}) // Their writes have been repeated.
		w.rewrite.isNeeded = false
		w.finishEndedFlushes()
		w.startJobs()
	})
}

// rewriteFrames opens segments again, and writes and syncs frames. It runs in a job.
func (w *sharedLog) rewriteFrames(segments []*segmentFile, frames []frame, syncedPosition uint64) ([]*segmentFile, error) {
	var reopened []*segmentFile
	for _, failed := range segments {
		segment, err := w.layout.openSegment(failed.number)
		if err != nil {
			return reopened, err
		}
		reopened = append(reopened, segment)
		if err := w.writeFrames(segment, frames, syncedPosition); err != nil {
			return reopened, err
		}
		if err := segment.file.Sync(); err != nil {
			return reopened, fmt.Errorf("fsync rewritten WAL segment %d: %w", segment.number, err)
		}
	}
	return reopened, nil
}
