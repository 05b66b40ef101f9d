package storage

import (
	"errors"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// calibrationName is the file that the I/O scheduler overwrites to measure the disk. It is removed while it is open.
const calibrationName = "calibration" + vfs.TemporarySuffix

var errCalibrationSuspended = errors.New("the store has stopped or is low on space")

// enableCalibration gives the I/O scheduler its file. Without the file, the node runs with the declared limits alone.
func (s *Store) enableCalibration() {
	path, loop := s.directory.getPath(calibrationName), s.options.Loop
	file, err := s.options.FS.Open(path, vfs.Create|vfs.Direct)
	if err == nil {
		s.calibrationFile, err = file, s.options.FS.Remove(path)
	}
	if err != nil {
		s.options.Logger.Warn("the disk's limits cannot be measured", "error", err)
		return
	}
	buffer := vfs.AllocateAligned(ioscheduler.OperationBytes)
	s.ioScheduler.EnableCalibration(func(sizeBytes int, done func(start, end time.Duration, err error)) {
		var start, end time.Duration
		err := errCalibrationSuspended
		isAllowed := !s.isStopped && s.space.Level == SpaceAvailable // A copy-on-write filesystem takes new blocks for each write.
		loop.Go(func() {
			if isAllowed {
				start = loop.Now()
				_, err = file.WriteAt(buffer[:sizeBytes], 0)
				end = loop.Now()
			}
		}, func() { done(start, end, err) })
	})
}
