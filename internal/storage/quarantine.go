package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/hollowmere/fairlog/internal/storage/ioscheduler"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// Quarantine durably marks directory, so that the next Open moves its content aside and continues
// as an empty node. It blocks, and may be called from any goroutine.
func Quarantine(filesystem vfs.FS, directory, reason string) error {
	file, err := filesystem.Open(filepath.Join(directory, markerName), vfs.Create)
	if err == nil {
		// The marker's existence is what counts, so a full disk does not prevent it.
		if _, err = file.WriteAt([]byte(reason+"\n"), 0); err == nil || vfs.IsNoSpace(err) {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close(), filesystem.SyncDirectory(directory))
	}
	if err != nil {
		return fmt.Errorf("mark data directory %q for quarantine: %w", directory, err)
	}
	return nil
}

// moveContentAside moves the content, and then the marker, to quarantined/N. N is the lowest
// number without a marker, so a later call completes an interrupted one.
func (d dataDirectory) moveContentAside() (destination string, err error) {
	if err := d.removeReserve(generalReserve); err != nil && !vfs.IsNoSpace(err) {
		return "", err
	}
	for number := 1; ; number++ {
		destination = filepath.Join(d.getPath(quarantinedName), strconv.Itoa(number))
		if err := d.retryWithoutReserves(func() error { return d.fs.MakeDirectory(destination) }); err != nil {
			return "", err
		}
		names, err := d.fs.List(destination)
		if err != nil {
			return "", err
		}
		if !slices.Contains(names, markerName) {
			break
		}
	}
	names, err := d.fs.List(d.path)
	if err != nil {
		return "", err
	}
	content := slices.DeleteFunc(names, func(name string) bool { return !isContentName(name) })
	for _, batch := range [][]string{content, {markerName}} {
		for _, name := range batch {
			target := filepath.Join(destination, name)
			if err := d.retryWithoutReserves(func() error {
				if err := d.fs.Remove(target); err != nil {
					return err
				}
				return d.fs.Rename(d.getPath(name), target)
			}); err != nil {
				return "", err
			}
		}
		if err := d.retryWithoutReserves(func() error {
			return errors.Join(d.fs.SyncDirectory(destination), d.fs.SyncDirectory(d.path))
		}); err != nil {
			return "", err
		}
	}
	return destination, nil
}

// HasQuarantined reports whether the directory holds content that was moved aside.
func (s *Store) HasQuarantined() bool { return s.hasQuarantined }

// RefreshQuarantined checks, in the background, whether the operator has removed that content.
func (s *Store) RefreshQuarantined() {
	if s.isListingQuarantined || s.isStopped {
		return
	}
	s.isListingQuarantined = true
	var names []string
	var err error
	s.loop.Go(func() { names, err = s.directory.fs.List(s.directory.path) }, func() {
		s.isListingQuarantined = false
		s.hasQuarantined = s.hasQuarantined && (err != nil || slices.Contains(names, quarantinedName))
	})
}

// DeleteQuarantined removes, in the background, the content that was moved aside, if any. HasQuarantined stays true
// until the removal is durable, so the next call repeats a failed one.
func (s *Store) DeleteQuarantined() {
	if !s.hasQuarantined || s.isDeletingQuarantined || s.isStopped {
		return
	}
	s.isDeletingQuarantined = true
	path := s.directory.getPath(quarantinedName)
	var err error
	s.ioScheduler.Go(ioscheduler.Maintenance, vfs.BlockBytes, func() {
		if err = s.directory.fs.Remove(path); err == nil {
			err = s.directory.fs.SyncDirectory(s.directory.path)
		}
	}, func() {
		if s.isDeletingQuarantined, s.hasQuarantined = false, err != nil; err != nil {
			s.options.Logger.Warn("cannot delete quarantined data; the deletion will be retried", "path", path, "error", err)
		}
	})
}
