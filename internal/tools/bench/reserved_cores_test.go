package bench

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

func TestOnlyABusyGeneratorReservesItsCores(t *testing.T) {
	for name, expected := range map[string]int{"dense": 12, "production": 0, "three-nodes": 0} {
		w, err := workload.Load("../../../workloads/"+name+".yaml", 1, workload.Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		if actual := CountReservedCores(w, 12); actual != expected {
			t.Errorf("reserved cores of %s = %d, expected %d", name, actual, expected)
		}
	}
}
