package leader

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/clock"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/storage"
)

const (
	// IdleClockInterval is the most of an idle group's elapsed time that a restart of all its replicas loses.
	IdleClockInterval = time.Minute
	// slewDivisor sets how much slower commit times advance while they are ahead of the cluster's time.
	slewDivisor = 64
	// maxSlewedTime is the lead that slower commit times correct, within about an hour. A larger one is cut out.
	maxSlewedTime = time.Minute
	// rewindSettleTime replaces clock.SettleTime for a time that lies before a recorded date, and differs from the elapsed clock.
	rewindSettleTime = 24 * time.Hour
)

// termClock is a leader's reading of its group's elapsed clock and of the cluster's time.
type termClock struct {
	// origin is the elapsed clock minus the loop's clock. It is 0 before the group's first reading.
	// The cluster's time then replaces it.
	origin int64
	// isDue is set from RequestClockEntry to the next reading.
	isDue bool
	// correctedTime is the sum of this term's age corrections. minCorrectableElapsed is the state's value at the start
	// of the term, or the reading of its last import.
	correctedTime, minCorrectableElapsed int64

	// The reading that the commands of the next entry share.
	isCurrent            bool
	readingCount         uint64
	clusterTime, elapsed int64
}

// logClock is a log's last commit time, and the reading that it came from.
type logClock struct {
	commitTime, elapsed int64
	readingCount        uint64
	hasAppend           bool // An append of this reading has commitTime.
}

func (leadership *Leadership) startClock() {
	if now := leadership.set.loop.Now(); leadership.state.Elapsed != 0 {
		// Replicas recognize this term's first reading only if it differs from the last one.
		leadership.clock.origin = max(leadership.state.TrackElapsed(now), leadership.state.Elapsed+1) - int64(now)
		leadership.clock.elapsed, leadership.clock.minCorrectableElapsed = leadership.state.Elapsed, leadership.state.GetMinCorrectableElapsed()
	}
}

// getElapsed returns the group's elapsed clock.
func (leadership *Leadership) getElapsed() int64 {
	if leadership.clock.origin == 0 {
		return leadership.set.clock.UnixNano()
	}
	return leadership.clock.origin + int64(leadership.set.loop.Now())
}

// measureTimeLag returns by how much the cluster's time is behind the elapsed clock. That clock started at the cluster's
// time and is never fast, so a positive result shows a wrong time unless the group began with clocks that were ahead.
func (leadership *Leadership) measureTimeLag() time.Duration {
	return time.Duration(leadership.getElapsed() - leadership.set.clock.GetTrustedTime())
}

// isTimeReliable reports whether the cluster's time may replace a date that is backwardStep ahead of it. The elapsed
// clock omits every outage, so clocks that are behind can still be ahead of it, and only its agreement is evidence.
func (leadership *Leadership) isTimeReliable(backwardStep time.Duration) bool {
	settleTime := clock.SettleTime
	if min(backwardStep, leadership.measureTimeLag().Abs()) > clock.SettleTime {
		settleTime = rewindSettleTime
	}
	return leadership.set.clock.GetConfirmedDuration() >= settleTime
}

// takeReading reads the clocks for the commands that follow, and adds the reading to the next entry.
func (leadership *Leadership) takeReading() {
	s, c := leadership.set, &leadership.clock
	c.isCurrent, c.isDue, c.readingCount, c.clusterTime = true, false, c.readingCount+1, s.clock.UnixNano()
	if c.origin == 0 {
		c.origin = c.clusterTime - int64(s.loop.Now())
	}
	c.elapsed = leadership.getElapsed()
	leadership.next.draft.Commands = leadership.next.draft.Commands.SetElapsed(c.elapsed)
}

