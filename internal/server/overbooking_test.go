package server

import (
	"slices"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

func TestStatusWarnsOfReservationsAboveTheReservableRate(t *testing.T) {
	for reservedRate, expected := range map[uint64]bool{metadata.DefaultPointCapacity * 3 / 4: false, metadata.DefaultPointCapacity: true} {
		f := startFixture(t)
		cluster := f.leader.metadata.Snapshot().CloneVT()
		cluster.Tenants[0].ReservedRate = reservedRate // As format version 3 permits.
		f.runOnLoop(func() { f.leader.metadata.Restore(cluster) })
		problems := must(f.leader.cluster.GetStatus(f.admin, &fairlogv1.GetStatusRequest{})).ProblemDetails
		if slices.ContainsFunc(problems, func(problem *fairlogv1.Problem) bool { return problem.Kind == "overbooked" }) != expected {
			t.Errorf("problems with reserved_rate %d = %v, expected overbooked = %t", reservedRate, problems, expected)
		}
	}
}
