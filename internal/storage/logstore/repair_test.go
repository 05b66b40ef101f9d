package logstore

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// damageAppend flips a bit in each copy of an append's last bytes in directory.
func (h *harness) damageAppend(directory string, logID, index int) modelAppend {
	h.t.Helper()
	damaged, copyCount := h.logs[logID].appends[index], 0
	suffix := damaged.stored[len(damaged.stored)-min(len(damaged.stored), 200):]
	for _, path := range h.fs.ListFiles(directory) {
		content, err := vfs.ReadFile(h.fs, path)
		h.requireNoError(err)
		if offset := bytes.Index(content, suffix); offset >= 0 {
			h.requireNoError(h.fs.FlipBit(path, int64(offset+len(suffix)-1), 0))
			copyCount++
		}
	}
	if copyCount == 0 {
		h.t.Fatalf("directory %q has no copy of append %d of log %d", directory, index, logID)
	}
	return damaged
}

func (h *harness) repairAppend(damage Damage, stored []byte) (err error) {
	isDone := false
	h.store.Repair(damage, stored, func(result error) { err, isDone = result, true })
	h.waitUntil(func() bool { return isDone })
	return err
}

// repairDamages repairs each reported append from the model, and checks their number.
func (h *harness) repairDamages(expectedCount int) {
	h.t.Helper()
	actualCount := 0
	for damage, found := h.store.TakeDamage(); found; damage, found = h.store.TakeDamage() {
		h.requireNoError(h.repairAppend(damage, h.logs[damage.LogID].readAppends(damage.Start.Offset, damage.End.Offset, 1)))
		actualCount++
	}
	if actualCount != expectedCount {
		h.t.Fatalf("damaged append count = %d, expected %d", actualCount, expectedCount)
	}
}

func (h *harness) listPatches() []string {
	return slices.DeleteFunc(h.listFiles(), func(name string) bool { return !strings.Contains(name, ".patch") })
}

// newColdHarness returns 3 logs of 20 appends that are only on disk. Every fifth append has several pieces.
func newColdHarness(t *testing.T, seed uint64) *harness {
	h := newHarness(t, seed, testSegmentBytes, 3, time.Millisecond)
	for index := range 60 {
		h.addAppend(index%3, 1+index%4, 1000, 1+2*max(0, index%5-3))
	}
	h.runCheckpoint()
	h.crashAndRestart()
	return h
}

func TestDamagedAppendAloneIsUnavailableUntilItsRepair(t *testing.T) {
	for _, directory := range []string{"wal", indexDirectory} {
		h := newColdHarness(t, 1)
		if directory == indexDirectory {
			h.runIdle(11 * time.Minute)
		}
		damaged, log := h.damageAppend(directory, 1, 6), h.logs[1]
		h.damageAppend(directory, 1, 7)
		before, err := h.readLog(1, 0, maxReadBytes)
		if h.requireNoError(err); !bytes.Equal(before, log.readAppends(0, damaged.start.Offset, maxReadBytes)) {
			t.Fatalf("%s: a read from offset 0 has %d bytes, expected the %d before the damage", directory, len(before), damaged.start.Byte)
		}
		if data, err := h.readLog(1, damaged.end.Offset-1, maxReadBytes); !errors.Is(err, ErrDamaged) || data != nil {
			t.Fatalf("%s: a read in the damaged append returned %d bytes and error %v, expected ErrDamaged", directory, len(data), err)
		}
		after, err := h.readLog(1, log.appends[8].start.Offset, maxReadBytes)
		if h.requireNoError(err); !bytes.Equal(after, log.readAppends(log.appends[8].start.Offset, log.end.Offset, maxReadBytes)) {
			t.Fatalf("%s: a read after the damage returned wrong data", directory)
		}
		h.repairDamages(2)
		if stats := h.store.GetStats(); stats.RepairedAppendCount != 2 || stats.DamagedAppendCount != 0 {
			t.Fatalf("%s: stats = %+v, expected 2 repaired and 0 damaged appends", directory, stats)
		}
		h.crashAndRestart()
		h.verifyLogs()
	}
}

func TestRepairRejectsAWrongCopyAndIsRetriedWithBackoff(t *testing.T) {
	h := newColdHarness(t, 1)
	damaged := h.damageAppend("wal", 0, 0)
	_, _ = h.readLog(0, 0, 1)
	damage, _ := h.store.TakeDamage()
	flipped := slices.Clone(damaged.stored)
	flipped[len(flipped)-1] ^= 1
	for name, stored := range map[string][]byte{
		"empty": nil, "flipped": flipped, "truncated": damaged.stored[:100],
		"later append": h.logs[0].appends[1].stored, "other log": h.logs[1].appends[0].stored,
	} {
		if err := h.repairAppend(damage, stored); err == nil || errors.Is(err, vfs.ErrCorrupt) || len(h.listPatches()) > 0 {
			t.Fatalf("%s copy: error = %v and patches = %v, expected a rejection other than ErrCorrupt", name, err, h.listPatches())
		}
	}
	h.repairDamages(0)
	h.loop.Advance(minRepairDelay)
	h.repairDamages(1)
	h.requireNoError(h.repairAppend(damage, damaged.stored))
	if actual := h.store.GetStats().RepairedAppendCount; actual != 1 {
		t.Fatalf("RepairedAppendCount after a repeated repair = %d, expected 1", actual)
	}
	h.verifyLogs()
}

