package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

type osFS struct{}

// NewOS returns the filesystem of the operating system.
func NewOS() FS { return osFS{} }

func (osFS) Open(path string, flags OpenFlags) (File, error) {
	mode := os.O_RDWR
	if flags&Create != 0 {
		mode |= os.O_CREATE
	}
	if flags&Direct != 0 && directFlag != 0 {
		file, err := os.OpenFile(path, mode|directFlag, 0o600)
		switch {
		case err == nil && BlockBytes%(osFile{file}).getDirectAlignment() == 0:
			return directFile{osFile{file}}, nil
		case err == nil: // Each read and write would fail with EINVAL.
			_ = file.Close()
		case !errors.Is(err, unix.EINVAL): // EINVAL: the filesystem has no direct I/O.
			return nil, err
		}
	}
	return openBuffered(path, mode, flags)
}

// openBuffered opens a file for I/O through the page cache. With Direct, it first evicts the file's clean pages:
// after a failed writeback, they have content that the disk lacks and that no later sync writes.
func openBuffered(path string, mode int, flags OpenFlags) (File, error) {
	opened, err := os.OpenFile(path, mode, 0o600)
	if err != nil {
		return nil, err
	}
	file := osFile{opened}
	if flags&Direct != 0 {
		if err := file.evictCleanPages(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return &bufferedFile{osFile: file}, nil
}

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFS) Remove(path string) error { return os.RemoveAll(path) }

func (osFS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (f osFS) MakeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return os.MkdirAll(path, 0o700)
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := f.MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return f.SyncDirectory(parent)
}

func (osFS) SyncDirectory(path string) error { return syncPath(path) }

func (osFS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
		return file, nil
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	return nil, errors.Join(fmt.Errorf("lock %q: %w", path, err), file.Close())
}

func (osFS) GetSpace(path string) (freeBytes, totalBytes uint64, err error) {
	var stat unix.Statfs_t
	err = unix.Statfs(path, &stat)
	freeBytes, totalBytes = convertSpace(&stat)
	return freeBytes, totalBytes, wrapPathError("statfs", path, err)
}

func convertSpace(stat *unix.Statfs_t) (freeBytes, totalBytes uint64) {
	return stat.Bavail * getFragmentBytes(stat), stat.Blocks * getFragmentBytes(stat)
}

type osFile struct{ *os.File }

// directFile is an osFile whose reads always wait for the disk.
type directFile struct{ osFile }

// bufferedFile is an osFile whose writes go through the page cache. The kernel reports a failed
// writeback to only one of several concurrent syncs, so they run one at a time and an error is final.
type bufferedFile struct {
	osFile
	mutex     sync.Mutex
	syncError error
}

func (f *bufferedFile) Sync() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.syncError == nil {
		f.syncError = f.osFile.Sync()
	}
	return f.syncError
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// callWithDescriptor runs call, repeats it after EINTR, and keeps the descriptor open meanwhile.
func (f osFile) callWithDescriptor(operation string, call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = call(int(descriptor))
		}
	})
	return wrapPathError(operation, f.Name(), errors.Join(controlErr, err))
}

func wrapPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &os.PathError{Op: operation, Path: path, Err: err}
}
