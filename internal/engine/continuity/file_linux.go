package continuity

import (
	"os"

	"golang.org/x/sys/unix"
)

// HasMemoryFilesystem is set if the system mounts a tmpfs.
const HasMemoryFilesystem = true

func getMemoryDirectory() string { return "/dev/shm" }

func readKernelBootID() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bootID), err
}

func isMemoryFilesystem(descriptor int) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(descriptor, &stat) == nil && (stat.Type == unix.TMPFS_MAGIC || uint32(stat.Type) == unix.RAMFS_MAGIC)
}
