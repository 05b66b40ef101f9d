package rollback

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/storage"
)

func TestMarkOutsideTheBootHistoryIsDetected(t *testing.T) {
	boots := []storage.Boot{{ID: 50, Number: 5, EndPosition: 100}, {ID: 60, Number: 6}}
	for mark, expected := range map[WitnessMark]bool{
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
