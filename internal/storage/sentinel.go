package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	initialSentinelName = "initial"
	sentinelNameFormat  = "%x-%x" // Boot ID and durable WAL position.
	// sentinelSyncInterval bounds the renames that a power loss can undo.
	sentinelSyncInterval = time.Second
)

// sentinelState describes an empty file that is renamed in each tick in which the WAL has advanced. A restore over the
// existing files can keep all their inodes, but it must create the sentinel's earlier name, which changes the
// directory's fingerprint. See journal/disk-identity.md.
type sentinelState struct {
	name         string
	isRenaming   bool
	nextSyncTime time.Duration
}

// computeFingerprint returns the sum of the inode values of the identity file and the sentinels, and the sentinels' names.
func (d dataDirectory) computeFingerprint() (fingerprint uint64, sentinelNames []string, err error) {
	if sentinelNames, err = d.fs.List(d.getPath(sentinelDirectoryName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, nil, err
	}
	fingerprint, err = d.fs.GetInode(d.getPath(identityName))
	for _, name := range sentinelNames {
		inode, inodeErr := d.fs.GetInode(d.getSentinelPath(name))
		fingerprint, err = fingerprint+inode, errors.Join(err, inodeErr)
	}
	return fingerprint, sentinelNames, err
}

func (d dataDirectory) getSentinelPath(name string) string {
	return filepath.Join(d.path, sentinelDirectoryName, name)
}

// resetSentinel durably replaces all sentinels by one with initialSentinelName, and returns the new fingerprint.
func (d dataDirectory) resetSentinel() (fingerprint uint64, err error) {
	path := d.getPath(sentinelDirectoryName)
	if err := errors.Join(d.fs.Remove(path), d.fs.MakeDirectory(path)); err != nil {
		return 0, err
	}
	if err := vfs.WriteFileAtomically(d.fs, d.getSentinelPath(initialSentinelName), nil); err != nil {
		return 0, err
	}
	fingerprint, _, err = d.computeFingerprint()
	return fingerprint, err
}

// detectCopy compares the directory's fingerprint with the one in the boot history, and ensures that there is one sentinel.
func (s *Store) detectCopy() error {
	fingerprint, sentinelNames, err := s.directory.computeFingerprint()
	if err != nil {
		return err
	}
	s.isCopy, s.sentinel.name = fingerprint != s.history.fingerprint, initialSentinelName
	if len(sentinelNames) == 1 {
		s.sentinel.name = sentinelNames[0]
		s.isCopy = s.isCopy || s.isSentinelAheadOfWAL()
	} else if err := s.directory.retryWithoutReserves(func() (err error) {
		fingerprint, err = s.directory.resetSentinel()
		return err
	}); err != nil {
		return err
	}
	s.fingerprint, s.history.fingerprint = fingerprint, fingerprint
	if s.isCopy {
		s.history.fingerprint = 0
	}
	return nil
}

// isSentinelAheadOfWAL detects the restore of a backup without a sentinel, which was renamed while the backup ran.
func (s *Store) isSentinelAheadOfWAL() bool {
	var bootID, position uint64
	_, _ = fmt.Sscanf(s.sentinel.name, sentinelNameFormat, &bootID, &position) // initialSentinelName leaves position at 0.
	epochs := s.WAL.GetEpochs()
	return position > 0 && (len(epochs) == 1 || position > epochs[len(epochs)-2].EndPosition)
}

// advanceSentinel gives the sentinel its current name, in a job.
func (s *Store) advanceSentinel() {
	state, directory, now := &s.sentinel, s.directory, s.loop.Now()
	oldName, newName := state.name, fmt.Sprintf(sentinelNameFormat, s.history.boots[len(s.history.boots)-1].id, s.WAL.GetDurablePosition())
	if state.isRenaming || newName == oldName {
		return
	}
	state.isRenaming = true
	shouldSync := now >= state.nextSyncTime
	if shouldSync {
		state.nextSyncTime = now + sentinelSyncInterval
	}
	var renameErr, syncErr error
	s.loop.Go(func() {
		if renameErr = directory.fs.Rename(directory.getSentinelPath(oldName), directory.getSentinelPath(newName)); renameErr == nil && shouldSync {
			syncErr = directory.fs.SyncDirectory(directory.getPath(sentinelDirectoryName))
		}
	}, func() {
		if state.isRenaming = false; renameErr == nil {
			state.name = newName
		}
		if err := errors.Join(renameErr, syncErr); err != nil && !vfs.IsNoSpace(err) {
			s.stopWithError(err)
		}
	})
}
