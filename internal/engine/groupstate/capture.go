package groupstate

import (
	"github.com/hollowmere/fairlog/internal/platform/snapshotlist"
)

// Capture returns a function that gives the present result of Encode, later and on any goroutine. Apart from its first
// call, it copies no log: Apply does so before it changes one. Any other change of Logs must follow EndCaptures.
func (s *State) Capture() (encode func() []byte) {
	if s.capturedLogs == nil {
		s.capturedLogs = snapshotlist.New(func(log *Log) Log { return *log })
		for _, logID := range s.sortLogIDs() {
			s.capturedLogs.Set(logID, s.Logs[logID])
		}
	}
	header, logs := s.buildHeader(), s.capturedLogs.TakeSnapshot()
	return func() []byte { return encodeState(header, logs.GetCount(), logs.IterateValues) }
}

// EndCaptures copies what the results of Capture still need. Until the next Capture, the caller may change Logs.
func (s *State) EndCaptures() {
	if s.capturedLogs != nil {
		s.capturedLogs.PrepareAllChanges()
		s.capturedLogs = nil
	}
}

// ListLogIDs returns the sorted IDs of the logs.
func (s *State) ListLogIDs() []uint64 {
	if s.capturedLogs == nil {
		return s.sortLogIDs()
	}
	return s.capturedLogs.ListIDs()
}

// putLog replaces the log logID, or removes it if log is nil.
func (s *State) putLog(logID uint64, log *Log) {
	s.appliedLogs.Delete(logID)
	if log == nil {
		delete(s.Logs, logID)
	} else {
		s.Logs[logID] = log
	}
	switch {
	case s.capturedLogs == nil:
	case log == nil:
		s.capturedLogs.Delete(logID)
	default:
		s.capturedLogs.Set(logID, log)
	}
}
