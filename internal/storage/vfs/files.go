package vfs

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"syscall"
	"unsafe"
)

// TemporarySuffix ends the name of a file that WriteFileAtomically has not renamed yet.
const TemporarySuffix = ".tmp"

// AllocateAligned returns sizeBytes zero bytes at an address that is a multiple of BlockBytes.
func AllocateAligned(sizeBytes int) []byte {
	return sliceAligned(make([]byte, sizeBytes+BlockBytes), sizeBytes, BlockBytes)
}

// sliceAligned returns the first sizeBytes of buffer whose address is a multiple of alignment.
func sliceAligned(buffer []byte, sizeBytes int, alignment uintptr) []byte {
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % alignment)
	return buffer[start : start+sizeBytes : start+sizeBytes]
}

// AlignUp rounds value up to a multiple of BlockBytes.
func AlignUp[T int | int64 | uint64](value T) T { return (value + BlockBytes - 1) &^ (BlockBytes - 1) }

// AlignDown rounds value down to a multiple of BlockBytes.
func AlignDown[T int | int64 | uint64](value T) T { return value &^ (BlockBytes - 1) }

// IsNoSpace reports whether err is caused by a full disk or an exhausted quota.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// WriteFileAtomically durably replaces the content of path. After a crash or an error, path has
// its old or its new content.
func WriteFileAtomically(fs FS, path string, data []byte) error {
	temporaryPath := path + TemporarySuffix
	if err := fs.Remove(temporaryPath); err != nil {
		return err
	}
	file, err := fs.Open(temporaryPath, Create)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write %q: %w", path, err), fs.Remove(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fs.SyncDirectory(filepath.Dir(path))
}

// AllocateFile creates path with sizeBytes of reserved space and syncs the file, but not its
// directory. After an error it removes the file.
func AllocateFile(fs FS, path string, sizeBytes int64) error {
	file, err := fs.Open(path, Create)
	if err != nil {
		return err
	}
	if err = file.Allocate(sizeBytes); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(fmt.Errorf("allocate %d bytes for %q: %w", sizeBytes, path, err), fs.Remove(path))
	}
	return nil
}

// GetFileSize returns the size of the file at path.
func GetFileSize(fs FS, path string) (int64, error) {
	file, err := fs.Open(path, 0)
	if err != nil {
		return 0, err
	}
	sizeBytes, err := file.GetSize()
	return sizeBytes, errors.Join(err, file.Close())
}

// ProbeRange reads the blocks of path that hold sizeBytes from offset on, past the page cache. The end of the file is no error.
func ProbeRange(fs FS, path string, offset int64, sizeBytes int) error {
	file, err := fs.Open(path, Direct)
	if err != nil {
		return err
	}
	start := AlignDown(offset)
	if _, err = file.ReadAt(AllocateAligned(AlignUp(int(offset-start)+sizeBytes)), start); errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, file.Close())
}

// ReadFile returns the content of path.
func ReadFile(fs FS, path string) (data []byte, err error) {
	file, err := fs.Open(path, 0)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	sizeBytes, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data = make([]byte, sizeBytes)
	if _, err := io.ReadFull(io.NewSectionReader(file, 0, sizeBytes), data); err != nil {
		return nil, fmt.Errorf("read %q: %w", path, err)
	}
	return data, nil
}
