package wal

import (
	"fmt"
	"path/filepath"
	"slices"
)

// retirement removes segment files instead of recycling them, because a recycled file keeps old records
// wherever it is not overwritten.
type retirement struct {
	endNumber  uint64   // The segments below it are retired.
	paths      []string // Freed and not yet removed.
	isRemoving bool
}

// RetireSegments makes the WAL remove each of its present files once that is freed. It returns the
// position below which all segments must be reclaimed for that.
func (w *WAL) RetireSegments() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	last := w.segments.writable[len(w.segments.writable)-1].number + uint64(w.spares.renamingCount+w.spares.unsyncedCount)
	w.retirement.endNumber = max(last, w.layout.getNumber(w.endPosition.Load())) + 1
	w.removeRetiredSpares()
	return w.layout.getStart(w.retirement.endNumber)
}

// CancelRetirement lets the WAL recycle the segments that are freed from now on.
func (w *WAL) CancelRetirement() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.retirement.endNumber = 0
}

// LeaveRetiredSegment starts the next segment with an empty record if the current one is retired, and the WAL
// is too idle to fill it soon. It reports whether the WAL's end has passed all retired segments.
func (w *WAL) LeaveRetiredSegment() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	number := w.layout.getNumber(w.endPosition.Load())
	if number >= w.retirement.endNumber {
		return true
	}
	if !w.isBusy() && w.segments.findWritable(number+2) != nil {
		if w.layout.getOffset(w.endPosition.Load()) > 0 { // Recovery cannot pass a segment without a frame, so that gets the record.
			w.startFrameAt(w.layout.getStart(number+1), recordHeaderBytes)
		}
		w.copyRecord()
		w.requestFlush()
	}
	return false
}

// HasRetiredFiles reports whether a file remains that the WAL had at the last RetireSegments.
func (w *WAL) HasRetiredFiles() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isRetired := func(number uint64) bool { return number < w.retirement.endNumber }
	hasReaders := slices.ContainsFunc(w.segments.generations, func(g *readerGeneration) bool {
		return slices.ContainsFunc(g.freedNumbers, isRetired)
	})
	return isRetired(w.segments.numbers[0]) || hasReaders || len(w.retirement.paths) > 0 || w.spares.isRemoving
}

// removeRetiredSpares must follow each addition to the spare pool.
func (w *sharedLog) removeRetiredSpares() {
	state := &w.retirement
	w.spares.paths = slices.DeleteFunc(w.spares.paths, func(path string) bool {
		number, wasSegment := parseSegmentName(filepath.Base(path))
		isRetired := wasSegment && number < state.endNumber
		if isRetired {
			state.paths = append(state.paths, path)
		}
		return isRetired
	})
	if state.isRemoving || len(state.paths) == 0 || w.isStopped {
		return
	}
	state.isRemoving = true
	w.removeFile(state.paths[0], func(err error) {
		if err != nil {
			w.stopWithError(fmt.Errorf("remove retired WAL segment: %w", err))
		}
		state.paths, state.isRemoving = state.paths[1:], false
		w.removeRetiredSpares()
	})
}
