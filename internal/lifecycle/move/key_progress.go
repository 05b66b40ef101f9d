package move

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
)

// keyProgressPeriod is the most time of a copy of keys that a leader change repeats.
const keyProgressPeriod = 5 * time.Second

// findCopiedTime returns the commit time up to which the target has all keys, whichever leader copied them.
// A round stores its keys before its first record.
func (m *move) findCopiedTime() int64 {
	if m.source.Move == nil { // A leader of format version 1 copied the records before their keys.
		return m.copiedTime
	}
	return max(m.copiedTime, m.target.GetLastTime())
}

// resumeKeys limits round to the keys that an interrupted round has not reached, and reports whether there was one.
// It returns the commit time up to which the target then has all keys.
func (m *move) resumeKeys(round *logcopy.Copy) (copiedTime int64, isResumed bool) {
	copiedTime, progress := round.Target.LastTime, m.keyProgress
	// A recovery replaces the target log and keeps the move's state.
	if isResumed = progress.GetTargetLogId() == m.source.TargetLogId && progress.CommitTime > round.SinceTime; isResumed {
		copiedTime, round.KeyCursor, round.Offset = progress.CommitTime, progress.Cursor, round.Target.EndOffset
	}
	savedAt := m.set.loop.Now()
	round.OnKeyCursor = func(cursor []byte) {
		m.keyProgress = &metadatapb.KeyProgress{TargetLogId: m.source.TargetLogId, Cursor: cursor, CommitTime: copiedTime}
		if now := m.set.loop.Now(); now-savedAt >= keyProgressPeriod {
			savedAt = now
			m.saveKeyProgress()
		}
	}
	return copiedTime, isResumed
}

// saveKeyProgress does not wait for the result, because a failure only costs the next leader some pages.
func (m *move) saveKeyProgress() {
	if m.keyProgress != m.savedKeyProgress && m.source.Move != nil {
		m.savedKeyProgress = m.keyProgress
		update := &metadatapb.UpdateMove{TargetLogId: m.source.TargetLogId, Change: &metadatapb.UpdateMove_KeyProgress{KeyProgress: m.keyProgress}}
		m.set.host.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateMove{UpdateMove: update}}, func(*fairlogv1.Failure) {})
	}
}
