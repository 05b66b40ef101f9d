package vfs

import (
	"testing"

	"golang.org/x/sys/unix"
)

// virtiofs reports its transfer size in f_bsize. A filesystem that sets no f_frsize counts in f_bsize.
func TestSpaceIsCountedInFragments(t *testing.T) {
	for _, stat := range []unix.Statfs_t{{Bsize: 1 << 20, Frsize: 4096}, {Bsize: 4096}} {
		stat.Bavail, stat.Bfree, stat.Blocks = 10, 20, 100
		if freeBytes, totalBytes := convertSpace(&stat); freeBytes != 40_960 || totalBytes != 409_600 {
			t.Errorf("space of %+v = %d of %d bytes, expected 40960 of 409600", stat, freeBytes, totalBytes)
		}
	}
}
