package leader

import (
	"cmp"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

const (
	// horizonStep is the least advance of a key horizon that is worth an entry.
	horizonStep = 10 * time.Minute
	// clockSkewMargin is how far a client's clock may be ahead without a forgotten key being taken for an unsent one.
	clockSkewMargin = time.Hour
)

// computeKeyHorizon returns the commit time below which the keys of log may be forgotten.
func (t *tenant) computeKeyHorizon(log *groupstate.Log) int64 {
	// Without max_key_age, a key outlives both its records and key_retention.
	horizon := t.findCommitTimeOfAge(cmp.Or(t.record.MaxKeyAgeNs, t.record.KeyRetentionNs) + int64(clockSkewMargin))
	if t.record.MaxKeyAgeNs == 0 && log.Start.Offset < log.EndOffset {
		horizon = min(horizon, log.Start.PreviousCommitTime)
	}
	return min(horizon, log.LastTime+1) // An unapplied append can have this commit time.
}

// expireKeys advances the key horizon of log.
func (t *tenant) expireKeys(log *groupstate.Log) {
	horizon := t.computeKeyHorizon(log)
	expiresAllKeys := horizon > log.LastTime && horizon > log.KeyHorizon
	isWorthAnEntry := expiresAllKeys || horizon >= log.KeyHorizon+int64(horizonStep)
	expiresAnyKey := log.FirstTime != 0 && horizon > log.FirstTime
	if !isWorthAnEntry || !expiresAnyKey || !t.set.clock.IsSettled() {
		return
	}
	t.confirmSettings(t.record, func(failure *fairlogv1.Failure) {
		if failure != nil {
			return
		}
		commands := groupstate.Batch{}.SetHorizon(t.logID, horizon)
		if t.term.clock.origin != 0 {
			commands = commands.DateHorizon(t.logID, horizon, t.estimateWriteTime(horizon))
		}
		t.term.AddCommands(commands, nil)
	})
}

// estimateWriteTime returns the current time minus the age of commitTime.
func (t *tenant) estimateWriteTime(commitTime int64) int64 {
	return t.set.clock.GetTrustedTime() - (t.term.getElapsed() - t.getApplied().Timeline.FindElapsed(commitTime))
}

// isKeyExpired reports whether a key that was first sent at firstSentTime may have been forgotten.
//
// That depends on the true time at which the last forgotten key was written. There are three estimates of it, from
// the clocks at the write, at the expiry and now. Their median is right if the clocks were wrong at only one.
func (t *tenant) isKeyExpired(firstSentTime int64) bool {
	if t.mayHaveLostKey(firstSentTime) {
		return true
	}
	log, sentTime := t.getApplied(), firstSentTime-int64(clockSkewMargin)
	if firstSentTime == 0 || log.KeyHorizon == 0 {
		return false
	}
	isExpiredByCommitTime := sentTime < log.KeyHorizon
	if log.KeyHorizonDate == 0 || isExpiredByCommitTime == (sentTime < log.KeyHorizonDate) {
		return isExpiredByCommitTime
	}
	return sentTime < t.estimateWriteTime(log.KeyHorizon)
}

// mayHaveLostKey reports whether a recovery can have kept an append of firstSentTime without its key.
func (t *tenant) mayHaveLostKey(firstSentTime int64) bool {
	return firstSentTime != 0 && len(t.record.Epochs) > 0 &&
		firstSentTime < metadata.GetLostKeyTime(t.record, t.set.clock.UnixNano())
}
