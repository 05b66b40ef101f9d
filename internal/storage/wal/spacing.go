package wal

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// spacingState holds flushes to the operations that the disk's budget has for them.
type spacingState struct {
	nextStart       time.Duration
	chargedPosition uint64
	hasTimer        bool
}

// chargeFlush counts the flush that is starting, with what has been written ahead of it.
func (w *sharedLog) chargeFlush() {
	now, sizeBytes := w.loop.Now(), vfs.AlignUp(w.submittedPosition-max(w.spacing.chargedPosition, w.durablePosition.Load()))
	hasNewBlocks := slices.ContainsFunc(w.segments.writable, func(segment *segmentFile) bool { return segment.isDirty && !segment.isRecycled })
	w.spacing.chargedPosition = w.submittedPosition
	w.spacing.nextStart = now + w.options.IOScheduler.StartFlush(int(sizeBytes), hasNewBlocks)
}

// isFlushTooEarly reports whether waiting would save operations that the disk lacks.
func (w *sharedLog) isFlushTooEarly() bool {
	return w.loop.Now() < w.spacing.nextStart
}

func (w *sharedLog) scheduleSpacedFlush() {
	if w.spacing.hasTimer {
		return
	}
	w.spacing.hasTimer = true
	w.loop.After(w.spacing.nextStart-w.loop.Now(), func() {
		w.spacing.hasTimer = false
		w.startJobs()
	})
}
