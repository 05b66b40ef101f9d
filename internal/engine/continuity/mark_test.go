package continuity

import (
	"errors"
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

func TestVerdictAfterARestart(t *testing.T) {
	for name, test := range map[string]struct {
		kernelBootID, diskID uint64
		boots                []storage.Boot
		expected             Verdict
	}{
		"crash":                     {1, 1, makeBoots(100, 10, 20, 30), Current},
		"copy from the same boot":   {1, 1, makeBoots(99, 10, 20, 30), RolledBack},
		"copy from an earlier boot": {1, 1, makeBoots(100, 10, 30), RolledBack},
		"reboot":                    {2, 1, makeBoots(100, 10, 20, 30), Unknown},
		"other disk":                {1, 2, makeBoots(100, 10, 20, 30), Unknown},
		"boot without the mark":     {1, 1, makeBoots(100, 10, 20, 25, 30), Unknown},
		"initialized again":         {1, 1, makeBoots(100, 30), Unknown},
	} {
		words := make([]uint64, WordCount)
		mark := Resume(words, 1, 1, makeBoots(0, 10, 20))
		mark.SetVerdict(1, 500, Current)
		mark.CoverNewReplicas(700)
		mark.Advance(100)
		mark = Resume(words, test.kernelBootID, test.diskID, test.boots)
		if actual := mark.GetVerdict(1, 500); actual != test.expected {
			t.Errorf("%s: verdict of a cleared replica = %d, expected %d", name, actual, test.expected)
		}
		if actual := mark.GetVerdict(2, 600); actual != Unknown {
			t.Errorf("%s: verdict of a replica that was waiting = %d, expected Unknown", name, actual)
		}
		if actual := mark.GetVerdict(3, 700); (actual == Current) != (test.expected == Current) {
			t.Errorf("%s: verdict of a new replica = %d, expected Current only after a crash", name, actual)
		}
	}
}

func TestFileKeepsTheMarkAndExcludesASecondProcess(t *testing.T) {
	directory := t.TempDir() + "/runtime"
	first := disktest.Must(OpenFile(directory, [16]byte{1}, 2))
	first.ResumeMark(1, makeBoots(0, 10)).SetVerdict(4096, 500, Current)
	if _, err := OpenFile(directory, [16]byte{1}, 2); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("error of a second OpenFile = %v, expected ErrLocked", err)
	}
	disktest.Check(first.Close())
	second := disktest.Must(OpenFile(directory, [16]byte{1}, 2))
	if actual := second.ResumeMark(1, makeBoots(0, 10, 20)).GetVerdict(4096, 500); actual != Current {
		t.Errorf("verdict after reopening = %d, expected Current", actual)
	}
	disktest.Check(second.Close())
}
