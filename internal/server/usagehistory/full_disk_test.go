package usagehistory

import (
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func TestOpenSucceedsWhenARemovalNeedsSpace(t *testing.T) {
	disk := vfs.NewMemory(rand.New(rand.NewPCG(1, 0)))
	disktest.Check(disk.MakeDirectory("/usage"))
	disktest.Check(vfs.AllocateFile(disk, "/usage/block"+vfs.TemporarySuffix, 1))
	disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRemove {
			return syscall.ENOSPC
		}
		return nil
	})
	if _, err := Open(Options{FS: disk, Directory: "/usage", Logger: slog.New(slog.DiscardHandler)}); err != nil {
		t.Fatal(err)
	}
}