func TestCompactionAppliesPatchesAndCarriesUnrepairedDamage(t *testing.T) {
	h := newColdHarness(t, 1)
	h.damageAppend("wal", 0, 3)
	_, _ = h.readLog(0, 0, maxReadBytes)
	h.repairDamages(1)
	patchPath := filepath.Join(indexDirectory, h.listPatches()[0])
	unrepaired := h.damageAppend("wal", 2, 9)
	h.runIdle(11 * time.Minute)
	if count := h.getLiveSegmentCount(); count != 0 || h.store.GetStats().DamagedAppendCount != 1 {
		t.Fatalf("live segment count = %d with %+v, expected 0 and 1 damaged append", count, h.store.GetStats())
	}
	h.requireNoError(h.fs.Remove(patchPath)) // The data file has a valid copy of that append.
	if _, err := h.readLog(2, unrepaired.start.Offset, 1); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error = %v, expected ErrDamaged", err)
	}
	h.repairDamages(1)
	h.verifyLogs()
}

func TestDamagedPatchIsReplaced(t *testing.T) {
	h := newColdHarness(t, 1)
	h.damageAppend("wal", 0, 0)
	for _, offset := range []int64{2, 15, 500} {
		if _, err := h.readLog(0, 0, 1); !errors.Is(err, ErrDamaged) {
			t.Fatalf("error = %v, expected ErrDamaged", err)
		}
		h.repairDamages(1)
		h.verifyLogs()
		h.requireNoError(h.fs.FlipBit(filepath.Join(indexDirectory, h.listPatches()[0]), offset, 0))
	}
}

func TestTrimAndDropRemovePatchesAndDamages(t *testing.T) {
	h := newColdHarness(t, 1)
	for logID := range 3 {
		h.damageAppend("wal", logID, 4)
		_, _ = h.readLog(logID, 0, maxReadBytes)
	}
	h.repairDamages(3)
	h.crashAndRestart()
	unrepaired := h.damageAppend("wal", 0, 5)
	_, _ = h.readLog(0, 0, maxReadBytes)
	h.trimLog(0, unrepaired.end.Offset)
	h.dropLog(1)
	h.trimLog(2, h.logs[2].appends[4].start.Offset)
	h.runIdle(10 * time.Second)
	h.repairDamages(0)
	if actual, expected := h.listPatches(), []string{appendID{2, h.logs[2].getStartOffset()}.getPatchName()}; !slices.Equal(actual, expected) {
		t.Fatalf("patches = %v, expected %v", actual, expected)
	}
	h.verifyLogs()
}

func TestDropRemovesTheTemporaryFileOfAFailedPatch(t *testing.T) {
	h := newColdHarness(t, 1)
	damaged := h.damageAppend("wal", 0, 4)
	_, _ = h.readLog(0, 0, maxReadBytes)
	h.fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRename {
			return syscall.ENOSPC
		}
		return nil
	})
	damage, _ := h.store.TakeDamage()
	h.store.Repair(damage, damaged.stored, func(error) { h.fs.SetHook(nil) })
	path := filepath.Join(indexDirectory, damage.getID().getPatchName()+vfs.TemporarySuffix)
	if h.runIdle(time.Second); !slices.Contains(h.fs.ListFiles(indexDirectory), path) {
		t.Fatalf("the failed repair has not left %s", path)
	}
	h.dropLog(0)
	if h.runIdle(10 * time.Second); slices.Contains(h.fs.ListFiles(indexDirectory), path) {
		t.Fatalf("%s still has an append of the dropped log", path)
	}
}

func TestDamageBeyondTheBoundIsFatal(t *testing.T) {
	h := newColdHarness(t, 1)
	h.store.repairs.patches = make([]appendID, maxDamagedAppendCount)
	h.damageAppend("wal", 0, 0)
	if _, _ = h.readLog(0, 0, 1); !errors.Is(h.fatalError, vfs.ErrCorrupt) {
		t.Fatalf("fatalError = %v, expected ErrCorrupt", h.fatalError)
	}
}

// scrubSteps runs stepCount steps of the scrub, and returns the first error.
func (h *harness) scrubSteps(stepCount int) (err error) {
	for ; stepCount > 0 && err == nil; stepCount-- {
		isDone := false
		h.store.ScrubNext(func(_ int, result error) { err, isDone = result, true })
		h.waitUntil(func() bool { return isDone })
	}
	return err
}

func TestScrubFindsEveryDamagedAppendFromAnyStart(t *testing.T) {
	for seed := range uint64(20) {
		h := newColdHarness(t, seed)
		for logID := range 3 {
			for _, index := range []int{0, 1, 10, 19} {
				h.damageAppend("wal", logID, index)
			}
		}
		h.requireNoError(h.scrubSteps(4)) // One step for each log, and one for the start of the first.
		h.repairDamages(12)
		h.verifyLogs()
	}
}

func TestScrubReportsADamagedIndexBlock(t *testing.T) {
	h := newColdHarness(t, 1)
	h.requireNoError(h.fs.FlipBit(h.fs.ListFiles(indexDirectory)[0], 20, 0))
	if err := h.scrubSteps(4); !errors.Is(err, vfs.ErrCorrupt) || !errors.Is(h.fatalError, vfs.ErrCorrupt) {
		t.Fatalf("error = %v and fatalError = %v, expected ErrCorrupt", err, h.fatalError)
	}
}

func FuzzPatchName(f *testing.F) {
	for _, name := range []string{"7-12.patch", "7-12.patch.tmp", "07-12.patch", "000000000001.index"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if id, isPatch := parsePatchName(name); isPatch != (id.getPatchName() == name) {
			t.Fatalf("parsePatchName(%q) = %+v, %v", name, id, isPatch)
		}
	})
}
