package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// unreadableCheckpoints is the number of checkpoint intervals after which a read error counts as lasting.
const unreadableCheckpoints = 20

// failedRead is a read that got EIO.
type failedRead struct {
	path      string
	offset    int64
	sizeBytes int
}

// indexReadMonitor is a filesystem that records a failed read of a file of either index. No peer can repair those.
type indexReadMonitor struct {
	vfs.FS
	failed     atomic.Pointer[failedRead] // The first since the last check ended.
	isChecking bool                       // Only the loop uses it.
}

type monitoredFile struct {
	vfs.File
	monitor *indexReadMonitor
	path    string
}

func (m *indexReadMonitor) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := m.FS.Open(path, flags)
	if extension := filepath.Ext(path); err != nil || extension != ".index" && extension != ".run" {
		return file, err
	}
	return monitoredFile{file, m, path}, nil
}

func (f monitoredFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if errors.Is(err, syscall.EIO) {
		f.monitor.failed.CompareAndSwap(nil, &failedRead{f.path, offset, len(data)})
	}
	return count, err
}

// checkFailedRead repeats a failed read of an index after a delay. If it fails again although the disk can read
// another file, the index is damaged. It runs in each tick.
func (s *Store) checkFailedRead() {
	monitor, failed := &s.indexReads, s.indexReads.failed.Load()
	if failed == nil || monitor.isChecking {
		return
	}
	monitor.isChecking = true
	s.loop.After(s.getUnreadableDelay(), func() {
		var damage error
		s.ioScheduler.Go(ioscheduler.SmallRead, failed.sizeBytes, func() { damage = s.repeatFailedRead(failed) }, func() {
			monitor.isChecking = false
			monitor.failed.Store(nil)
			if damage != nil {
				s.stopWithError(damage)
			}
		})
	})
}

// checkFailedOpen is checkFailedRead for an Open that has failed. It blocks for the delay, and returns the damage or nil.
func (s *Store) checkFailedOpen() error {
	failed := s.indexReads.failed.Load()
	if failed == nil || s.repeatFailedRead(failed) == nil {
		return nil
	}
	s.options.Logger.Warn("cannot read an index; the directory is quarantined if that lasts", "path", failed.path, "delay", s.getUnreadableDelay())
	select {
	case <-s.options.Interrupt:
		return nil
	case <-time.After(s.getUnreadableDelay()):
		return s.repeatFailedRead(failed)
	}
}

func (s *Store) getUnreadableDelay() time.Duration {
	return unreadableCheckpoints * s.options.CheckpointInterval
}

// repeatFailedRead blocks. It returns an error that wraps vfs.ErrCorrupt if only that read fails, and otherwise nil.
func (s *Store) repeatFailedRead(failed *failedRead) error {
	err := vfs.ProbeRange(s.directory.fs, failed.path, failed.offset, failed.sizeBytes)
	if !errors.Is(err, syscall.EIO) || vfs.ProbeRange(s.directory.fs, s.directory.getPath(identityName), 0, 1) != nil {
		return nil
	}
	return fmt.Errorf("%w: %d bytes of %q at offset %d are still unreadable after %v: %w",
		vfs.ErrCorrupt, failed.sizeBytes, failed.path, failed.offset, s.getUnreadableDelay(), err)
}
