package admission_test

import (
	"math"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// writeAtRate makes tenant write for three seconds.
func (f *fixture) writeAtRate(tenant *admission.Tenant, rate float64) {
	for range 3000 {
		f.enqueuePoints(tenant, f.manualGroup, 1, int(rate/1000))
		f.runRounds(time.Millisecond)
	}
}

func TestShareFollowsItsContract(t *testing.T) {
	for name, test := range map[string]struct {
		rate, otherWeight float64 // The other leaders' waiting weight, on disks of 64 MB/s.
		idleTime          time.Duration
		expected          float64
	}{
		"guaranteed rate":               {rate: 10e3, expected: 100e3},
		"twice the rate":                {rate: 1e6, expected: 2e6},
		"quarter of point_capacity":     {rate: 12e6, expected: 16e6},
		"half of the fair rate":         {rate: 1e6, otherWeight: 100, expected: 630e3},
		"a factor of e less per minute": {rate: 1e6, idleTime: time.Minute, expected: 2e6 / math.E},
	} {
		f := newFixture()
		for _, member := range f.members {
			member.Window.Grant.Others = admission.Demand{PointWeight: test.otherWeight, Capacity: 64e6}
		}
		tenant := f.credits.AddTenant(admission.Share{Weight: 2, GuaranteedRate: 100e3, PointCapacity: 64e6})
		f.writeAtRate(tenant, test.rate)
		if actual := tenant.GetShareRate(f.now + test.idleTime); math.Abs(actual/test.expected-1) > 0.05 {
			t.Errorf("%s: share = %.0f, expected %.0f", name, actual, test.expected)
		}
	}
}

func TestSteadyTenantThatHasWaitedKeepsTheInShareBand(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(largeShare)
	f.writeAtRate(tenant, 1e6)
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
