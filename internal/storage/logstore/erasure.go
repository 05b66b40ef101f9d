package logstore

import (
	"cmp"
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/pacer"
)

// UnknownLogID is the DroppedLog.ID that stands for the logs which were dropped under manifest version 1.
const UnknownLogID = 1<<64 - 1

// DroppedLog is a log whose appends may remain in files.
type DroppedLog struct {
	ID       uint64
	DropTime int64 // Unix nanoseconds.
}

// erasure removes from the files all appends that were trimmed or dropped at its start.
type erasure struct {
	walPosition  uint64     // No table may refer to the WAL below it.
	logs         []logState // At the start.
	counters     counters
	changeCount  uint64
	isOverdue    bool
	pendingFiles map[uint64]bool // Numbers of the data files that remain. Nil until the WAL has been left.
}

// ListDroppedLogs returns, oldest first, the logs that no erasure has covered. The result is read-only.
func (s *Store) ListDroppedLogs() []DroppedLog { return s.dropped }

// StartErasure begins to leave the WAL below walPosition, and then to overwrite the dead appends in data files.
// The WAL's end must have passed walPosition.
func (s *Store) StartErasure(walPosition uint64) {
	s.closeRun()
	s.erasure = &erasure{walPosition: walPosition, logs: s.snapshotLogs(), counters: s.counters, changeCount: s.changeCount}
}

// ForceErasure makes the erasure compact even appends that are about to expire, and even on a busy disk.
func (s *Store) ForceErasure() { s.erasure.isOverdue = true }

// IsErased reports whether no file of the store holds an append that was dead at StartErasure.
func (s *Store) IsErased() bool {
	isObsolete := func(id appendID) bool { return !s.isRetained(id) }
	return s.erasure.pendingFiles != nil && !slices.ContainsFunc(s.tables.referenced, s.erasure.hasPendingFile) &&
		!s.tables.isRemoving && !s.tables.hasFailedRemoval && !slices.ContainsFunc(s.repairs.patches, isObsolete)
}

// EndErasure ends the erasure, if there is one, and forgets the first erasedCount of ListDroppedLogs.
func (s *Store) EndErasure(erasedCount int) {
	s.erasure, s.dropped = nil, s.dropped[erasedCount:]
	s.changeCount++
}

func (e *erasure) hasPendingFile(t *table) bool {
	return slices.ContainsFunc(t.dataFiles, func(file dataFile) bool { return e.pendingFiles[file.number] })
}

// findStartOffset returns the offset from which a log's appends must stay, or false if it was dropped.
func (e *erasure) findStartOffset(incarnation uint64) (uint64, bool) {
	index, found := slices.BinarySearchFunc(e.logs, incarnation, func(log logState, target uint64) int {
		return cmp.Compare(log.incarnation, target)
	})
	if found {
		return e.logs[index].startOffset, true
	}
	return 0, incarnation > e.counters.incarnation
}

// startZeroing starts the erasure's next maintenance task, and reports whether it has one now.
func (s *Store) startZeroing() bool {
	e := s.erasure
	// A restart must not bring back an append that has been overwritten.
	if e == nil || s.committedChangeCount < e.changeCount {
		return false
	}
	if e.pendingFiles == nil {
		if s.IsRangeLive(0, e.walPosition) { // A sort from there can still write a dropped log.
			return false
		}
		e.pendingFiles = map[uint64]bool{}
		for file := range s.tables.dataFileReferences {
			e.pendingFiles[file.number] = true
		}
	}
	index := slices.IndexFunc(s.tables.committed, func(t *table) bool { return e.hasPendingFile(t) && slices.Contains(s.tables.current, t) })
	if index < 0 {
		return false
	}
	sources := s.acquireTables(s.tables.committed[index : index+1])
	s.runSteps(pacer.Maintenance, newZeroing(s.directory, e, sources[0]), func(err error) {
		if err == nil {
			for _, file := range sources[0].dataFiles {
				delete(e.pendingFiles, file.number)
			}
		}
		s.reportTaskError(err)
		s.releaseTables(sources)
		s.continueMaintenance(err)
	})
	return true
}
