package admission_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

func TestGrantIsDividedByWeightWithAQuarterForImports(t *testing.T) {
	const totalRate = 100e6
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	for range 1000 {
		demands := make([]admission.Demand, 1+random.IntN(12))
		var pointWeight, bulkWeight, grantedRate float64
		for index := range demands {
			demands[index] = admission.Demand{PointWeight: float64(random.IntN(2) * random.IntN(100)), BulkWeight: float64(random.IntN(2) * random.IntN(4))}
			pointWeight, bulkWeight = pointWeight+demands[index].PointWeight, bulkWeight+demands[index].BulkWeight
		}
		bulkRate := totalRate * min(bulkWeight, 1) / (1 + 3*min(pointWeight, 1))
		for index, grant := range admission.DivideGrant(totalRate, demands) {
			grantedRate += grant.PointRate + grant.BulkRate
			expected := admission.Grant{
				PointRate: (totalRate - bulkRate) * demands[index].PointWeight / max(pointWeight, 1), BulkRate: bulkRate * demands[index].BulkWeight / max(bulkWeight, 1),
			}
			if grant.PointRate <= 0.95*expected.PointRate || grant.BulkRate <= 0.95*expected.BulkRate {
				t.Fatalf("seed %d: grant %d of %+v = %+v, expected more than 0 and about %+v", seed, index, demands, grant, expected)
			}
		}
		if grantedRate > 1.07*totalRate {
			t.Fatalf("seed %d: sum of the grants for %+v = %.0f, expected at most 1.07 times %.0f", seed, demands, grantedRate, totalRate)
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
		f.members[1].Window.Grant = admission.Grant{PointRate: highRate, BulkRate: 1}
		f.members[2].Window.Grant = admission.Grant{PointRate: lowRate, BulkRate: 1}
		test.changeMember(&f.members[2])
		f.enqueuePoints(f.credits.AddTenant(admission.Share{Weight: 3, GuaranteedRate: 1}), f.manualGroup, 20_000, 1000)
		admittedBytes := 0
		for range 40 {
			admittedBytes += f.runRounds(tickPeriod)
			f.scheduler.Tick(f.now, 0)
		}
		demand := f.members[1].Window.GetDemand(f.now)
		if actual := float64(admittedBytes) / (40 * tickPeriod).Seconds(); math.Abs(actual/test.expectedRate-1) > 0.05 {
			t.Errorf("%s: admitted cost per second = %.0f, expected %.0f", name, actual, test.expectedRate)
		}
		if math.Abs(demand.PointWeight-3) > 0.3 || math.Abs(demand.Rate/test.expectedRate-1) > 0.1 {
			t.Errorf("%s: demand = %+v, expected a point weight of 3 and a rate of %.0f", name, demand, test.expectedRate)
		}
	}
}

func TestGrantDoesNotDelayAnAppendWithinItsShare(t *testing.T) {
	f := newFixture()
	f.members[0].Window.Grant = admission.Grant{PointRate: 1, BulkRate: 1}
	f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 1}), f.manualGroup, 1000, 1000)
	f.runRounds(time.Second)
	f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 1e6}), f.manualGroup, 10, 100)
	if actual, expected := f.runRounds(time.Millisecond), 1000; actual != expected {
		t.Fatalf("cost admitted in one round = %d, expected %d", actual, expected)
	}
}
