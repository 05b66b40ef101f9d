package usagehistory

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// directory has one file for each block. One goroutine writes; any may read.
type directory struct {
	fs             vfs.FS
	path           string
	maxMinuteCount int
	names          atomic.Pointer[[]blockName] // Sorted. Copied on write.
	// renameMutex is held while the revision in a file's name differs from that in names.
	renameMutex sync.RWMutex
}

// loadNames lists the files, and removes those of interrupted writes. A missing directory is empty.
func (d *directory) loadNames() error {
	fileNames, err := d.fs.List(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	var names []blockName
	for _, fileName := range fileNames {
		if name, ok := parseBlockName(fileName); ok {
			names = append(names, name)
		} else if strings.HasSuffix(fileName, vfs.TemporarySuffix) {
			err = errors.Join(err, d.fs.Remove(filepath.Join(d.path, fileName)))
		}
	}
	d.names.Store(new(selectLatestRevisions(slices.Clone(names))))
	for _, name := range names { // An incremental file copy can have several revisions of a block.
		if latest, _ := d.findName(name); latest != name {
			err = errors.Join(err, d.fs.Remove(d.getPath(name)))
		}
	}
	return err
}

func (d *directory) getPath(name blockName) string { return filepath.Join(d.path, name.String()) }

// findName returns the stored revision of the block of name, or else name.
func (d *directory) findName(name blockName) (_ blockName, isFound bool) {
	names := *d.names.Load()
	if index, isFound := slices.BinarySearchFunc(names, name, compareBlockNames); isFound {
		return names[index], true
	}
	return name, false
}

// openBlockFile opens the stored revision of the block of name.
func (d *directory) openBlockFile(name blockName) (vfs.File, error) {
	d.renameMutex.RLock()
	defer d.renameMutex.RUnlock()
	stored, _ := d.findName(name)
	return d.fs.Open(d.getPath(stored), 0)
}

// saveBlock does not sync: a sync would delay the WAL's, and the block has a copy in another zone.
func (d *directory) saveBlock(_ context.Context, saved *delivery) error {
	name, names := getBlockName(saved.block), *d.names.Load()
	if len(names) == 0 {
		if err := d.fs.MakeDirectory(d.path); err != nil {
			return err
		}
	}
	// The content is replaced before the name, so that a crash leaves one file, of at least the revision in its name.
	stored, _ := d.findName(name)
	if stored.revision > name.revision {
		return nil
	}
	temporaryPath := d.getPath(stored) + vfs.TemporarySuffix
	file, err := d.fs.Open(temporaryPath, vfs.Create)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(saved.block.Data, 0)
	if err = errors.Join(err, file.Close()); err == nil {
		err = d.fs.Rename(temporaryPath, d.getPath(stored))
	}
	if err != nil {
		return errors.Join(err, d.fs.Remove(temporaryPath))
	}
	index, found := slices.BinarySearchFunc(names, name, compareBlockNames)
	if !found {
		return d.retainLatest(slices.Insert(slices.Clip(names), index, name))
	} else if stored == name {
		return nil
	}
	d.renameMutex.Lock()
	defer d.renameMutex.Unlock()
	if err = d.fs.Rename(d.getPath(stored), d.getPath(name)); err == nil {
		d.names.Store(new(slices.Replace(slices.Clone(names), index, index+1, name)))
	}
	return err
}

// retainLatest keeps the blocks of the latest maxMinuteCount minutes among names. It reads no clock, so a
// clock that is ahead cannot expire the history.
func (d *directory) retainLatest(names []blockName) (err error) {
	expiredCount := len(names)
	for minuteCount := 0; minuteCount < d.maxMinuteCount && expiredCount > 0; minuteCount++ {
		for minute := names[expiredCount-1].minute; expiredCount > 0 && names[expiredCount-1].minute == minute; {
			expiredCount--
		}
	}
	d.names.Store(new(names[expiredCount:]))
	for _, name := range names[:expiredCount] {
		err = errors.Join(err, d.fs.Remove(d.getPath(name)))
	}
	return err
}
