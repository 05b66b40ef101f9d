package groupstate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// DetachedLog is the state of a log, independent of any group's clock.
type DetachedLog struct {
	Log
	// MetadataVersion is the version that the replica required while it had the log, or with its drop.
	MetadataVersion uint64
	// UnconfirmedCount is the number of last records that a recovery has applied, and that may not be committed.
	UnconfirmedCount uint64

	retainedTime int64 // See MeasureAge.
}

// MeasureAge returns the time since the lowest unixNano of any call.
func (l *DetachedLog) MeasureAge(unixNano int64) time.Duration {
	l.retainedTime = min(cmp.Or(l.retainedTime, unixNano), unixNano)
	return time.Duration(unixNano - l.retainedTime)
}

// DetachLog returns a copy of a log's state.
func (s *State) DetachLog(logID uint64) *DetachedLog {
	return &DetachedLog{Log: *s.Logs[logID].Detach(s.Elapsed), MetadataVersion: s.MetadataVersion}
}

// AttachLog makes detached the state of the log logID. No entry of the present term may be applied afterwards.
func (s *State) AttachLog(logID uint64, detached *DetachedLog) {
	s.invalidateObservations()
	log := detached.Log
	if log.Timeline = (Timeline{}); s.Elapsed != 0 {
		log.Timeline = detached.Timeline.shiftElapsed(s.Elapsed)
	}
	s.Logs[logID], s.LastTime = &log, max(s.LastTime, log.LastTime)
}

// RetainedLogs has, by ID, the logs that have left their groups' states, and whose records and keys a node still stores.
// It is not replicated.
type RetainedLogs map[uint64]*DetachedLog

// ListIDs returns the sorted IDs of the logs.
func (r RetainedLogs) ListIDs() []uint64 { return slices.Sorted(maps.Keys(r)) }

// RetainLog precedes the removal of a log from state, and reports whether it has retained it. Only a complete log can be
// the source of a move whose target this node lacks.
func (x *Indexes) RetainLog(state *State, logID uint64) bool {
	log := state.Logs[logID]
	if x.Retained == nil || log == nil || log.Phase == Importing {
		return false
	}
	x.Retained[logID] = state.DetachLog(logID)
	return true
}

// TrimRetainedLog frees the appends of the retained log logID below start, which can lie beyond its end.
func (x *Indexes) TrimRetainedLog(logID uint64, start logstore.Boundary) {
	log := x.Retained[logID]
	if start.Offset > log.EndOffset {
		start = logstore.Boundary{Offset: log.EndOffset, Byte: log.EndByte, PreviousCommitTime: log.LastTime}
	}
	if start.Offset > log.Start.Offset {
		log.Start = start
		x.Logs.Trim(logID, start.Offset)
	}
}

// DropRetainedLog frees logID if it is retained. It must precede any new data for that ID.
func (x *Indexes) DropRetainedLog(logID uint64) {
	if x.Retained[logID] != nil {
		x.DropLog(logID)
	}
}
