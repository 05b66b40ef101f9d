package keyindex

import (
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
)

// build is a flush or merge that is writing a run.
type build struct {
	writer    runWriter
	priority  ioscheduler.Priority
	costBytes int // Disk bytes per step.
	// mergedKeyCount is the number of live keys in a merge's inputs at its start. It is 0 for a flush.
	mergedKeyCount uint64
	// scheduleStep, if set, decides when the next step is submitted to the I/O scheduler.
	scheduleStep func(step func())
	// done receives the durable run, or nil if there were no entries or an error.
	done               func(output *run, err error)
	hasNarrowedFilters bool     // Memory lacked for some of the output's filters.
	droppedLogs        []uint64 // Logs dropped since the inputs were chosen.
}

func (x *Index) newRunWriter(source entrySource) runWriter {
	output := &run{runReference: runReference{id: x.nextRunID}, path: getRunPath(x.directory, x.nextRunID)}
	x.nextRunID++
	return runWriter{filesystem: x.filesystem, source: source, totalKeyCount: x.GetStats().KeyCount, run: output}
}

func (x *Index) startBuild(b *build, source entrySource) {
	b.writer = x.newRunWriter(source)
	x.builds = append(x.builds, b)
	x.scheduleBuildStep(b)
}

func (x *Index) scheduleBuildStep(b *build) {
	if b.scheduleStep == nil {
		x.submitBuildStep(b)
	} else {
		b.scheduleStep(func() { x.submitBuildStep(b) })
	}
}

func (x *Index) submitBuildStep(b *build) {
	var finished bool
	var err, removalErr error
	x.ioScheduler.Go(b.priority, b.costBytes, func() {
		if finished, err = b.writer.writeStep(); err != nil {
			if file := b.writer.run.file; file != nil {
				_ = file.Close() // The content is no longer needed.
			}
			removalErr = x.filesystem.Remove(b.writer.run.path)
		}
	}, func() {
		if removalErr != nil && !x.closed {
			x.removalCount++
			x.removeRunFile(b.writer.run.path)
		}
		x.keepBuiltFilters(b)
		switch {
		case x.closed:
			if file := b.writer.run.file; file != nil && err == nil {
				_ = file.Close()
			}
		case finished || err != nil:
			x.builds = slices.DeleteFunc(x.builds, func(other *build) bool { return other == b })
			if err != nil || len(b.writer.run.sections) == 0 {
				b.done(nil, err)
			} else {
				b.done(b.writer.run, nil)
			}
		default:
			x.scheduleBuildStep(b)
		}
	})
}

// replaceRuns replaces runs[start:end] with output, which may be nil. It applies droppedLogs and the
// current horizons to output.
func (x *Index) replaceRuns(start, end int, output *run, droppedLogs []uint64) {
	x.skipReplacedRuns(start, end)
	for _, r := range x.runs[start:end] {
		if output != nil {
			output.lastPutCount = max(output.lastPutCount, r.lastPutCount)
		}
		r.filters, r.isReplaced = nil, true
		x.releaseRun(r)
		x.hasObsoleteRuns = true
	}
	x.runs = slices.Delete(x.runs, start, end)
	if output != nil {
		for _, logID := range droppedLogs {
			if index, found := output.findLiveSection(logID); found {
				output.markSectionDead(index)
			}
		}
		x.markExpiredSections(output)
		output.referenceCount++
		x.runs, x.openRuns = slices.Insert(x.runs, start, output), append(x.openRuns, output)
	}
	clear(x.selectedProbes[:cap(x.selectedProbes)]) // They would keep the replaced filters in memory.
	x.runsVersion++
	x.withdrawSummaries()
	for _, r := range x.runs[start:] {
		r.stableVersion = x.runsVersion
	}
	x.requestFilterPlan()
	x.scheduleMergePlanning()
}

func (x *Index) markExpiredSections(r *run) {
	if r.minEndTime >= x.maxHorizon {
		return
	}
	for index := range r.sections {
		if s := &r.sections[index]; s.maxTime < x.maxHorizon {
			if log := x.logs.Get(s.logID); log != nil && s.maxTime < log.horizon {
				r.markSectionDead(index)
			}
		}
	}
}

// releaseRun removes a reference, and deletes the file with the last one.
func (x *Index) releaseRun(r *run) {
	if r.referenceCount--; r.referenceCount > 0 || x.closed {
		return
	}
	x.openRuns = slices.DeleteFunc(x.openRuns, func(other *run) bool { return other == r })
	x.removalCount++
	x.loop.Go(func() { _ = r.file.Close() }, func() { x.removeRunFile(r.path) }) // The content is no longer needed.
}

// removeRunFile removes a file that removalCount includes.
func (x *Index) removeRunFile(path string) {
	x.ioScheduler.RemoveFile(x.filesystem, path, func(err error) {
		if x.removalCount--; err != nil && !x.closed {
			x.options.OnFatal(fmt.Errorf("remove key index run: %w", err))
		}
	})
}
