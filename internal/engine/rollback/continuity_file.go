package rollback

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const fileBytes = 8 * MarkFileWordCount

// GetDefaultMarkDirectory returns the runtime directory of a node that is given none. Its parent belongs to the cluster.
func GetDefaultMarkDirectory(clusterID [16]byte, nodeID uint32) string {
	return filepath.Join(getMemoryDirectory(), fmt.Sprintf("fairlog-%d-%x", os.Geteuid(), clusterID[:8]), fmt.Sprint("node-", nodeID))
}

// MarkFile is the mapped file of a mark. It stays mapped and locked until Close or the end of the process.
type MarkFile struct {
	file         *os.File
	memory       []byte
	kernelBootID uint64
	isVolatile   bool
}

// OpenMarkFile creates, locks and maps the mark of a node in directory. The error wraps vfs.ErrLocked if another
// process has the mark open.
func OpenMarkFile(directory string, clusterID [16]byte, nodeID uint32) (*MarkFile, error) {
	kernelBootID, err := readKernelBootID()
	if err != nil {
		return nil, fmt.Errorf("read the kernel's boot ID: %w", err)
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, fmt.Sprintf("mark-%x-%d", clusterID[:8], nodeID))
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	memory, err := mapFile(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("continuity mark %q of node %d: %w", path, nodeID, err), file.Close())
	}
	return &MarkFile{file: file, memory: memory, kernelBootID: xxhash.Sum64String(kernelBootID), isVolatile: isMemoryFilesystem(int(file.Fd()))}, nil
}

func lockFile(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return fmt.Errorf("another process runs as this node: %w", vfs.ErrLocked)
	}
	return err
}

func mapFile(file *os.File) ([]byte, error) {
	descriptor := int(file.Fd())
	var stat unix.Stat_t
	if err := unix.Fstat(descriptor, &stat); err != nil {
		return nil, err
	}
	// Any user may create the default directory first.
	if int(stat.Uid) != os.Geteuid() || stat.Nlink != 1 {
		return nil, fmt.Errorf("it has owner %d and %d links, expected owner %d and 1 link", stat.Uid, stat.Nlink, os.Geteuid())
	}
	if err := lockFile(file); err != nil {
		return nil, err
	}
	// Writing allocates the pages. On a full filesystem, a store to an unallocated page would raise SIGBUS.
	if _, err := file.WriteAt(make([]byte, max(fileBytes-stat.Size, 0)), stat.Size); err != nil {
		return nil, err
	}
	return unix.Mmap(descriptor, 0, fileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// IsInMemory reports whether the file is on a filesystem that no disk snapshot includes.
func (f *MarkFile) IsInMemory() bool { return f.isVolatile }

// ResumeMark calls ResumeContinuityMark on the file's content. Where the system has a tmpfs, a file elsewhere proves no continuity,
// because it can have been restored together with the data directory.
func (f *MarkFile) ResumeMark(diskID uint64, boots []storage.Boot) *ContinuityMark {
	mark := ResumeContinuityMark(unsafe.Slice((*uint64)(unsafe.Pointer(&f.memory[0])), MarkFileWordCount), f.kernelBootID, diskID, boots)
	if HasMemoryFilesystem && !f.isVolatile && boots[len(boots)-1].Number > 1 {
		mark.replaceCurrentDiskStates(Unknown)
	}
	return mark
}

// Close unmaps and unlocks the file. Its ContinuityMark must not be used afterwards.
func (f *MarkFile) Close() error { return errors.Join(unix.Munmap(f.memory), f.file.Close()) }
