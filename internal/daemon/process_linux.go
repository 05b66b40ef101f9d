package daemon

import (
	"syscall"

	"github.com/prometheus/procfs"
)

// getPeakRSSBytes returns 0 without /proc. Rusage.Maxrss is not used, because on Linux it includes
// the parent's memory before exec.
func getPeakRSSBytes(*syscall.Rusage) uint64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return status.VmHWM
}
