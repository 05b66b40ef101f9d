package witness

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
)

func TestMarkOutsideTheBootHistoryIsDetected(t *testing.T) {
	boots := []storage.Boot{{ID: 50, Number: 5, EndPosition: 100}, {ID: 60, Number: 6}}
	for mark, expected := range map[Mark]bool{
		{}: true,
		{DiskID: 1, BootID: 40, BootNumber: 4, Position: 9}:   true,
		{DiskID: 1, BootID: 50, BootNumber: 5, Position: 100}: true,
		{DiskID: 1, BootID: 50, BootNumber: 5, Position: 101}: false,
		{DiskID: 1, BootID: 60, BootNumber: 6, Position: 500}: true,
		{DiskID: 1, BootID: 61, BootNumber: 6}:                false,
		{DiskID: 1, BootID: 70, BootNumber: 7}:                false,
	} {
		if actual := mark.IsWithin(boots); actual != expected {
			t.Errorf("%+v: IsWithin = %t, expected %t", mark, actual, expected)
		}
	}
}

func TestRegistryKeepsTheLatestMarkOfEachDisk(t *testing.T) {
	latest, otherDisk := Mark{DiskID: 1, BootID: 7, BootNumber: 2, Position: 30}, Mark{DiskID: 2, BootID: 9, BootNumber: 1}
	registry := NewRegistry()
	for _, mark := range []Mark{{1, 7, 2, 10}, latest, {1, 7, 2, 20}, {1, 6, 1, 90}, {1, 8, 2, 90}, otherDisk} {
		registry.Record(3, mark)
	}
	restored, reader := NewRegistry(), codec.NewReader(registry.TakeChanges())
	restored.Merge(&reader)
	for _, expected := range []Mark{latest, otherDisk} {
		if actual := restored.GetMark(3, expected.DiskID); actual != expected {
			t.Errorf("mark = %+v, expected %+v", actual, expected)
		}
	}
	if changes := registry.TakeChanges(); changes != nil {
		t.Errorf("second TakeChanges = %x, expected nil", changes)
	}
}
