package archive

import (
	"fmt"
	"testing"
)

func TestChangeWithACounterThatNoClusterReachesIsIgnored(t *testing.T) {
	for nextID, expected := range map[uint64]bool{1 << 40: true, 1 << 63: false} {
		if _, actual := parseLaterChange(fmt.Sprintf(urlChangeFormat, nextID, 7), nil); actual != expected {
			t.Errorf("isLater = %t for next_id %d, expected %t", actual, nextID, expected)
		}
	}
}
