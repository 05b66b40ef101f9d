package witness

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

func TestRegistryKeepsTheHighestPositionOfEachDisk(t *testing.T) {
	latest := Mark{DiskID: 1, BootID: 7, BootNumber: 2, Position: 30}
	delayed := Mark{DiskID: 1, BootID: 7, BootNumber: 2, Position: 20}
	otherDisk := Mark{DiskID: 2, BootID: 9, BootNumber: 1}
	registry, restored := NewRegistry(), NewRegistry()
	for _, mark := range []Mark{latest, delayed, otherDisk} {
		registry.putMark(3, heldMark{Mark: mark})
	}
	restored.Merge(new(codec.NewReader(registry.TakeChanges())))
	for _, expected := range []Mark{latest, otherDisk} {
		if actual := restored.GetMark(3, expected.DiskID); actual != expected {
			t.Errorf("mark = %+v, expected %+v", actual, expected)
		}
	}
}
