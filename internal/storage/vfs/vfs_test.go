package vfs_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

func newMemory(seed uint64) *vfs.Memory { return vfs.NewMemory(rand.New(rand.NewPCG(seed, 0))) }

func TestMemoryAndOSAgree(t *testing.T) {
	for name, disk := range map[string]vfs.FS{"memory": newMemory(1), "os": vfs.NewOS()} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir() + "/a/b"
			disktest.Check(disk.MakeDirectory(directory))
			if _, err := disk.Open(directory+"/file", 0); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("error for a missing file = %v, expected ErrNotExist", err)
			}
			disktest.Check(vfs.AllocateFile(disk, directory+"/file", 2*vfs.BlockBytes))
			file, block := disktest.Must(disk.Open(directory+"/file", vfs.Direct)), vfs.AllocateAligned(vfs.BlockBytes)
			copy(block, "data")
			disktest.Must(file.WriteAt(block, vfs.BlockBytes))
			disktest.Check(disk.Rename(directory+"/file", directory+"/renamed"))
			lock := disktest.Must(disk.Lock(directory + "/lock"))
			if _, err := disk.Lock(directory + "/lock"); !errors.Is(err, vfs.ErrLocked) {
				t.Errorf("error of a second Lock = %v, expected ErrLocked", err)
			}
			disktest.Check(lock.Close())
			disktest.Check(disktest.Must(disk.Lock(directory + "/lock")).Close())
			if actual := disktest.Must(disk.List(directory)); !slices.Equal(actual, []string{"lock", "renamed"}) {
				t.Errorf("names = %v, expected [lock renamed]", actual)
			}
			disktest.Check(errors.Join(disk.Remove(directory), disk.Remove(directory)))
			actual := vfs.AllocateAligned(3 * vfs.BlockBytes)
			if count, err := file.ReadAt(actual, 0); !errors.Is(err, io.EOF) || !bytes.Equal(actual[:count], append(make([]byte, vfs.BlockBytes), block...)) {
				t.Errorf("read of a removed file returned %d bytes and error %v, expected its content and EOF", count, err)
			}
			disktest.Check(file.Close())
		})
	}
}

func TestCrashKeepsSyncedBlocksAndVariesTheRest(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		disk := newMemory(seed)
		disktest.Check(vfs.WriteFileAtomically(disk, "/file", bytes.Repeat([]byte("o"), 2*vfs.BlockBytes)))
		file := disktest.Must(disk.Open("/file", 0))
		disktest.Must(file.WriteAt(bytes.Repeat([]byte("n"), vfs.BlockBytes), vfs.BlockBytes))
		disk.Crash()
		data := disktest.Must(vfs.ReadFile(disk, "/file"))
		if bytes.Contains(data[:vfs.BlockBytes], []byte("n")) || !errors.Is(file.Sync(), fs.ErrClosed) {
			t.Fatalf("seed %d: a synced block changed, or a handle survived the crash", seed)
		}
		outcomes[string([]byte{data[vfs.BlockBytes], data[len(data)-1]})] = true
	}
	if len(outcomes) != 4 {
		t.Fatalf("first and last bytes of the unsynced block = %v, expected all 4 combinations", outcomes)
	}
}

func TestInterruptedAtomicWriteLeavesOldOrNewContent(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(400) {
		disk := newMemory(seed)
		disktest.Check(vfs.WriteFileAtomically(disk, "/file", []byte("old")))
		disktest.NewLoop(nil, disk).FailAfter(int(seed % 8))
		err := vfs.WriteFileAtomically(disk, "/file", []byte("newer"))
		disk.SetHook(nil)
		disk.Crash()
		actual := string(disktest.Must(vfs.ReadFile(disk, "/file")))
		if outcomes[actual] = true; actual != "newer" && (err == nil || actual != "old") {
			t.Fatalf("seed %d: content = %q after error %v", seed, actual, err)
		}
	}
	if len(outcomes) != 2 {
		t.Fatalf("contents = %v, expected the old and the new one", outcomes)
	}
}

func TestMemoryEnforcesAlignmentAndCapacity(t *testing.T) {
	disk := newMemory(1)
	disk.SetCapacity(vfs.BlockBytes)
	file, block := disktest.Must(disk.Open("/file", vfs.Create|vfs.Direct)), vfs.AllocateAligned(vfs.BlockBytes)
	for offset, expected := range map[int64]error{0: nil, 512: syscall.EINVAL, vfs.BlockBytes: syscall.ENOSPC} {
		if _, actual := file.WriteAt(block, offset); !errors.Is(actual, expected) {
			t.Errorf("error at offset %d = %v, expected %v", offset, actual, expected)
		}
	}
}

func TestClonesAreIndependent(t *testing.T) {
	disk := newMemory(1)
	disktest.Check(vfs.WriteFileAtomically(disk, "/file", []byte("a")))
	copied := disk.Clone()
	disktest.Check(disk.FlipBit("/file", 0, 1))
	for source, expected := range map[*vfs.Memory]string{disk: "c", copied: "a"} {
		source.Crash()
		actual := string(disktest.Must(vfs.ReadFile(source, "/file")))
		if actual != expected {
			t.Errorf("content = %q, expected %q", actual, expected)
		}
	}
}

func TestClearingAFaultReleasesWaitingCalls(t *testing.T) {
	for _, faults := range []vfs.Faults{{FsyncStall: true}, {DiskStall: true}, {FsyncDelay: time.Hour}, {BandwidthBytes: 1}} {
		disk := vfs.NewFaulty(newMemory(1), vfs.DiskModel{})
		disk.SetFaults(faults)
		result := make(chan error)
		go func() { result <- vfs.WriteFileAtomically(disk, "/file", make([]byte, 5000)) }()
		select {
		case err := <-result:
			t.Fatalf("write under %+v returned early with error %v", faults, err)
		case <-time.After(20 * time.Millisecond):
		}
		disk.SetFaults(vfs.Faults{})
		if err := <-result; err != nil || disk.GetWrittenBytes() != 5000 {
			t.Fatalf("after %+v: error = %v, written bytes = %d, expected 5000", faults, err, disk.GetWrittenBytes())
		}
	}
}

func TestInjectedErrors(t *testing.T) {
	disk := vfs.NewFaulty(newMemory(1), vfs.DiskModel{})
	disktest.Check(vfs.AllocateFile(disk, "/reserve", 100))
	disk.SetFaults(vfs.Faults{DiskFull: true})
	if err := vfs.AllocateFile(disk, "/file", 100); !vfs.IsNoSpace(err) {
		t.Errorf("error on a full disk = %v, expected ENOSPC", err)
	}
	disktest.Must(disktest.Must(disk.Open("/reserve", 0)).WriteAt(make([]byte, 100), 0))
	disktest.Check(disk.Remove("/reserve"))
	disktest.Check(vfs.AllocateFile(disk, "/file", 100))
	disk.SetFaults(vfs.Faults{FsyncError: true})
	if err := disk.SyncDirectory("/"); !errors.Is(err, syscall.EIO) {
		t.Errorf("error of a failing sync = %v, expected EIO", err)
	}
}
