package usagehistory

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// directory has one file for each block. One goroutine writes; any may read.
type directory struct {
	fs             vfs.FS
	path           string
	maxMinuteCount int
	names          atomic.Pointer[[]blockName] // Sorted. Copied on write.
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
	slices.SortFunc(names, compareBlockNames)
	d.names.Store(&names)
	return err
}

func (d *directory) getPath(name blockName) string { return filepath.Join(d.path, name.String()) }

// saveBlock does not sync: a sync would delay the WAL's, and the block has a copy in another zone.
func (d *directory) saveBlock(_ context.Context, saved *delivery) error {
	name, names := getBlockName(saved.block), *d.names.Load()
	if len(names) == 0 {
		if err := d.fs.MakeDirectory(d.path); err != nil {
			return err
		}
	}
	temporaryPath := d.getPath(name) + vfs.TemporarySuffix
	file, err := d.fs.Open(temporaryPath, vfs.Create)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(saved.block.Data, 0)
	if err = errors.Join(err, file.Close()); err == nil {
		err = d.fs.Rename(temporaryPath, d.getPath(name))
	}
	if err != nil {
		return errors.Join(err, d.fs.Remove(temporaryPath))
	}
	if index, found := slices.BinarySearchFunc(names, name, compareBlockNames); !found {
		return d.retainLatest(slices.Insert(slices.Clip(names), index, name))
	}
	return nil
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
