package rollback

import (
	"net"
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

func listHardwareAddresses() (addresses []string) {
	const locallyAdministeredBit = 2
	interfaces, _ := net.Interfaces()
	for _, device := range interfaces {
		if address := device.HardwareAddr; len(address) > 0 && address[0]&locallyAdministeredBit == 0 {
			addresses = append(addresses, address.String())
		}
	}
	return addresses
}

// findMountID returns "", because macOS has no mount namespaces.
func findMountID(string) string { return "" }
