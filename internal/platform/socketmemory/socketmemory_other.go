//go:build !linux

// Package socketmemory measures the kernel's buffers of a socket, which count toward the limit of a cgroup.
package socketmemory

// ReadQueuedBytes returns 0, because only Linux has cgroups.
func ReadQueuedBytes(int) int { return 0 }
