package report

import (
	"math"
	"testing"
	"time"
)

func TestPhasesSeparateTypicalAppendsFromTheSlowest(t *testing.T) {
	sums, other := PhaseSums{}, PhaseSums{}
	for range 995 {
		sums.Record(3*time.Millisecond, Phases{time.Millisecond, 2 * time.Millisecond})
	}
	for range 5 {
		other.Record(101*time.Millisecond, Phases{time.Millisecond, 100 * time.Millisecond})
	}
	sums.merge(other)
	for index, expected := range []PhaseRow{{"generator", 1, 1}, {"client", 2, 51}, {"network", 0, 0}} {
		actual := sums.computeRows()[index]
		if actual.Name != expected.Name || math.Abs(float64(actual.Typical-expected.Typical))+math.Abs(float64(actual.Slowest-expected.Slowest)) > 0.001 {
			t.Errorf("row %d = %+v, expected %+v", index, actual, expected)
		}
	}
}
