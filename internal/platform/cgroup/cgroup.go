// Package cgroup reads the limits of the process's control groups that the Go runtime rounds or automemlimit omits.
package cgroup

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"
)

// Limits has the lowest limits of the process's control groups and their ancestors.
type Limits struct {
	MemoryHighBytes uint64  // The kernel throttles the process above it. math.MaxUint64 if there is none.
	CoreCount       float64 // The CPU quota. +Inf if there is none.
}

// ReadLimits returns the limits of this process. A file that is missing or unreadable, as without Linux, sets no limit.
func ReadLimits() Limits {
	process, _ := procfs.Self()
	groups, _ := process.Cgroups()
	mounts, _ := process.MountInfo()
	return readLimits(groups, mounts)
}

func readLimits(groups []procfs.Cgroup, mounts []*procfs.MountInfo) Limits {
	limits := Limits{MemoryHighBytes: math.MaxUint64, CoreCount: math.Inf(1)}
	for _, directory := range listDirectories(groups, mounts) {
		var highBytes, quota, period uint64
		if scanFile(directory, "memory.high", &highBytes) {
			limits.MemoryHighBytes = min(limits.MemoryHighBytes, highBytes)
		}
		if scanFile(directory, "cpu.max", &quota, &period) ||
			scanFile(directory, "cpu.cfs_quota_us", &quota) && scanFile(directory, "cpu.cfs_period_us", &period) {
			limits.CoreCount = min(limits.CoreCount, float64(quota)/float64(period))
		}
	}
	return limits
}

// listDirectories returns the process's group and its mounted ancestors, for version 2 and for the cpu controller of version 1.
func listDirectories(groups []procfs.Cgroup, mounts []*procfs.MountInfo) (directories []string) {
	for _, mount := range mounts {
		_, hasCPU := mount.SuperOptions["cpu"]
		for _, group := range groups {
			isMounted := mount.FSType == "cgroup2" && group.HierarchyID == 0 ||
				mount.FSType == "cgroup" && hasCPU && slices.Contains(group.Controllers, "cpu")
			path, err := filepath.Rel(mount.Root, group.Path)
			if !isMounted || err != nil || !filepath.IsLocal(path) {
				continue
			}
			for ; path != "."; path = filepath.Dir(path) {
				directories = append(directories, filepath.Join(mount.MountPoint, path))
			}
			directories = append(directories, mount.MountPoint)
		}
	}
	return directories
}

// scanFile reports whether a file starts with unsigned numbers for values. The kernel writes "max" or -1 for no limit.
func scanFile(directory, name string, values ...any) bool {
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err == nil {
		_, err = fmt.Sscan(string(content), values...)
	}
	return err == nil
}
