package storage

import (
	"fmt"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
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

	// The reserve file is removed when a checkpoint or the WAL cannot proceed, and the restart
	// reserve when Open cannot record the boot.
	reserveSegments        = 2
	maxRestartReserveBytes = 256 << 10

	// noSpaceHoldTime is how long the level stays SpaceFull after ENOSPC, whatever the filesystem reports.
	noSpaceHoldTime = time.Second
)

// Space describes the disk of a data directory.
type Space struct {
	UsedBytes             uint64 // By the WAL, the indexes and the reserve of this directory.
	FreeBytes, TotalBytes uint64 // Of the filesystem.
	Level                 SpaceLevel
}

type spaceState struct {
	Space
	fullUntil     time.Duration
	isRefreshing  bool
	hasReserve    bool
	isReserveBusy bool // A job creates or removes the reserve.
	// lacksRestartReserve is true after a boot without space for that file, until a job recreates it.
	lacksRestartReserve bool
}

// GetSpace returns the state of the disk, which is at most about 100 ms old.
func (s *Store) GetSpace() Space { return s.space.Space }

func (s *Store) getReserveBytes() uint64 { return reserveSegments * s.history.segmentBytes }

// getFullBytes returns the free space below which the level is SpaceFull.
func (s *Store) getFullBytes() uint64 {
	return max(min(maxFullBytes, s.space.TotalBytes/fullDivisor), s.history.segmentBytes)
}

// ensureRestartReserve creates the restart reserve if it is missing. ENOSPC gives isLacking, not an error. It blocks.
func (d dataDirectory) ensureRestartReserve(segmentBytes uint64) (isLacking bool, err error) {
	path, expectedBytes := d.getPath(restartReserveName), int64(min(maxRestartReserveBytes, segmentBytes))
	if sizeBytes, _ := vfs.GetFileSize(d.fs, path); sizeBytes < expectedBytes {
		err = vfs.AllocateFile(d.fs, path, expectedBytes)
	}
	if vfs.IsNoSpace(err) {
		return true, nil
	}
	return false, err
}

// retryWithoutReserves calls write. After each ENOSPC, it removes a reserve file and calls write again. It blocks.
func (d dataDirectory) retryWithoutReserves(write func() error) error {
	err := write()
	for _, name := range []string{restartReserveName, reserveName} {
		if vfs.IsNoSpace(err) {
			if err = d.fs.Remove(d.getPath(name)); err == nil {
				err = write()
			}
		}
	}
	return err
}

func (s *Store) recreateRestartReserve() {
	s.space.lacksRestartReserve = false
	segmentBytes := s.history.segmentBytes
	var isLacking bool
	var err error
	s.loop.Go(func() { isLacking, err = s.directory.ensureRestartReserve(segmentBytes) }, func() {
		if s.space.lacksRestartReserve = isLacking; err != nil {
			s.stopWithError(err)
		}
	})
}

func (s *Store) initializeSpace() (err error) {
	filesystem := s.directory.fs
	if s.space.lacksRestartReserve, err = s.directory.ensureRestartReserve(s.history.segmentBytes); err != nil {
		return err
	}
	sizeBytes, _ := vfs.GetFileSize(filesystem, s.directory.getPath(reserveName))
	s.space.hasReserve = uint64(sizeBytes) >= s.getReserveBytes()
	freeBytes, totalBytes, err := filesystem.GetSpace(s.directory.path)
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
		if s.space.lacksRestartReserve && s.space.Level != SpaceFull {
			s.recreateRestartReserve()
		}
		if !s.space.hasReserve && s.space.Level != SpaceFull && freeBytes > 2*s.getFullBytes()+s.getReserveBytes() {
			s.setReserve(true)
		}
	})
}

func (s *Store) updateSpace(freeBytes, totalBytes uint64) {
	space, logs := &s.space, s.Logs.GetStats()
	space.FreeBytes, space.TotalBytes = freeBytes, totalBytes
	space.UsedBytes = s.WAL.GetDiskBytes() + logs.IndexBytes + logs.CompactedBytes + s.Keys.GetStats().DiskBytes
	if space.hasReserve {
		space.UsedBytes += s.getReserveBytes()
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
	if level != space.Level {
		s.options.Logger.Warn("disk space level changed", "space", level.String(), "free_bytes", freeBytes)
		space.Level = level
		s.WAL.SetSpaceLow(level != SpaceAvailable)
		s.Logs.SetSpaceLow(level != SpaceAvailable)
	}
}

// recordNoSpace reacts to ENOSPC. needsReserve says that required work cannot proceed.
func (s *Store) recordNoSpace(needsReserve bool) {
	s.space.fullUntil = s.loop.Now() + noSpaceHoldTime
	s.updateSpace(s.space.FreeBytes, s.space.TotalBytes)
	if needsReserve && s.space.hasReserve {
		s.setReserve(false)
	}
}

// setReserve creates or removes the reserve file in a job.
func (s *Store) setReserve(shouldExist bool) {
	if s.space.isReserveBusy {
		return
	}
	s.space.isReserveBusy = true
	path, sizeBytes := s.directory.getPath(reserveName), int64(s.getReserveBytes())
	var err error
	s.loop.Go(func() {
		if shouldExist {
			err = vfs.AllocateFile(s.directory.fs, path, sizeBytes)
		} else {
			err = s.directory.fs.Remove(path)
		}
	}, func() {
		s.space.isReserveBusy = false
		switch {
		case err == nil:
			s.space.hasReserve = shouldExist
		case vfs.IsNoSpace(err):
			s.recordNoSpace(false)
		default:
			s.stopWithError(err)
		}
	})
}
