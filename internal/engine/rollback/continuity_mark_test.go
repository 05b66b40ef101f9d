package rollback

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/disktest"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

// makeBoots returns a history with bootIDs, in which every boot has ended at endPosition.
func makeBoots(endPosition uint64, bootIDs ...uint64) (boots []storage.Boot) {
	for index, bootID := range bootIDs {
		boots = append(boots, storage.Boot{ID: bootID, Number: uint64(index + 1), EndPosition: endPosition})
	}
	return boots
}

func setEmpty(boots []storage.Boot, bootIDs ...uint64) []storage.Boot {
	for index, boot := range boots {
		boots[index].IsEmpty = slices.Contains(bootIDs, boot.ID)
	}
	return boots
}

func makeMemoryDirectory(t *testing.T) string {
	directory := disktest.Must(os.MkdirTemp(getMemoryDirectory(), "fairlog-test-"))
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

func TestDiskStateAfterARestart(t *testing.T) {
	for name, test := range map[string]struct {
		kernelBootID, diskID uint64
		boots                []storage.Boot
		expected             DiskState
	}{
		"crash":                     {1, 1, makeBoots(100, 10, 20, 30), Current},
		"copy from the same boot":   {1, 1, makeBoots(99, 10, 20, 30), RolledBack},
		"copy from an earlier boot": {1, 1, makeBoots(100, 10, 30), RolledBack},
		"reboot":                    {2, 1, makeBoots(100, 10, 20, 30), Unknown},
		"other disk":                {1, 2, makeBoots(100, 10, 20, 30), Unknown},
		"boot without the mark":     {1, 1, makeBoots(100, 10, 20, 25, 30), Unknown},
		"two interrupted starts":    {1, 1, setEmpty(makeBoots(100, 10, 20, 25, 26, 30), 25, 26), Current},
		"interrupted start and a boot without the mark": {1, 1, setEmpty(makeBoots(100, 10, 20, 25, 26, 30), 26), Unknown},
		"initialized again":                             {1, 1, makeBoots(100, 30), Unknown},
	} {
		words := make([]uint64, MarkFileWordCount)
		mark := ResumeContinuityMark(words, 1, 1, makeBoots(0, 10, 20))
		mark.SetDiskState(1, 500, Current)
		mark.CoverNewReplicas(700)
		mark.Advance(100)
		mark = ResumeContinuityMark(words, test.kernelBootID, test.diskID, test.boots)
		if actual := mark.GetDiskState(1, 500); actual != test.expected {
			t.Errorf("%s: diskState of a cleared replica = %d, expected %d", name, actual, test.expected)
		}
		if actual := mark.GetDiskState(2, 600); actual != Unknown {
			t.Errorf("%s: diskState of a replica that was waiting = %d, expected Unknown", name, actual)
		}
		if actual := mark.GetDiskState(3, 700); (actual == Current) != (test.expected == Current) {
			t.Errorf("%s: diskState of a new replica = %d, expected Current only after a crash", name, actual)
		}
	}
}

func TestMarkOutlivesStartsOnEmptyDirectories(t *testing.T) {
	for endPosition, expected := range map[uint64]DiskState{100: Current, 99: RolledBack} {
		words := make([]uint64, MarkFileWordCount)
		mark := ResumeContinuityMark(words, 1, 1, makeBoots(0, 10))
		mark.SetDiskState(1, 500, Current)
		mark.Advance(100)
		for _, diskID := range []uint64{7, 8} {
			if actual := ResumeContinuityMark(words, 1, diskID, makeBoots(0, 50)).GetDiskState(1, 500); actual != Unknown {
				t.Errorf("diskState on disk %d = %d, expected Unknown", diskID, actual)
			}
		}
		if actual := ResumeContinuityMark(words, 1, 1, makeBoots(endPosition, 10, 20)).GetDiskState(1, 500); actual != expected {
			t.Errorf("diskState at WAL position %d = %d, expected %d", endPosition, actual, expected)
		}
	}
}

func TestFileKeepsTheMarkAndExcludesASecondProcess(t *testing.T) {
	directory := makeMemoryDirectory(t) + "/runtime"
	first := disktest.Must(OpenMarkFile(directory, [16]byte{1}, 2))
	first.ResumeMark(1, makeBoots(0, 10)).SetDiskState(4096, 500, Current)
	if _, err := OpenMarkFile(directory, [16]byte{1}, 2); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("error of a second OpenMarkFile = %v, expected ErrLocked", err)
	}
	disktest.Check(first.Close())
	second := disktest.Must(OpenMarkFile(directory, [16]byte{1}, 2))
	if actual := second.ResumeMark(1, makeBoots(0, 10, 20)).GetDiskState(4096, 500); actual != Current {
		t.Errorf("diskState after reopening = %d, expected Current", actual)
	}
	disktest.Check(second.Close())
}

