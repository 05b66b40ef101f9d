//go:build !linux

package congestion

// replaceBBR does nothing, because the other supported systems have no BBR.
func replaceBBR(int) {}
