package storage

import (
	"strings"
	"syscall"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// No file can be created, whatever data space the reserves free.
func TestStoreOpensWithoutSpaceForMetadata(t *testing.T) {
	f := startFixture(t)
	f.writeAppends(10)
	f.disk.KillProcess()
	f.disk.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationOpen && strings.HasSuffix(path, vfs.TemporarySuffix) {
			return syscall.ENOSPC
		}
		return nil
	})
	_, err := Open(f.makeOptions())
	if err != nil && !vfs.IsNoSpace(err) {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "btrfs-metadata-exhaustion-fails-start", err != nil, "error = %v, expected nil", err)
}
