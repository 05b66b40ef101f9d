package continuity

import (
	"os"

	"golang.org/x/sys/unix"
)

// HasMemoryFilesystem is set if the system mounts a tmpfs.
const HasMemoryFilesystem = false

// getMemoryDirectory returns a directory on disk, because macOS mounts no tmpfs.
func getMemoryDirectory() string { return os.TempDir() }

func readKernelBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

func isMemoryFilesystem(descriptor int) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(descriptor, &stat) == nil && unix.ByteSliceToString(stat.Fstypename[:]) == "tmpfs"
}
