package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// ErasureDeadline is the time within which a dropped log should have left every file of the directory.
	ErasureDeadline = 24 * time.Hour
	// The pause after an erasure is erasurePauseFactor times its duration, and at most half of what that leaves of the deadline.
	erasurePauseFactor = 10
	// After erasureGraceCheckpoints checkpoint intervals, an erasure no longer waits for retention or for lagging followers.
	erasureGraceCheckpoints = 200
	// An erasure starts erasureDelayCheckpoints checkpoint intervals after its first drop, so that it also covers the
	// RequestErasure of the same deletion. Only ticks count, because a paused process makes no request.
	erasureDelayCheckpoints = 3
	// An erasure on a full disk stops below erasureSegmentCount segments of free space, and starts only with twice that.
	erasureSegmentCount = 3
	// unindexedLogID is the ID of no log.
	unindexedLogID = 0
)

type erasureStage int

const (
	erasureIdle     erasureStage = iota
	leavingSegments              // The WAL's end is still in a retired segment.
	erasingRecords
	erasingKeys
	removingSegments
	syncingRemovals
)

// erasureState describes the one erasure that can run. It covers the logs that were dropped before its
// start. The list of those is in the checkpoint, so a restart begins the erasure again.
type erasureState struct {
	stage       erasureStage
	logCount    int    // Of all shards.
	walPosition uint64 // End of the retired segments.
	startTime   time.Duration
	dropTime    time.Duration // Of its oldest log. It can be negative.
	nextTime    time.Duration // No erasure starts earlier.
	delay       time.Duration // The sum of the tick intervals since the first drop.
}

// DescribeErasure returns the number of dropped logs that may remain in files, and the time since the first
// was dropped. Quarantined content, which can hold any log, counts as one.
func (s *Store) DescribeErasure() (logCount int, oldestAge time.Duration) {
	s.loop.PauseSiblings()
	for _, shard := range s.Shards {
		if dropped := shard.Logs.ListDroppedLogs(); len(dropped) > 0 {
			logCount, oldestAge = logCount+len(dropped), max(oldestAge, dropped[0].GetAge(s.loop))
		}
	}
	if s.hasQuarantined {
		logCount++
	}
	return logCount, oldestAge
}

// RequestErasure erases the WAL records that no log has indexed and that the engine no longer retains. The result
// stays in logstore.Store.ListDroppedLogs until they, and all logs that any shard dropped earlier, are erased.
func (s *Shard) RequestErasure() logstore.DroppedLog {
	s.Logs.Drop(unindexedLogID)
	dropped := s.Logs.ListDroppedLogs()
	return dropped[len(dropped)-1]
}

// IsErasing reports whether an erasure is running, which needs all earlier WAL segments to be reclaimed.
func (s *Store) IsErasing() bool { return s.erasure.stage != erasureIdle }

// IsErasureOverdue reports whether an erasure has waited for so long that lagging replicas must keep no WAL.
func (s *Store) IsErasureOverdue() bool {
	return s.erasure.stage > leavingSegments && s.loop.Now()-s.erasure.startTime > erasureGraceCheckpoints*s.options.CheckpointInterval
}

// GetErasureDeadlinePosition returns the position below which a checkpoint must retain nothing that can be fetched again,
// because an overdue erasure has used half of ErasureDeadline. Otherwise it returns 0.
func (s *Store) GetErasureDeadlinePosition() uint64 {
	if s.IsErasureOverdue() && s.loop.Now()-s.erasure.dropTime > ErasureDeadline/2 {
		return s.erasure.walPosition
	}
	return 0
}

// hasRoomForErasure reports whether the WAL can replace its segments instead of recycling them, and files can be rewritten.
// A large disk has that room also at the level SpaceFull.
func (s *Store) hasRoomForErasure() bool {
	neededBytes := erasureSegmentCount * s.history.segmentBytes
	if s.erasure.stage == erasureIdle {
		neededBytes *= 2
	}
	return s.space.Level != SpaceFull || s.loop.Now() >= s.space.fullUntil && s.space.FreeBytes >= neededBytes
}

