//go:build !linux

package gctuner

// ReserveHugePages has an effect only on Linux.
func ReserveHugePages(int) {}
