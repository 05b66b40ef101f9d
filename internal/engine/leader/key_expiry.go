package leader

import (
	"cmp"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

const (
	// horizonStep is the least advance of a key horizon that is worth an entry.
	horizonStep = 10 * time.Minute
	// clockSkewMargin is how far a client's clock may be ahead without a forgotten key being taken for an unsent one.
	clockSkewMargin = time.Hour
	// horizonSearchRetryDelay follows a failure of startHorizonSearch.
	horizonSearchRetryDelay = time.Minute
)

// trimmedKeyState has the result of the last startHorizonSearch.
type trimmedKeyState struct {
	startOffset  uint64
	horizon      int64 // No append from startOffset on has a lower commit time.
	nextSearchAt int64 // On the elapsed clock.
}

// GetKeyExpiryAge returns the age in nanoseconds below which no key of record is forgotten.
func GetKeyExpiryAge(record *metadatapb.Tenant) int64 {
	return cmp.Or(record.GetMaxKeyAgeNs(), record.GetKeyRetentionNs()) + int64(clockSkewMargin)
}

// computeKeyHorizon returns the commit time below which the keys of log may be forgotten.
func (t *tenant) computeKeyHorizon(log *groupstate.Log) int64 {
	horizon := t.findCommitTimeOfAge(GetKeyExpiryAge(t.record))
	if t.record.MaxKeyAgeNs != 0 {
		return min(horizon, log.LastTime+1)
	}
	return t.limitToTrimmed(log, horizon) // A key outlives both its records and key_retention.
}

// limitToTrimmed lowers horizon to a commit time below which log has only trimmed appends.
func (t *tenant) limitToTrimmed(log *groupstate.Log, horizon int64) int64 {
	if log.Start.Offset < log.EndOffset {
		horizon = min(horizon, max(log.Start.PreviousCommitTime, t.trimmedKeys.horizon))
	}
	return min(horizon, log.LastTime+1) // An unapplied append can have this commit time.
}

// startHorizonSearch checks whether the first retained append shares the commit time of the last trimmed one, once
// that one's key is old enough to expire. It can download a block, so it runs at most once in horizonStep.
func (t *tenant) startHorizonSearch(log *groupstate.Log) (hasStarted bool) {
	state, startOffset, trimmedTime := &t.trimmedKeys, log.Start.Offset, log.Start.PreviousCommitTime
	ignoresTrims := t.record.MaxKeyAgeNs != 0 && log.ExpiryLimit == 0
	if ignoresTrims || startOffset == state.startOffset || startOffset == log.EndOffset || log.GetExpiryHorizon() > trimmedTime ||
		t.leadership.getElapsed() < state.nextSearchAt || t.findCommitTimeOfAge(GetKeyExpiryAge(t.record)) <= trimmedTime {
		return false
	}
	state.nextSearchAt = t.leadership.getElapsed() + int64(horizonStep)
	limit := logstore.BoundaryLimit{Offset: startOffset, CommitTime: trimmedTime + 1}
	t.findBoundary(limit, func(found logstore.Boundary, _ archive.NextBoundaries, failure *fairlogv1.Failure) {
		switch {
		case failure != nil:
			state.nextSearchAt = t.leadership.getElapsed() + int64(horizonSearchRetryDelay)
		case found.Offset == startOffset:
			state.startOffset, state.horizon = startOffset, trimmedTime+1
		default:
			state.startOffset, state.horizon = startOffset, trimmedTime
		}
	})
	return true
}

// expireKeys advances the key horizon of log, and corrects its date if that came from wrong clocks.
func (t *tenant) expireKeys(log *groupstate.Log) {
	if t.startHorizonSearch(log) {
		return // Its result would need a second entry and a second upload.
	}
	if log.ExpiryLimit != 0 {
		t.expireStreamEntries(log)
	}
	horizon := t.computeKeyHorizon(log)
	expiresAllKeys := horizon > log.LastTime && horizon > log.KeyHorizon
	expiresTrimmedKeys := horizon >= t.trimmedKeys.horizon && t.trimmedKeys.horizon > log.KeyHorizon // No later trim need follow.
	isWorthAnEntry := expiresAllKeys || expiresTrimmedKeys || horizon >= log.KeyHorizon+int64(horizonStep)
	expiresAnyKey := log.FirstTime != 0 && horizon > log.FirstTime
	if isWorthAnEntry && expiresAnyKey {
		t.proposeKeyHorizon(horizon)
	} else if t.isHorizonMisdated(log) {
		t.proposeKeyHorizon(log.KeyHorizon)
	}
}

func (t *tenant) isHorizonMisdated(log *groupstate.Log) bool {
	if log.KeyHorizon == 0 || t.leadership.clock.origin == 0 {
		return false
	}
	excess := t.measureHorizonExcess(log)
	// Without a date the log may have been restored, and ages that count from the restore give too late a date.
	return excess > horizonStep || excess < -horizonStep && log.KeyHorizonDate != 0
}

// measureHorizonExcess returns by how much the date of the key horizon is later than today's clocks would make it.
func (t *tenant) measureHorizonExcess(log *groupstate.Log) time.Duration {
	return time.Duration(log.GetKeyHorizonDate() - t.estimateDate(log.KeyHorizon))
}

func (t *tenant) proposeKeyHorizon(horizon int64) {
	log, date := t.getApplied(), t.estimateDate(horizon)
	// The commit times and the earlier date can each be from clocks that were behind, so date must precede neither.
	// Without an earlier date, the evidence is the elapsed clock, which omits outages, and the time that the cluster had
	// at the log's last commit or since this node's start.
	lastCommitStep := time.Duration(log.Timeline.Cuts.FindDate(log.LastTime) - t.estimateDate(log.LastTime+1))
	earlierStep := max(t.leadership.measureTimeLag(), lastCommitStep, t.set.clock.GetBackwardStep())
	if log.KeyHorizon != 0 {
		earlierStep = t.measureHorizonExcess(log)
	}
	backwardStep := max(time.Duration(log.Timeline.Cuts.FindDate(horizon)-date), earlierStep)
	if !t.leadership.isTimeReliable(backwardStep) { // With too early a date, a forgotten key could be stored again.
		return
	}
	t.confirmSettings(t.record, func(failure *fairlogv1.Failure) {
		if failure != nil {
			return
		}
		commands := groupstate.Batch{}.SetHorizon(t.logID, horizon)
		if t.leadership.clock.origin != 0 {
			commands = commands.DateHorizon(t.logID, horizon, date)
		}
		t.leadership.AddCommands(commands, nil)
	})
}

// estimateDate returns the current time minus the age of the newest key below horizon.
func (t *tenant) estimateDate(horizon int64) int64 {
	return t.set.clock.GetTrustedTime() - (t.leadership.getElapsed() - t.getApplied().Timeline.FindElapsed(horizon-1))
}

// isKeyExpired reports whether a key that was first sent at firstSentTime may have been forgotten.
// It reads no clock, so a brief clock fault cannot change the answer.
func (t *tenant) isKeyExpired(firstSentTime int64) bool {
	date := t.getApplied().GetKeyHorizonDate()
	return firstSentTime != 0 && date != 0 && firstSentTime-int64(clockSkewMargin) < date
}
