package rollback

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

func TestRegistryKeepsTheHighestPositionOfEachDisk(t *testing.T) {
	latest := WitnessMark{DiskID: 1, BootID: 7, BootNumber: 2, Position: 30}
	delayed := WitnessMark{DiskID: 1, BootID: 7, BootNumber: 2, Position: 20}
	otherDisk := WitnessMark{DiskID: 2, BootID: 9, BootNumber: 1}
	registry, restored := NewWitnessRegistry(), NewWitnessRegistry()
	for _, mark := range []WitnessMark{latest, delayed, otherDisk} {
		registry.putMark(3, heldMark{WitnessMark: mark})
	}
	restored.Merge(new(codec.NewReader(registry.TakeChanges())))
	for _, expected := range []WitnessMark{latest, otherDisk} {
		if actual := restored.GetMark(3, expected.DiskID); actual != expected {
			t.Errorf("mark = %+v, expected %+v", actual, expected)
		}
	}
}