// RequestClockEntry commits the elapsed clock soon. A restarted replica has lost the time since the last such entry.
// With full disks a term commits only its first reading, which the replicas compare with their own.
func (leadership *Leadership) RequestClockEntry() {
	if leadership.clock.isDue = true; leadership.spaceLevel == storage.SpaceFull && leadership.clock.readingCount == 0 {
		leadership.recordIdleTime()
	}
}

// recordIdleTime commits the elapsed clock if no append has done so for IdleClockInterval.
func (leadership *Leadership) recordIdleTime() {
	if len(leadership.state.Logs) > 0 && (leadership.clock.isDue || leadership.getElapsed()-leadership.clock.elapsed >= int64(IdleClockInterval)) {
		leadership.takeReading()
		leadership.clock.isCurrent = false
	}
}

// resumeClock makes the tenant's commit times continue those of log, which is in this group.
func (t *tenant) resumeClock(log *groupstate.Log) {
	t.clock = logClock{commitTime: log.LastTime, elapsed: log.Timeline.FindElapsed(log.LastTime)}
}

// assignCommitTime returns the commit time of the tenant's next command, which is above those of earlier entries.
// Its date is the cluster's time, unless the log is ahead of that. One log's commit times never affect another's.
func (t *tenant) assignCommitTime() int64 {
	reading := &t.leadership.clock
	if !reading.isCurrent {
		t.leadership.takeReading()
	}
	if t.clock.readingCount != reading.readingCount {
		commitTime := t.getApplied().Timeline.Cuts.FindCommitTime(reading.clusterTime)
		commitTime = max(commitTime, t.clock.continueTo(reading.elapsed))
		t.clock = logClock{commitTime: commitTime, elapsed: reading.elapsed, readingCount: reading.readingCount}
	}
	return t.clock.commitTime
}

// assignAppendTime is assignCommitTime for an append. The result is above that of every earlier
// append, so that a key horizon, which is a commit time, can follow a trim between any two.
func (t *tenant) assignAppendTime() int64 {
	t.assignCommitTime()
	if t.clock.hasAppend && t.set.metadata.HasFormatVersion(metadata.FormatVersion3) { // Only tests run below it, to write the logs of earlier releases.
		t.clock.commitTime++
	}
	t.clock.hasAppend = true
	return t.clock.commitTime
}

// continueTo returns the lowest next commit time when the group's elapsed clock shows elapsed.
func (c *logClock) continueTo(elapsed int64) int64 {
	var interval int64
	if c.commitTime != 0 {
		interval = elapsed - c.elapsed
	}
	return c.commitTime + max(interval-interval/slewDivisor, 1)
}

// cutFutureTimes gives the appends of log that are dated in the future the current date, and makes later dates right.
func (t *tenant) cutFutureTimes(log *groupstate.Log) {
	if log.Timeline.IsEmpty() || t.phase != groupstate.Active {
		return
	}
	startTime := log.Timeline.Cuts.FindCommitTime(t.set.clock.GetTrustedTime())
	excess := time.Duration(t.clock.continueTo(t.leadership.getElapsed()) - startTime)
	if excess <= maxSlewedTime || !t.leadership.isTimeReliable(excess) {
		return
	}
	endTime := t.assignCommitTime()
	t.leadership.clock.isCurrent = false
	t.leadership.AddCommands(groupstate.Batch{}.CutTime(t.logID, startTime, endTime), nil)
}

// findCommitTimeOfAge returns a commit time below which the applied appends and fences are at least ageNs old.
func (t *tenant) findCommitTimeOfAge(ageNs int64) int64 {
	return t.getApplied().Timeline.FindCommitTime(t.leadership.getElapsed() - ageNs)
}

// DetachLog returns a copy of log with the current ages of its appends and fences, for Import.Activate in another group.
func (leadership *Leadership) DetachLog(log *groupstate.Log) *groupstate.Log {
	exported, elapsed := *log, leadership.getElapsed()
	if log.Timeline.IsEmpty() {
		exported.AssumeCommitTimes(elapsed)
	}
	return exported.Detach(elapsed)
}
