package bench

import (
	"fmt"

	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"github.com/hollowmere/fairlog/internal/tools/bench/report"
)

// sectorBytes is the unit of /proc/diskstats.
const sectorBytes = 512

// readDeviceUsage returns the kernel's counters of the block device that holds directory. It fails for a filesystem
// without one, such as tmpfs, and without Linux's /proc.
func readDeviceUsage(directory string) (report.DiskUsage, error) {
	var stat unix.Stat_t
	if err := unix.Stat(directory, &stat); err != nil {
		return report.DiskUsage{}, err
	}
	filesystem, err := blockdevice.NewDefaultFS()
	if err != nil {
		return report.DiskUsage{}, err
	}
	devices, err := filesystem.ProcDiskstats()
	if err != nil {
		return report.DiskUsage{}, err
	}
	for _, device := range devices {
		if unix.Mkdev(device.MajorNumber, device.MinorNumber) == uint64(stat.Dev) { //nolint:unconvert // Dev is int32 on macOS.
			return report.DiskUsage{
				WriteBytes: device.WriteSectors * sectorBytes, WriteOperationCount: device.WriteIOs,
				ReadBytes: device.ReadSectors * sectorBytes, ReadOperationCount: device.ReadIOs,
				FlushCount: device.FlushRequestsCompleted,
			}, nil
		}
	}
	return report.DiskUsage{}, fmt.Errorf("directory %q is on no block device", directory)
}
