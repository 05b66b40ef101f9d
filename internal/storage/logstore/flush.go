package logstore

import (
	"errors"
	"fmt"

	"github.com/hollowmere/fairlog/internal/storage/pacer"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

var errClosed = errors.New("offset index is closed")

// NeedsFlush reports whether the unflushed entries have reached their memory budget.
func (s *Store) NeedsFlush() bool { return s.memtable.sizeBytes >= s.options.MemtableBytes }

// IsFlushBehind reports whether the unflushed entries exceed twice their memory budget.
func (s *Store) IsFlushBehind() bool {
	return s.memtable.sizeBytes+s.flushing.sizeBytes > 2*s.options.MemtableBytes
}

// HasChanges reports whether the durable manifest lacks an Add, Trim, Drop, merge or compaction, or
// WAL segments have stopped being live since the last CommitManifest.
func (s *Store) HasChanges() bool {
	return s.changeCount != s.committedChangeCount || s.hasReleasedSegments
}

// CanFreeSpace reports whether the durable manifest lacks a change that may free disk space.
func (s *Store) CanFreeSpace() bool { return s.freeingChangeCount > s.committedChangeCount }

func (s *Store) recordFreeingChange() {
	s.changeCount++
	s.freeingChangeCount = s.changeCount
}

// flushTask writes the unflushed entries of a snapshot of the store, and encodes its manifest.
type flushTask struct {
	counters  counters
	logs      []logState
	tables    []*table
	writer    *tableWriter
	costBytes int

	deadTables []*table
	listed     []*table
	manifest   []byte
}

// Flush durably writes the entries added before the call, and passes done the manifest of the store
// at the call. Only one Flush may run at a time. After an error it can be called again. The caller
// must make the WAL durable up to its current end before it stores the manifest.
func (s *Store) Flush(done func(manifest []byte, err error)) {
	if s.isFlushing {
		panic("Flush called while another Flush is running")
	}
	s.isFlushing, s.flushing, s.memtable = true, s.memtable, memtableUsage{firstPosition: noPosition}
	writer := s.newTableWriter(nil, nil)
	writer.output.flushTime = s.loop.UnixNano()
	task := &flushTask{counters: s.counters, logs: s.snapshotLogs(), tables: s.acquireTables(s.tables.current), writer: writer}
	changeCount := s.changeCount
	task.costBytes = min(stepBytes, vfs.BlockBytes+s.flushing.sizeBytes)
	s.runSteps(pacer.Checkpoint, task, func(err error) {
		if err == nil {
			s.installFlush(task)
			s.flushedChangeCount = changeCount
		} else {
			err = fmt.Errorf("flush offset index: %w", err)
			s.memtable.sizeBytes += s.flushing.sizeBytes
			s.memtable.firstPosition = s.getFirstUnflushedPosition()
			s.discardFile(writer.file)
		}
		s.isFlushing, s.flushing = false, memtableUsage{firstPosition: noPosition}
		s.releaseTables(task.tables)
		done(task.manifest, err)
	})
}

func (t *flushTask) prepareStep(*Store) int { return t.costBytes }

func (t *flushTask) runStep() (bool, error) {
	if t.writer.inputs == nil {
		t.writer.inputs = make([]tableInput, 0, len(t.logs))
		for index := range t.logs {
			log := &t.logs[index]
			t.writer.inputs = append(t.writer.inputs, tableInput{log.id, log.incarnation, max(log.startOffset, log.flushedOffset), &log.memory})
		}
	}
	if isDone, err := t.writer.runStep(); !isDone {
		return false, err
	}
	t.deadTables = findDeadTables(t.tables, t.logs)
	t.listed = t.applyChanges(t.tables)
	content := manifestContent{counters: t.counters}
	for index := range t.logs {
		if t.logs[index].end.Offset > 0 {
			content.logs = append(content.logs, t.logs[index].logBounds)
		}
	}
	for _, listed := range t.listed {
		content.tables = append(content.tables, listed.tableHandle)
	}
	t.manifest = content.encode()
	return true, nil
}

func (t *flushTask) closeFiles() { t.writer.closeFiles() }

// applyChanges returns tables without the dead ones and with the new one.
func (t *flushTask) applyChanges(tables []*table) []*table {
	tables = excludeTables(tables, t.deadTables)
	if len(t.writer.output.sections) > 0 {
		tables = append(tables, t.writer.output)
	}
	return tables
}

func (s *Store) installFlush(task *flushTask) {
	// The caller may have failed to store the previous manifest without knowing whether it is durable.
	if s.tables.hasFlushed {
		s.replaceTables(&s.tables.uncertain, append(excludeTables(s.tables.uncertain, s.tables.flushed), s.tables.flushed...))
	}
	s.replaceTables(&s.tables.flushed, task.listed)
	s.tables.hasFlushed = true
	s.replaceTables(&s.tables.current, task.applyChanges(s.tables.current))
	for index := range task.logs {
		snapshot := &task.logs[index]
		if log := s.logsByID[snapshot.id]; log != nil && log.incarnation == snapshot.incarnation {
			log.memory.discardBelow(log.flushedOffset) // The entries of this flush stay for tail reads.
			log.flushedOffset = snapshot.end.Offset
		}
	}
}

// CommitManifest records that the manifest of the last successful Flush is durable. It releases the
// files and WAL segments that only older manifests need.
func (s *Store) CommitManifest() {
	if !s.tables.hasFlushed {
		return
	}
	s.replaceTables(&s.tables.committed, s.tables.flushed)
	s.replaceTables(&s.tables.flushed, nil)
	s.replaceTables(&s.tables.uncertain, nil)
	s.removeObsoletePatches()
	s.tables.hasFlushed, s.hasReleasedSegments, s.committedChangeCount = false, false, s.flushedChangeCount
}

func (s *Store) newTableWriter(sourceTables []*table, inputs []tableInput) *tableWriter {
	s.counters.tableNumber++
	return newTableWriter(s.directory, s.counters.tableNumber, s.options.WAL.GetSegmentBytes(), sourceTables, inputs)
}

// discardFile removes the file of an abandoned writer, if it was created.
func (s *Store) discardFile(writer *fileWriter) {
	if writer.isCreated {
		s.removeFile(writer.name)
	}
}

// steppedTask is background work that is divided into jobs of at most stepBytes of I/O.
type steppedTask interface {
	// prepareStep runs on the loop and returns the cost of the next step. The other methods run in jobs.
	prepareStep(s *Store) (costBytes int)
	runStep() (isDone bool, err error)
	closeFiles()
}

// runSteps runs the steps of task through the pacer, one at a time, until it is done or fails.
func (s *Store) runSteps(priority pacer.Priority, task steppedTask, done func(error)) {
	var isDone bool
	var err error
	s.pacer.Go(priority, task.prepareStep(s), func() {
		if isDone, err = task.runStep(); isDone || err != nil {
			task.closeFiles()
		}
	}, func() {
		switch {
		case isDone || err != nil:
			done(err)
		case s.isClosed:
			s.loop.Go(task.closeFiles, func() { done(errClosed) })
		default:
			s.runSteps(priority, task, done)
		}
	})
}
