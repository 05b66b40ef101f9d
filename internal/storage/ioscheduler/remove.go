package ioscheduler

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const (
	// On a filesystem with online discard, freeing blocks stalls every write for about 0.5 ms per MiB.
	removalStepBytes     = 2 << 20
	removalStepCostBytes = 512 << 10
	// removalRetryDelay follows ENOSPC: a copy-on-write filesystem needs space to remove a file.
	removalRetryDelay = time.Second
)

// removal frees the blocks of a file. Its methods run in jobs.
type removal struct {
	file      vfs.File // Nil once the file is gone.
	sizeBytes int64
	err       error
}

// RemoveFile removes the file at path, frees its blocks in paced steps, and calls done. No other handle
// of the file may be in use. A missing file is no error. After a crash, the file is whole or absent.
func (s *Scheduler) RemoveFile(filesystem vfs.FS, path string, done func(error)) {
	r := &removal{}
	var finishStep func()
	finishStep = func() {
		switch {
		case vfs.IsNoSpace(r.err):
			s.loop.After(removalRetryDelay, func() { s.RemoveFile(filesystem, path, done) })
		case r.file == nil:
			done(r.err)
		default:
			s.Go(Removal, removalStepCostBytes, r.shrinkFile, finishStep)
		}
	}
	s.Go(Removal, vfs.BlockBytes, func() { r.unlinkFile(filesystem, path) }, finishStep)
}

func (r *removal) unlinkFile(filesystem vfs.FS, path string) {
	file, err := filesystem.Open(path, 0)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			r.err = err
		}
		return
	}
	r.file = file
	if r.sizeBytes, r.err = file.GetSize(); r.err == nil {
		r.err = filesystem.Remove(path)
	}
	if r.err == nil && r.sizeBytes > removalStepBytes {
		r.err = filesystem.SyncDirectory(filepath.Dir(path))
	}
	r.closeIfFinished()
}

func (r *removal) shrinkFile() {
	r.sizeBytes -= removalStepBytes
	r.err = r.file.Truncate(r.sizeBytes)
	r.closeIfFinished()
}

func (r *removal) closeIfFinished() {
	if r.err != nil || r.sizeBytes <= removalStepBytes {
		_ = r.file.Close() // The content is no longer needed.
		r.file = nil
	}
}
