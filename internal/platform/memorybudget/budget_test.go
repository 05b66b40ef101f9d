package memorybudget

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

func TestReservationsAreGrantedInOrderAndOneAboveTheLimitAlone(t *testing.T) {
	loop, budget := eventloop.NewManual(), New(10)
	var actual []int
	for _, sizeBytes := range []int{4, 6, 25, 1} {
		budget.Reserve(loop, sizeBytes, func() { actual = append(actual, sizeBytes) })
	}
	for _, step := range []struct {
		releasedBytes int
		expected      []int
	}{{0, []int{4, 6}}, {4, []int{4, 6}}, {6, []int{4, 6, 25}}, {25, []int{4, 6, 25, 1}}} {
		budget.Release(step.releasedBytes)
		if loop.RunUntilIdle(); !slices.Equal(actual, step.expected) {
			t.Fatalf("grants after the release of %d bytes = %v, expected %v", step.releasedBytes, actual, step.expected)
		}
	}
}

func TestTryReserveAdmitsAnOversizedReservationOnlyAlone(t *testing.T) {
	budget := New(100)
	if !budget.TryReserve(150) || budget.TryReserve(1) {
		t.Errorf("used bytes = %d, expected 150", budget.GetUsedBytes())
	}
	if budget.Release(150); !budget.TryReserve(60) || !budget.TryReserve(40) || budget.TryReserve(1) {
		t.Errorf("used bytes = %d, expected 100", budget.GetUsedBytes())
	}
}
