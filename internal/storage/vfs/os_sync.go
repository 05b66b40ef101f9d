package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// maxConcurrentSyncCount lets the syncs of many files share the device's cache flushes.
const maxConcurrentSyncCount = 32

// SyncContent syncs each file. One syncfs would also wait for the writes of all other programs on that filesystem.
func (f osFS) SyncContent(directory string, names []string) error {
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncCount)
	err := f.startSyncs(&syncs, directory, names)
	return errors.Join(err, syncs.Wait(), f.syncAncestors(directory))
}

// startSyncs follows symbolic links, as Open does.
func (f osFS) startSyncs(syncs *errgroup.Group, directory string, names []string) error {
	syncs.Go(func() error { return syncPath(directory) })
	for _, name := range names {
		path := filepath.Join(directory, name)
		information, err := os.Stat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist), name == MountPointName:
		case err != nil:
			return err
		case information.Mode().IsRegular():
			syncs.Go(func() error { return syncForeignFile(path, (*os.File).Sync) })
		case information.IsDir():
			childNames, err := f.List(path)
			if err = errors.Join(err, f.startSyncs(syncs, path, childNames)); err != nil {
				return err
			}
		}
	}
	return nil
}

// syncAncestors syncs the directories above path that are on its filesystem, and that this user may open.
func (osFS) syncAncestors(path string) error {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for parent := filepath.Dir(path); err == nil && parent != path; path, parent = parent, filepath.Dir(parent) {
		var own, above syscall.Stat_t
		if err = errors.Join(syscall.Stat(path, &own), syscall.Stat(parent, &above)); err != nil || own.Dev != above.Dev {
			break
		}
		if err = syncPath(parent); errors.Is(err, fs.ErrPermission) {
			err = nil
		}
	}
	return err
}

// syncForeignFile calls sync for a file that another process has written, and then evicts its pages. A failed writeback
// is reported only once, and leaves clean pages with content that the disk lacks. For the same reason the error
// does not wrap ENOSPC, after which a caller would repeat the sync.
func syncForeignFile(path string, sync func(*os.File) error) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) { // A bucket's objects are deleted concurrently.
		return nil
	} else if err != nil {
		return err
	}
	if err = sync(file); err != nil {
		err = fmt.Errorf("the disk can lack content of %q, so repeat any copy that has written it: %s", path, err.Error())
	}
	return errors.Join(err, osFile{file}.evictCleanPages(), file.Close())
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
