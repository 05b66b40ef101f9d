//go:build !linux

package gctuner

func adviseHugePages(int) {}
