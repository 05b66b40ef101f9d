package daemon

import "syscall"

func getPeakRSSBytes(usage *syscall.Rusage) uint64 { return uint64(usage.Maxrss) }
