package admission_test

import (
	"math"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// writeAtRate makes tenant write for three seconds, while a neighbor's backlog gets neighborFairRate.
func (f *fixture) writeAtRate(tenant *admission.Tenant, rate, neighborFairRate float64) {
	for step := range 3000 {
		if step%50 == 0 {
			f.scheduler.Tick(f.now, neighborFairRate)
		}
		f.enqueuePoints(tenant, f.manualGroup, 1, int(rate/1000))
		f.runRounds(time.Millisecond)
	}
}

func TestShareFollowsItsDefinition(t *testing.T) {
	for name, test := range map[string]struct{ earlierRate, rate, fairRatePerWeight, expected float64 }{
		"guaranteed rate":                {10e3, 10e3, 0, 100e3},
		"twice the rate":                 {10e3, 1e6, 0, 2e6},
		"quarter of point_capacity":      {10e3, 12e6, 0, 16e6},
		"growth stops at the fair rate":  {10e3, 1e6, 600e3, 1.2e6},
		"earlier share is kept":          {1e6, 1e6, 200e3, 2e6},
		"up to 8 times the fair rate":    {1e6, 1e6, 100e3, 1.6e6},
		"or 8 times the guaranteed rate": {1e6, 1e6, 1, 800e3},
	} {
		f := newFixture()
		tenant := f.credits.AddTenant(admission.Share{Weight: 2, GuaranteedRate: 100e3, PointCapacity: 64e6})
		f.writeAtRate(tenant, test.earlierRate, 0)
		f.writeAtRate(tenant, test.rate, test.fairRatePerWeight)
		if actual := tenant.GetShareRate(f.now); math.Abs(actual/test.expected-1) > 0.02 {
			t.Errorf("%s: share = %.0f, expected %.0f", name, actual, test.expected)
		}
	}
}

func TestShareThatGrewUnderContentionIsKeptWhenTheFairRateFalls(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(admission.Share{GuaranteedRate: 100e3, PointCapacity: 64e6})
	f.writeAtRate(tenant, 1e6, 1.5e6)
	f.writeAtRate(tenant, 1e6, 0.5e6)
	if actual := tenant.GetShareRate(f.now); actual != 1.5e6 {
		t.Errorf("share = %.0f, expected 1500000", actual)
	}
}

func TestSteadyTenantThatHasWaitedKeepsTheInShareBand(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(largeShare)
	f.writeAtRate(tenant, 1e6, 0)
	f.members[1].State, f.members[2].State = admission.Unreachable, admission.Unreachable // No other band has room.
	f.enqueuePoints(tenant, f.manualGroup, 50, 1000)
	f.isBlocked = true
	f.runRound()
	f.isBlocked = false
	if actual := len(f.runRound()); actual != 50 {
		t.Errorf("%d appends were admitted, expected 50", actual)
	}
}

// countServices gives the scheduler one append per millisecond, and returns how many of each cost it chose.
func (f *fixture) countServices(duration time.Duration) map[int]int {
	counts := map[int]int{}
	for end := f.now + duration; f.now < end; f.now += time.Millisecond {
		f.scheduler.StartRound(f.now)
		counts[f.scheduler.DequeueItem().Cost]++
	}
	return counts
}

func TestUndeliveredShareIsNotOwedForEver(t *testing.T) {
	f := newFixture()
	f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 2e6}), f.manualGroup, 20_000, 1000)
	f.countServices(10 * time.Second)
	f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 2e6}), f.manualGroup, 20_000, 1001)
	if counts := f.countServices(time.Second); counts[1001] < 400 {
		t.Errorf("the later backlog got %d of 1000 appends, expected about half", counts[1001])
	}
}

func TestDeliveredReservationIsNotHeldAgainstItsTenant(t *testing.T) {
	f := newFixture()
	reserved := f.credits.AddTenant(admission.Share{GuaranteedRate: 900e3})
	f.enqueuePoints(reserved, f.manualGroup, 20_000, 1001)
	f.enqueuePoints(f.credits.AddTenant(admission.Share{}), f.manualGroup, 20_000, 1000)
	f.countServices(10 * time.Second)
	reserved.SetShare(admission.Share{})
	if counts := f.countServices(time.Second); counts[1001] < 400 || counts[1001] > 600 {
		t.Errorf("the tenant got %d of 1000 appends without its reservation, expected about half", counts[1001])
	}
}
