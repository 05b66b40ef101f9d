package admission_test

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// writeAtRate makes tenant write for three seconds.
func (f *fixture) writeAtRate(tenant *admission.Tenant, rate float64) {
	for step := range 3000 {
		if step%50 == 0 {
			f.scheduler.Tick(f.now, nil)
		}
		f.enqueuePoints(tenant, f.manualGroup, 1, int(rate/1000))
		f.runRounds(time.Millisecond)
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
