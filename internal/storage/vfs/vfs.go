// Package vfs is the filesystem interface of the storage code, with a real implementation, an
// in-memory one that simulates crashes, and a wrapper that injects faults.
package vfs

import (
	"errors"
	"io"
)

// BlockBytes is the alignment of direct I/O.
const BlockBytes = 4096

// MountPointName exists in the root of an ext4 filesystem. Only root can open it.
const MountPointName = "lost+found"

// ErrCorrupt is wrapped by every storage error that reports damaged or missing data.
var ErrCorrupt = errors.New("damaged data")

// ErrLocked is wrapped by the error of FS.Lock when the lock has another holder.
var ErrLocked = errors.New("locked by another process")

// OpenFlags is a set of options of FS.Open.
type OpenFlags int

const (
	// Create creates the file if it does not exist.
	Create OpenFlags = 1 << iota
	// Direct bypasses the page cache where the filesystem can. Offsets, sizes and buffer addresses
	// must be multiples of BlockBytes.
	Direct
)

// FS is a filesystem. It is safe for concurrent use. A missing file gives fs.ErrNotExist, and a
// full disk syscall.ENOSPC. Creates, renames and removals are durable after SyncDirectory.
type FS interface {
	// Open opens path for reading and writing. An open file stays readable after its removal.
	Open(path string, flags OpenFlags) (File, error)
	Rename(oldPath, newPath string) error
	// Remove removes a file, or a directory with its contents. A missing path is no error.
	Remove(path string) error
	// List returns the sorted names in a directory.
	List(directory string) ([]string, error)
	// MakeDirectory durably creates path and its missing parents. An existing directory is no error.
	MakeDirectory(path string) error
	SyncDirectory(path string) error
	// SyncContent makes durable whatever another process has left at names in directory: their files and
	// subdirectories, directory itself, and its path. Later reads of those files return what the disk has, also after an error.
	SyncContent(directory string, names []string) error
	// Lock takes an exclusive lock on path, or fails if another process holds it.
	Lock(path string) (io.Closer, error)
	GetSpace(path string) (freeBytes, totalBytes uint64, err error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the completed writes and the size durable, with fdatasync. After an error the
	// unsynced writes may be lost, and must be repeated through a new File.
	Sync() error
	// Allocate reserves space and extends the file to sizeBytes.
	Allocate(sizeBytes int64) error
	// PunchHole frees the blocks of a range, which then reads as zeros. offset and sizeBytes must be multiples
	// of BlockBytes. The error wraps errors.ErrUnsupported if the filesystem has no holes.
	PunchHole(offset, sizeBytes int64) error
	// Truncate shrinks a removed file to sizeBytes, or any file to 0 bytes, which frees its blocks.
	Truncate(sizeBytes int64) error
	GetSize() (int64, error)
}
