package logstore

import (
	"errors"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// UnknownLogID is the DroppedLog.ID that stands for the logs which were dropped under manifest version 1.
const UnknownLogID = 1<<64 - 1

// DroppedLog is a log whose appends may remain in files.
type DroppedLog struct {
	ID       uint64
	DropTime int64 // Unix nanoseconds.

	monotonicTime     time.Duration
	isFromThisProcess bool // Only then is monotonicTime set.
}

func (s *Store) newDroppedLog(logID uint64) DroppedLog {
	return DroppedLog{ID: logID, DropTime: s.loop.UnixNano(), monotonicTime: s.loop.Now(), isFromThisProcess: true}
}

// GetAge uses the wall clock only for a drop that preceded the start of the process.
func (d DroppedLog) GetAge(loop eventloop.Loop) time.Duration {
	if d.isFromThisProcess {
		return loop.Now() - d.monotonicTime
	}
	return max(time.Duration(loop.UnixNano()-d.DropTime), 0)
}

// erasure removes from the files all appends that were trimmed or dropped at its start.
type erasure struct {
	walPosition  uint64 // No table may refer to the WAL below it.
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
	s.erasure = &erasure{walPosition: walPosition, changeCount: s.changeCount}
}

// ForceErasure makes the erasure compact even appends that are about to expire, and even on a busy disk.
func (s *Store) ForceErasure() { s.erasure.isOverdue = true }

// IsErased reports whether no file of the store holds an append that was dead at StartErasure.
func (s *Store) IsErased() bool {
	isObsolete := func(id appendID) bool { return !s.isRetained(id) }
	return s.erasure.pendingFiles != nil && !slices.ContainsFunc(s.tables.referenced, s.erasure.hasPendingFile) &&
		!s.tables.isRemoving && s.tables.failedRemovalCount == 0 && !slices.ContainsFunc(s.repairs.patches, isObsolete)
}

// EndErasure ends the erasure, if there is one, and forgets the first erasedCount of ListDroppedLogs.
func (s *Store) EndErasure(erasedCount int) {
	s.erasure, s.dropped = nil, s.dropped[erasedCount:]
	s.changeCount++
}

func (e *erasure) hasPendingFile(t *table) bool {
	return slices.ContainsFunc(t.dataFiles, func(file dataFile) bool { return e.pendingFiles[file.number] })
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
	index := slices.IndexFunc(s.tables.committed, func(t *table) bool {
		return e.hasPendingFile(t) && slices.Contains(s.tables.current, t) && !t.hasUnreadableGap && t.retryTime <= s.loop.Now()
	})
	if index < 0 {
		return false
	}
	task := newZeroing(s.captureDurableView(), index)
	s.runZeroing(task, func(err error) {
		if task.source.hasUnreadableGap = errors.Is(err, errUnreadableGap); err == nil {
			for _, file := range task.source.dataFiles {
				delete(e.pendingFiles, file.number)
			}
		}
	})
	return true
}
