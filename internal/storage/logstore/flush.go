package logstore

import (
	"errors"
	"fmt"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

var errClosed = errors.New("offset index is closed")

// NeedsFlush reports whether the entries that a Flush would release have reached their memory budget,
// or the disk is nearly full and a merge or compaction has replaced files.
func (s *Store) NeedsFlush() bool {
	return s.GetUnflushedBytes()-s.flushingBytes >= s.options.MemtableBytes || s.maintenance.isSpaceLow && s.hasUncommittedOutput()
}

// IsFlushBehind reports whether the unflushed entries exceed twice their memory budget.
func (s *Store) IsFlushBehind() bool { return s.GetUnflushedBytes() > 2*s.options.MemtableBytes }

// GetUnflushedBytes returns the size of the entries that no Flush has written. Those of a run can
// stay in memory after that, but maxSlotCount and maxSortCount bound them.
func (s *Store) GetUnflushedBytes() int { return s.sealedBytes + s.memtable.getSizeBytes() }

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

// flushTask writes the memtables of a snapshot of the store, and encodes its manifest.
type flushTask struct {
	counters  counters
	logs      logSnapshot
	tables    []*table
	dropped   []DroppedLog
	groups    []flushGroup
	doneCount int // Of groups.
	costBytes int

	deadTables []*table
	listed     []*table
	manifest   []byte
}

// flushGroup is adjacent memtables that become one index file.
type flushGroup struct {
	first, end int // In flushTask.tables.
	writer     *tableWriter
	// isInRun keeps the memtables in use, for their sort. Only the manifest then lists the file.
	isInRun bool
}

// Flush durably writes the entries added before the call, and passes done the manifest of the store
// at the call. Only one Flush may run at a time. After an error it can be called again. The caller
// must make the WAL durable up to its current end before it stores the manifest.
func (s *Store) Flush(done func(manifest []byte, err error)) {
	if s.isFlushing {
		panic("Flush called while another Flush is running")
	}
	s.sealMemtable()
	s.isFlushing, s.flushingBytes = true, s.sealedBytes
	task := &flushTask{logs: s.snapshotLogs(), dropped: s.dropped, tables: s.acquireTables(s.tables.current)}
	task.groups = s.groupMemtables(task.tables)
	task.counters, task.costBytes = s.counters, min(stepBytes, vfs.BlockBytes+s.flushingBytes)
	changeCount := s.changeCount
	s.runSteps(ioscheduler.Checkpoint, task, func(err error) {
		if err == nil {
			s.installFlush(task)
			s.flushedChangeCount = changeCount
			s.sealedBytes -= s.flushingBytes
		} else {
			err = fmt.Errorf("flush offset index: %w", err)
			for _, group := range task.groups {
				s.discardFile(group.writer.file)
			}
		}
		s.isFlushing, s.flushingBytes = false, 0
		s.releaseTables(task.tables)
		done(task.manifest, err)
	})
}

func (s *Store) groupMemtables(tables []*table) (groups []flushGroup) {
	for first := 0; first < len(tables); {
		end, isInRun := first, tables[first].isInRun
		for end < len(tables) && tables[end].memtable != nil && tables[end].isInRun == isInRun {
			end++
		}
		if end > first {
			groups = append(groups, flushGroup{first, end, s.newTableWriter(tables[first:end], nil), isInRun})
		}
		first = max(end, first+1)
	}
	return groups
}

func (t *flushTask) prepareStep(*Store) ioscheduler.Cost {
	return ioscheduler.GetSequentialCost(t.costBytes)
}

func (t *flushTask) runStep() (bool, error) {
	for ; t.doneCount < len(t.groups); t.doneCount++ {
		group := t.groups[t.doneCount]
		if group.writer.inputs == nil {
			orderSlots(group.writer.sourceTables)
			group.writer.inputs = makeInputs(maintenancePlan{first: group.first, end: group.end}, t.tables, t.logs)
		}
		if isDone, err := group.writer.runStep(); !isDone {
			return false, err
		}
	}
	t.deadTables = findDeadTables(t.tables, t.logs)
	t.listed = t.applyChanges(t.tables, true)
	content := manifestContent{counters: t.counters, dropped: t.dropped, logs: make([]logBounds, 0, t.logs.GetCount())}
	for _, log := range t.logs.IterateValues {
		if log.end.Offset > 0 {
			content.logs = append(content.logs, log.logBounds)
		}
	}
	for _, listed := range t.listed {
		content.tables = append(content.tables, listed.tableHandle)
	}
	t.manifest = content.encode()
	return true, nil
}

func (t *flushTask) closeFiles() {
	for _, group := range t.groups {
		group.writer.closeFiles()
	}
}

// applyChanges returns tables with the new index files instead of their memtables, and without the dead ones.
func (t *flushTask) applyChanges(tables []*table, isForManifest bool) []*table {
	for _, group := range t.groups {
		if sources := t.tables[group.first:group.end]; isForManifest || !group.isInRun {
			tables, _ = insertOutput(tables, sources, sources, group.writer.output)
		}
	}
	return excludeTables(tables, t.deadTables)
}

func (s *Store) installFlush(task *flushTask) {
	// The caller may have failed to store the previous manifest without knowing whether it is durable.
	if s.tables.hasFlushed {
		s.replaceTables(&s.tables.uncertain, append(excludeTables(s.tables.uncertain, s.tables.flushed), s.tables.flushed...))
	}
	s.replaceTables(&s.tables.flushed, task.listed)
	s.tables.hasFlushed, s.tables.flushedLogs = true, task.logs
	s.replaceTables(&s.tables.current, task.applyChanges(s.tables.current, false))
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
	s.tables.committedLogs, s.tables.flushedLogs = s.tables.flushedLogs, logSnapshot{}
	if s.maintenance.isSpaceLow && s.maintenance.timerNumber != 0 {
		s.planMaintenance()
	}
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