func TestMarkOnADiskProvesNoContinuity(t *testing.T) {
	file := disktest.Must(OpenMarkFile(t.TempDir(), [16]byte{1}, 2))
	file.isVolatile = false
	if mark := file.ResumeMark(1, makeBoots(0, 10)); mark.IsFromFirstBoot() {
		mark.SetDiskState(1, 500, Current)
	} else {
		t.Error("IsFromFirstBoot at the first boot = false, expected true")
	}
	if actual := file.ResumeMark(1, makeBoots(0, 10, 20)).GetDiskState(1, 500); (actual == Unknown) != HasMemoryFilesystem {
		t.Errorf("diskState = %d, expected Unknown if HasMemoryFilesystem", actual)
	}
	disktest.Check(file.Close())
}

func TestDirectoryCountsAsMovedWhileAnotherMarkCanExist(t *testing.T) {
	original, other := disktest.Must(OpenMarkFile(t.TempDir(), [16]byte{1}, 2)), disktest.Must(OpenMarkFile(t.TempDir(), [16]byte{1}, 2))
	first, second := Machine{ID: "first"}, Machine{ID: "second"}
	stored := original.FindLocation(first, nil)
	expectMoved := func(description string, location MarkLocation, expected bool) {
		if location.IsMoved != expected {
			t.Errorf("%s: IsMoved = %t, expected %t", description, location.IsMoved, expected)
		}
	}
	expectMoved("first start", stored, false)
	expectMoved("restart", original.FindLocation(first, stored.Encode()), false)
	expectMoved("other machine", other.FindLocation(second, stored.Encode()), true)
	expectMoved("restart on the other machine", other.FindLocation(second, other.FindLocation(second, stored.Encode()).Encode()), true)
	expectMoved("beside the running original", other.FindLocation(first, stored.Encode()), true)
	disktest.Check(original.Close())
	expectMoved("other runtime directory", other.FindLocation(first, stored.Encode()), false)
	if _, err := os.Stat(stored.Path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("stat of the original's mark: error = %v, expected os.ErrNotExist", err)
	}
	disktest.Check(other.Close())
}

func TestOnlyHardwareAddressesProveAReboot(t *testing.T) {
	file := disktest.Must(OpenMarkFile(t.TempDir(), [16]byte{1}, 2))
	for _, machineID := range []string{"", "cloned"} {
		for _, test := range []struct {
			before, after []string
			expected      bool
		}{
			{[]string{"a", "b"}, []string{"b", "a"}, false},
			{[]string{"a"}, []string{"a", "added"}, false},
			{[]string{"a"}, []string{"b"}, true},
			{[]string{"a", "moved"}, []string{"b", "moved"}, true},
			{nil, nil, true},
		} {
			stored := file.FindLocation(Machine{machineID, 1, test.before}, nil).Encode()
			if actual := file.FindLocation(Machine{machineID, 2, test.after}, stored).IsMoved; actual != test.expected {
				t.Errorf("machine ID %q, addresses %v and then %v: IsMoved = %t, expected %t", machineID, test.before, test.after, actual, test.expected)
			}
			if file.FindLocation(Machine{machineID, 1, test.after}, stored).IsMoved {
				t.Errorf("addresses %v and then %v in one boot of the kernel: IsMoved = true, expected false", test.before, test.after)
			}
		}
	}
	disktest.Check(file.Close())
}

func TestMarkOnAnotherMountOfTheSamePathCountsAsMoved(t *testing.T) {
	file := disktest.Must(OpenMarkFile(t.TempDir(), [16]byte{1}, 2))
	stored := file.FindLocation(file.ReadMachine(), nil)
	stored.MountID += "0"
	if !file.FindLocation(file.ReadMachine(), stored.Encode()).IsMoved {
		t.Error("IsMoved = false, expected true")
	}
	disktest.Check(file.Close())
}