// advanceErasure runs in each tick.
func (s *Store) advanceErasure() {
	state := &s.erasure
	if !s.hasRoomForErasure() {
		if state.stage != erasureIdle && state.stage != syncingRemovals {
			s.endErasure(false)
		}
		return
	}
	if s.IsErasureOverdue() {
		for _, shard := range s.Shards {
			shard.Logs.ForceErasure()
		}
	}
	switch state.stage {
	case erasureIdle:
		if !s.containsShard(func(shard *Shard) bool { return len(shard.Logs.ListDroppedLogs()) > 0 }) {
			state.delay = 0
		} else if state.delay += s.getTickInterval(); state.delay >= erasureDelayCheckpoints*s.options.CheckpointInterval && s.loop.Now() >= state.nextTime {
			s.startErasure()
		}
	case leavingSegments:
		if s.WAL.LeaveRetiredSegment() {
			for _, shard := range s.Shards {
				shard.Logs.StartErasure(state.walPosition)
			}
			state.stage = erasingRecords
		}
	case erasingRecords:
		if !s.containsShard(func(shard *Shard) bool { return !shard.Logs.IsErased() }) {
			state.stage = erasingKeys
		}
	case erasingKeys:
		if !s.containsShard(func(shard *Shard) bool { return shard.Keys.HasErasedKeys() }) {
			state.stage = removingSegments
		}
	case removingSegments:
		if !s.WAL.HasRetiredFiles() {
			s.syncRemovals()
		}
	case syncingRemovals:
	}
}

func (s *Store) startErasure() {
	_, oldestAge := s.DescribeErasure()
	s.erasure = erasureState{stage: leavingSegments, walPosition: s.WAL.RetireSegments(), startTime: s.loop.Now(), dropTime: s.loop.Now() - oldestAge}
	for _, shard := range s.Shards {
		dropped, isDropped := shard.Logs.ListDroppedLogs(), map[uint64]bool{}
		for _, log := range dropped {
			isDropped[log.ID] = true
		}
		shard.erasedLogCount, s.erasure.logCount = len(dropped), s.erasure.logCount+len(dropped)
		shard.Keys.SetErasedLogs(func(logID uint64) bool { return isDropped[logID] || isDropped[logstore.UnknownLogID] })
	}
}

func (s *Store) syncRemovals() {
	s.erasure.stage = syncingRemovals
	var err error
	s.loop.Go(func() {
		err = s.directory.fs.SyncDirectory(s.directory.getPath(walName))
		for _, shard := range s.Shards {
			err = errors.Join(err, s.directory.fs.SyncDirectory(shard.getIndexPath(logsName)), s.directory.fs.SyncDirectory(shard.getIndexPath(keysName)))
		}
	}, func() {
		switch {
		case err == nil:
			s.options.Logger.Info("erased dropped logs", "log_count", s.erasure.logCount, "duration", s.loop.Now()-s.erasure.startTime)
			s.endErasure(true)
		case vfs.IsNoSpace(err):
			s.erasure.stage = removingSegments
		default:
			s.stopWithError(fmt.Errorf("sync the removals of an erasure: %w", err))
		}
	})
}

func (s *Store) endErasure(isComplete bool) {
	s.WAL.CancelRetirement()
	for _, shard := range s.Shards {
		if !isComplete {
			shard.erasedLogCount = 0
		}
		shard.Keys.SetErasedLogs(nil)
		shard.Logs.EndErasure(shard.erasedLogCount)
	}
	now := s.loop.Now()
	duration := now - s.erasure.startTime
	s.erasure = erasureState{nextTime: now + min(erasurePauseFactor*duration, (ErasureDeadline-2*duration)/2)}
}
