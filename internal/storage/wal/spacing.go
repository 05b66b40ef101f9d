package wal

import (
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// spacingState applies ioscheduler.Scheduler.GetFlushInterval.
type spacingState struct {
	nextStart time.Duration
	hasTimer  bool
}

// isFlushTooEarly reports whether waiting would save operations that the disk lacks.
func (w *WAL) isFlushTooEarly() bool {
	return w.endPosition-w.submittedPosition < ioscheduler.OperationBytes && w.loop.Now() < w.spacing.nextStart
}

func (w *WAL) scheduleSpacedFlush() {
	if w.spacing.hasTimer {
		return
	}
	w.spacing.hasTimer = true
	w.loop.After(w.spacing.nextStart-w.loop.Now(), func() {
		w.spacing.hasTimer = false
		w.startJobs()
	})
}
