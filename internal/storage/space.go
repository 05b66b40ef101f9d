package storage

import (
	"fmt"
	"time"
)

// SpaceLevel says which writes the free space allows.
type SpaceLevel int

const (
	// SpaceAvailable allows all writes.
	SpaceAvailable SpaceLevel = iota
	// SpaceLow refuses bulk appends and the largest tenants.
	SpaceLow
	// SpaceFull allows only trims, votes and fences.
	SpaceFull
)

func (l SpaceLevel) String() string { return [...]string{"available", "low", "full"}[l] }

const (
	// Space is full below min(maxFullBytes, total size / fullDivisor), and low below lowFactor times that.
	maxFullBytes = 512 << 20
	fullDivisor  = 32
	lowFactor    = 4
	// nearlyLowFactor is lowFactor for Space.IsNearlyLow.
	nearlyLowFactor = 2 * lowFactor

	// noSpaceHoldTime is how long the level stays SpaceFull after ENOSPC, whatever the filesystem reports.
	noSpaceHoldTime = time.Second
)

// Space describes the disk of a data directory.
type Space struct {
	UsedBytes             uint64 // By the WAL, the indexes and the reserve of this directory.
	FreeBytes, TotalBytes uint64 // Of the filesystem.
	Level                 SpaceLevel
	// IsNearlyLow precedes SpaceLow, so that writes which must never cause that level can stop in time.
	IsNearlyLow bool
	// SpareBytes is the part of FreeBytes that can be used before IsNearlyLow is set.
	SpareBytes uint64
}

// backlogSpaceDivisor leaves room for the backlogs of the other leaders that write to the disk.
const backlogSpaceDivisor = 8

// IsFilledBy reports whether a backlog of sizeBytes takes so much of SpareBytes that writers must give way to its work.
func (s Space) IsFilledBy(sizeBytes uint64) bool { return sizeBytes > s.SpareBytes/backlogSpaceDivisor }

type spaceState struct {
	Space
	fullUntil    time.Duration
	isRefreshing bool
	canFreeSpace bool // The result of Store.canFreeSpace at the last update.
	reserves     reserveSet
}

// GetSpace returns the state of the disk, which is at most about 100 ms old.
func (s *Store) GetSpace() Space { return s.space.Space }

// getFullBytes returns the free space below which the level is SpaceFull.
func (s *Store) getFullBytes() uint64 {
	return max(min(maxFullBytes, s.space.TotalBytes/fullDivisor), s.history.segmentBytes)
}

func (s *Store) initializeSpace() error {
	if err := s.loadReserves(); err != nil {
		return err
	}
	freeBytes, totalBytes, err := s.directory.fs.GetSpace(s.directory.path)
	if err == nil {
		s.updateSpace(freeBytes, totalBytes)
	}
	return err
}

func (s *Store) refreshSpace() {
	if s.space.isRefreshing {
		return
	}
	s.space.isRefreshing = true
	var freeBytes, totalBytes uint64
	var err error
	s.loop.Go(func() { freeBytes, totalBytes, err = s.directory.fs.GetSpace(s.directory.path) }, func() {
		s.space.isRefreshing = false
		if err != nil {
			s.stopWithError(fmt.Errorf("read free space: %w", err))
		}
		if s.isStopped {
			return
		}
		s.updateSpace(freeBytes, totalBytes)
		s.restoreReserve()
	})
}

func (s *Store) updateSpace(freeBytes, totalBytes uint64) {
	space := &s.space
	logs, keys := s.GetIndexStats()
	space.canFreeSpace = s.canFreeSpace()
	space.FreeBytes, space.TotalBytes = freeBytes, totalBytes
	space.UsedBytes = s.WAL.GetDiskBytes() + logs.IndexBytes + logs.CompactedBytes + keys.DiskBytes
	for _, sizeBytes := range space.reserves.sizes {
		space.UsedBytes += sizeBytes
	}
	// Leaving a level takes an eighth more space than entering it.
	isBelow := func(level SpaceLevel, thresholdBytes uint64) bool {
		return freeBytes < thresholdBytes || space.Level >= level && freeBytes < thresholdBytes+thresholdBytes/8
	}
	level := SpaceAvailable
	if isBelow(SpaceFull, s.getFullBytes()) || s.loop.Now() < space.fullUntil {
		level = SpaceFull
	} else if isBelow(SpaceLow, lowFactor*s.getFullBytes()) {
		level = SpaceLow
	}
	space.IsNearlyLow = freeBytes < nearlyLowFactor*s.getFullBytes()
	space.SpareBytes = freeBytes - min(freeBytes, nearlyLowFactor*s.getFullBytes())
	if level != space.Level {
		s.options.Logger.Warn("disk space level changed", "space", level.String(), "free_bytes", freeBytes)
		space.Level = level
		s.WAL.SetSpaceLow(level != SpaceAvailable)
		for _, shard := range s.Shards {
			shard.Logs.SetSpaceLow(level != SpaceAvailable)
		}
	}
	s.WAL.SetSpaceFull(level == SpaceFull && (s.erasure.stage == erasureIdle || !s.hasRoomForErasure()))
}

// recordNoSpace reacts to ENOSPC. needsReserve says that required work cannot proceed.
func (s *Store) recordNoSpace(needsReserve bool) {
	s.space.fullUntil = s.loop.Now() + noSpaceHoldTime
	s.updateSpace(s.space.FreeBytes, s.space.TotalBytes)
	if needsReserve {
		s.releaseReserve()
	}
}
