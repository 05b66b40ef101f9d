package admission_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

func TestGrantHasTheDemandsOfTheOtherSchedulers(t *testing.T) {
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	for range 1000 {
		demands := make([]admission.Demand, 1+random.IntN(12))
		for index := range demands {
			demands[index] = admission.Demand{PointWeight: float64(random.IntN(100)), ElasticRate: float64(random.IntN(100)), Capacity: float64(random.IntN(3))}
		}
		for index, actual := range admission.ComputeGrants(5, demands) {
			expected := admission.Grant{ElasticRate: 5, OtherCount: len(demands) - 1}
			for _, other := range slices.Concat(demands[:index], demands[index+1:]) {
				expected.Others.PointWeight += other.PointWeight
				expected.Others.ElasticRate += other.ElasticRate
				if other.Capacity > 0 && (expected.Others.Capacity == 0 || other.Capacity < expected.Others.Capacity) {
					expected.Others.Capacity = other.Capacity
				}
			}
			if actual != expected {
				t.Fatalf("seed %d: grant %d of %+v = %+v, expected %+v", seed, index, demands, actual, expected)
			}
		}
	}
}

func TestFloodIsHeldToTheLowestGrantOfTheHealthyDisks(t *testing.T) {
	const lowRate, highRate = 2e6, 5e6
	for name, test := range map[string]struct {
		changeMember func(*admission.Member)
		expectedRate float64
	}{
		"healthy":     {func(*admission.Member) {}, lowRate},
		"slow":        {func(member *admission.Member) { member.Window.Slow = true }, highRate},
		"unreachable": {func(member *admission.Member) { member.State = admission.Unreachable }, highRate},
		"no grant":    {func(member *admission.Member) { member.Window.Grant = admission.Grant{} }, highRate},
	} {
		f := newFixture()
		f.members[1].Window.Grant = admission.Grant{ElasticRate: highRate}
		f.members[2].Window.Grant = admission.Grant{ElasticRate: lowRate}
		test.changeMember(&f.members[2])
		f.enqueuePoints(f.credits.AddTenant(admission.Share{Weight: 3, GuaranteedRate: 1}), f.manualGroup, 20_000, 1000)
		admittedBytes := 0
		for range 40 {
			admittedBytes += f.runRounds(tickPeriod)
		}
		demand := f.members[1].Window.GetDemand()
		if actual := float64(admittedBytes) / (40 * tickPeriod).Seconds(); math.Abs(actual/test.expectedRate-1) > 0.05 {
			t.Errorf("%s: admitted cost per second = %.0f, expected %.0f", name, actual, test.expectedRate)
		}
		if math.Abs(demand.PointWeight-3) > 0.3 || math.Abs(demand.AverageElasticRate/test.expectedRate-1) > 0.1 {
			t.Errorf("%s: demand = %+v, expected a point weight of 3 and a rate of %.0f", name, demand, test.expectedRate)
		}
	}
}

func TestGrantDoesNotDelayAnAppendWithinItsShare(t *testing.T) {
	f := newFixture()
	f.members[0].Window.Grant = admission.Grant{ElasticRate: 1}
	f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 1}), f.manualGroup, 1000, 1000)
	f.runRounds(time.Second)
	f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 1e6}), f.manualGroup, 10, 100)
	if actual, expected := f.runRounds(time.Millisecond), 1000; actual != expected {
		t.Fatalf("cost admitted in one round = %d, expected %d", actual, expected)
	}
}
