package rollback

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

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

func listHardwareAddresses() []string { return readPermanentAddresses("/sys/class/net") }

// readPermanentAddresses omits virtual interfaces and assigned addresses, which clones can share. It reads sysfs,
// because the systemd unit forbids netlink sockets.
func readPermanentAddresses(classDirectory string) (addresses []string) {
	const permanentAssignType = "0" // NET_ADDR_PERM
	devicePaths, _ := filepath.Glob(filepath.Join(classDirectory, "*", "device"))
	for _, devicePath := range devicePaths {
		readAttribute := func(name string) string { return readTrimmedFile(filepath.Join(filepath.Dir(devicePath), name)) }
		address := readAttribute("bonding_slave/perm_hwaddr")
		if address == "" && readAttribute("addr_assign_type") == permanentAssignType {
			address = readAttribute("address")
		}
		if strings.Trim(address, "0:") != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// findMountID returns the device and the root inode of the mount that has directory, or would have it if it existed.
// Before Linux 5.8 it returns only the device.
func findMountID(directory string) string {
	resolved, err := filepath.EvalSymlinks(directory)
	if parent := filepath.Dir(directory); err != nil && parent != directory {
		return findMountID(parent)
	}
	var stat unix.Stat_t
	_ = unix.Stat(resolved, &stat)
	for path := resolved; path != filepath.Dir(path); path = filepath.Dir(path) {
		var extended unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO, &extended) == nil && extended.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
			return fmt.Sprintf("%d:%d", stat.Dev, extended.Ino)
		}
	}
	return fmt.Sprint(stat.Dev)
}
