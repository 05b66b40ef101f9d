package logstore

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// unreadableFS fails each read that covers the offset of its file with EIO.
type unreadableFS struct {
	vfs.FS
	offsets map[string]int64 // By path.
}

type unreadableFile struct {
	vfs.File
	fs   *unreadableFS
	path string
}

func (f *unreadableFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := f.FS.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return unreadableFile{file, f, path}, nil
}

func (f unreadableFile) ReadAt(data []byte, offset int64) (int, error) {
	if failingOffset, found := f.fs.offsets[f.path]; found && offset <= failingOffset && failingOffset < offset+int64(len(data)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

// makeAppendUnreadable fails the reads of the block that holds the last byte of an append in directory.
func (h *harness) makeAppendUnreadable(directory string, logID, index int) {
	h.t.Helper()
	stored := h.logs[logID].appends[index].stored
	suffix := stored[len(stored)-200:]
	for _, path := range h.fs.ListFiles(directory) {
		content, err := vfs.ReadFile(h.fs, path)
		h.requireNoError(err)
		if offset := bytes.Index(content, suffix); offset >= 0 {
			h.unreadable.offsets[path] = int64(offset + len(suffix) - 1)
			return
		}
	}
	h.t.Fatalf("directory %q has no copy of append %d of log %d", directory, index, logID)
}

// repairOneBlock repairs the reported appends, which must fit the appends of one block.
func (h *harness) repairOneBlock() {
	h.t.Helper()
	const maxAppendsPerBlock = 5 // Of at least 1,000 bytes.
	damagedCount := int(h.store.GetStats().DamagedAppendCount)
	if damagedCount < 1 || damagedCount > maxAppendsPerBlock {
		h.t.Fatalf("DamagedAppendCount = %d, expected 1 to %d", damagedCount, maxAppendsPerBlock)
	}
	h.repairDamages(damagedCount)
}

// failWALReads makes the next failureCount reads of WAL segments return EIO.
func (h *harness) failWALReads(failureCount int) {
	h.fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation != vfs.OperationRead || !strings.HasSuffix(path, ".wal") || failureCount == 0 {
			return nil
		}
		failureCount--
		return syscall.EIO
	})
}

func TestScrubRepairsTheAppendsOfAnUnreadableBlock(t *testing.T) {
	for _, directory := range []string{"wal", indexDirectory} {
		h := newColdHarness(t, 1)
		if directory == indexDirectory {
			h.runIdle(11 * time.Minute)
		}
		h.makeAppendUnreadable(directory, 1, 6)
		h.requireNoError(h.scrubSteps(4))
		h.repairOneBlock()
		h.verifyLogs()
	}
}

func TestCompactionCopiesAnUnreadableBlockOnlyFromPatches(t *testing.T) {
	h := newColdHarness(t, 1)
	h.makeAppendUnreadable("wal", 1, 6)
	h.runIdle(11 * time.Minute)
	if h.getLiveSegmentCount() == 0 {
		t.Fatal("live segment count = 0, expected the segment with the unreadable block to stay until the repair")
	}
	h.repairOneBlock()
	h.runIdle(time.Minute)
	if count := h.getLiveSegmentCount(); count != 0 {
		t.Fatalf("live segment count after the repair = %d, expected 0", count)
	}
	for _, name := range h.listPatches() {
		h.requireNoError(h.fs.Remove(indexDirectory + "/" + name))
	}
	h.verifyLogs()
}

func TestReadErrorsOfTheWholeDiskAreNotDamage(t *testing.T) {
	h := newColdHarness(t, 1)
	h.failWALReads(1)
	h.verifyLogs()
	h.fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			return syscall.EIO
		}
		return nil
	})
	// The index is cached, so the read fails at its appends.
	if _, err := h.readLog(0, 0, maxReadBytes); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error = %v, expected EIO", err)
	}
	h.repairDamages(0)
}

func TestLongUnreadableRangeIsRepaired(t *testing.T) {
	h := newColdHarness(t, 1)
	h.failWALReads(1 << 30)
	if _, err := h.readLog(0, 0, maxReadBytes); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error = %v, expected ErrDamaged", err)
	}
	h.requireNoError(h.scrubSteps(8))
	h.repairDamages(60)
	h.verifyLogs()
}

func TestUnreadableAppendsBeyondTheRepairLimitQuarantineOnlyIfTheyLast(t *testing.T) {
	for _, isLasting := range []bool{false, true} {
		h := newColdHarness(t, 1)
		h.store.repairs.patches = make([]appendID, maxDamagedAppendCount/2)
		h.makeAppendUnreadable("wal", 0, 0)
		if _, _ = h.readLog(0, 0, 1); !isLasting {
			clear(h.unreadable.offsets)
		}
		if h.loop.Advance(2 * time.Minute); errors.Is(h.fatalError, vfs.ErrCorrupt) != isLasting {
			t.Errorf("isLasting = %t: fatalError = %v", isLasting, h.fatalError)
		}
	}
}

func TestErasureOutlastsAnUnreadableDeadRangeAndAFailedRemoval(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 10, 0)
	h.addRounds(100)
	h.runIdle(time.Minute)
	h.makeAppendUnreadable(indexDirectory, 1, 6)
	erased := h.logs[1].appends
	h.dropLog(1)
	hasFailed := false
	h.fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation != vfs.OperationRemove || !strings.HasPrefix(path, indexDirectory) || hasFailed {
			return nil
		}
		hasFailed = true
		return syscall.EIO
	})
	h.store.StartErasure(0)
	if h.runIdle(2 * time.Minute); !h.store.IsErased() || !hasFailed {
		t.Fatalf("IsErased = %t and hasFailed = %t, expected both", h.store.IsErased(), hasFailed)
	}
	for _, path := range h.fs.ListFiles(indexDirectory) {
		content, err := vfs.ReadFile(h.fs, path)
		if h.requireNoError(err); slices.ContainsFunc(erased, func(a modelAppend) bool { return bytes.Contains(content, a.stored) }) {
			t.Errorf("%s still has an append of the dropped log", path)
		}
	}
	h.verifyLogs()
}

func TestFailedWriteOrFsyncOfASortIsFatal(t *testing.T) {
	for failing, suffix := range map[vfs.Operation]string{vfs.OperationWrite: ".data", vfs.OperationSync: ".data", vfs.OperationSyncDirectory: indexDirectory} {
		h := newHarness(t, 1, testSegmentBytes, 1, 0)
		h.fs.SetHook(func(operation vfs.Operation, path string) error {
			if operation == failing && strings.HasSuffix(path, suffix) {
				return syscall.EIO
			}
			return nil
		})
		h.addAppend(0, 1, 1000, 1)
		if h.loop.Advance(time.Minute); !errors.Is(h.fatalError, syscall.EIO) || errors.Is(h.fatalError, vfs.ErrCorrupt) {
			t.Errorf("fatalError after a failed %s = %v, expected EIO and no quarantine", failing, h.fatalError)
		}
	}
}

func TestUnreadableBlockDoesNotQuarantineAtOnce(t *testing.T) {
	h := newColdHarness(t, 1)
	h.store.repairs.patches = make([]appendID, maxDamagedAppendCount)
	h.makeAppendUnreadable("wal", 0, 0)
	if _, err := h.readLog(0, 0, 1); err == nil || h.fatalError != nil {
		t.Fatalf("error = %v and fatalError = %v, expected only the read to fail", err, h.fatalError)
	}
}
