package leader

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// renewalsPerExpiryAge bounds the renewals of a log, each of which reads the index of all its streams.
const renewalsPerExpiryAge = 4

// The index entries of trimmed records expire after their keys, and the archive then deletes those records. So the
// version of each stream that would lose entries is first stored as a floor, which is renewed before it expires itself.

// expireStreamEntries raises the ExpiryLimit of log to the horizon of its last renewal, or starts a renewal if one is due.
func (t *tenant) expireStreamEntries(log *groupstate.Log) {
	lacksFloors := t.set.metadata.GetArchiveID() != "" && log.GetArchive().Chained.KeyTime < log.StreamRenewalTime
	if limit := log.StreamHorizon; limit > log.ExpiryLimit && !lacksFloors {
		t.confirmSettings(t.record, func(failure *fairlogv1.Failure) {
			if failure == nil {
				t.leadership.AddCommands(groupstate.Batch{}.LimitExpiry(t.logID, limit), nil)
			}
		})
		return
	}
	horizon := t.limitToTrimmed(log, t.findCommitTimeOfAge(GetKeyExpiryAge(t.record)))
	isDue := horizon > max(log.StreamHorizon, log.ExpiryLimit, log.FirstTime) &&
		t.findCommitTimeOfAge(GetKeyExpiryAge(t.record)/renewalsPerExpiryAge) > log.StreamRenewalTime
	if !isDue {
		return
	}
	if streams, failure := t.getStreams(); failure == nil && !streams.isRenewing {
		streams.isRenewing = true
		t.set.host.RequestCheckpoint(func() { t.renewStreams(horizon, nil) }) // Only flushed entries are listed.
	}
}

// renewStreams commits the floors for horizon from cursor on, one page at a time, and then horizon. After a failure,
// the next renewal skips the floors that are stored.
func (t *tenant) renewStreams(horizon int64, cursor []byte) {
	t.set.keys.ListStreamFloors(t.logID, horizon, cursor, func(floors []keyindex.StreamFloor, nextCursor []byte, err error) {
		leadership := t.leadership
		resume := func(failure *fairlogv1.Failure) {
			if t.streams.isRenewing = failure == nil && nextCursor != nil; t.streams.isRenewing {
				t.renewStreams(horizon, nextCursor)
			}
		}
		switch {
		case t.checkStorageResult(err) != nil || leadership.CheckCommitting() != nil || leadership.spaceLevel == storage.SpaceFull:
			t.streams.isRenewing = false
		case len(floors) == 0 && nextCursor != nil:
			resume(nil)
		default:
			var reachedHorizon int64
			if nextCursor == nil {
				reachedHorizon = horizon
			}
			commitTime := t.assignCommitTime()
			leadership.clock.isCurrent = false // As after a fence.
			log := t.getApplied()
			page := keyindex.EncodeStreamFloors(floors, commitTime, log.Start.Offset, log.NeedsFormatVersion5())
			leadership.AddCommands(groupstate.Batch{}.RenewStreams(t.logID, commitTime, page, reachedHorizon), resume)
		}
	})
}
