package admission_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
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

func TestFloodIsHeldToTheGrantOfASlowDiskThatEveryMajorityNeeds(t *testing.T) {
	const grantedRate = 2e6
	f := newFixture()
	for _, member := range f.members[1:] {
		member.Window.Slow, member.Window.Grant = true, admission.Grant{PointRate: grantedRate, BulkRate: 1}
	}
	f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 1}), f.manualGroup, 20_000, 1000)
	if actual := float64(f.runRounds(time.Second)); math.Abs(actual/grantedRate-1) > 0.05 {
		t.Errorf("admitted cost in a second = %.0f, expected %.0f", actual, grantedRate)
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

func TestEstablishedSharesGiveWayToAnOverloadedDiskThatIsNeeded(t *testing.T) {
	const rate, maxShareRate = 12e6, 16e6
	for _, isSlow := range []bool{false, true} {
		f := newFixture()
		tenants := make([]*admission.Tenant, 4)
		for index := range tenants {
			tenants[index] = f.credits.AddTenant(admission.Share{GuaranteedRate: 100e3, PointCapacity: 4 * maxShareRate})
		}
		write := func() (admittedBytes int) {
			for range 2000 {
				for _, tenant := range tenants {
					f.enqueuePoints(tenant, f.manualGroup, 1, rate/1000)
				}
				admittedBytes += f.runRounds(time.Millisecond)
			}
			return admittedBytes / 2
		}
		write()
		f.members[1].Window.Slow, f.members[1].Window.Grant = isSlow, admission.Grant{PointRate: 1e6, BulkRate: 1, IsOverloaded: true}
		if actual := write(); (actual < 0.9*4*rate) == isSlow {
			t.Errorf("isSlow=%t: admitted cost per second = %d of %.0f, expected a decrease only for a disk that is not slow", isSlow, actual, 4*rate)
		}
	}
}

// The tenants' service at their guaranteed rates exceeds the grant, and must not count as their fair rate.
func TestFairRateIsAtMostTheGrantPerWaitingWeight(t *testing.T) {
	const tenantCount, grantedRate = 10, 100e3
	f := newFixture()
	f.members[1].Window.Grant = admission.Grant{PointRate: grantedRate, BulkRate: 1}
	for range tenantCount {
		f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 200e3}), f.manualGroup, 2000, 1000)
	}
	for range 100 {
		f.runRounds(tickPeriod)
		f.scheduler.Tick(f.now, 0)
	}
	if actual, expected := f.scheduler.GetFairRate(), grantedRate/tenantCount; math.Abs(actual/expected-1) > 0.1 {
		t.Errorf("fair rate = %.0f, expected %.0f", actual, expected)
	}
}

func TestOverloadedDiskBoundsEstablishedSharesWithoutABacklog(t *testing.T) {
	const rate, guaranteedRate = 4e6, 100e3
	f := newFixture()
	tenant := f.credits.AddTenant(admission.Share{GuaranteedRate: guaranteedRate, PointCapacity: 64e6})
	for range 3000 {
		f.enqueuePoints(tenant, f.manualGroup, 1, rate/1000)
		f.runRounds(time.Millisecond)
	}
	for _, isOverloaded := range []bool{false, true} {
		f.members[1].Window.Grant = admission.Grant{PointRate: guaranteedRate, BulkRate: 1, IsOverloaded: isOverloaded}
		f.runRounds(time.Millisecond)
		f.scheduler.Tick(f.now, 0)
		if actual := tenant.GetShareRate(f.now); (actual <= 8*guaranteedRate) != isOverloaded {
			t.Errorf("isOverloaded=%t: share = %.0f, expected at most %.0f only in an overload", isOverloaded, actual, 8*guaranteedRate)
		}
	}
}

// startPayerBesideGrantedFlood returns a payer whose established share is twice payerRate. The flood's disk then grants
// it a hundredth of that rate.
func startPayerBesideGrantedFlood(payerRate float64) (*fixture, *admission.Tenant) {
	f := newFixture()
	payer := f.credits.AddTenant(admission.Share{GuaranteedRate: 10e3, PointCapacity: 64e6})
	f.writeAtRate(payer, payerRate, 0)
	f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 1}), f.manualGroup, 10_000, 1000)
	f.members[1].Window.Grant = admission.Grant{PointRate: payerRate / 100, BulkRate: 1}
	return f, payer
}

// runTicks calls runRounds and Tick for duration.
func (f *fixture) runTicks(duration time.Duration) (admittedBytes int) {
	for range duration / tickPeriod {
		admittedBytes += f.runRounds(tickPeriod)
		f.scheduler.Tick(f.now, 0)
	}
	return admittedBytes
}

// stallCommits leaves a round uncommitted for duration.
func (f *fixture) stallCommits(duration time.Duration) {
	f.runRound()
	f.propose(f.manualGroup)
	f.now += duration
	f.runRound()
	f.commitAfter(0)
	f.runRounds(time.Millisecond)
}

func TestLowGrantDoesNotCutARetainedShareUnlessTheDiskIsOverloaded(t *testing.T) {
	const rate = 1e6
	for _, isOverloaded := range []bool{true, false} {
		f, payer := startPayerBesideGrantedFlood(rate)
		f.enqueuePoints(payer, f.manualGroup, 20_000, 1000)
		f.stallCommits(time.Second)
		f.members[1].Window.Grant.IsOverloaded = true
		f.runTicks(500 * time.Millisecond)
		f.members[1].Window.Grant.IsOverloaded = isOverloaded
		actual := float64(f.runTicks(time.Second))
		if !isOverloaded {
			knownissue.ExpectFailure(t, "outdated-disk-limit-cuts-shares", actual < 1.8*rate, "admitted cost in a second = %.0f, expected %.0f", actual, 2*rate)
		} else if actual >= 1.8*rate {
			t.Errorf("admitted cost in a second of an overload = %.0f, expected less than %.0f", actual, 1.8*rate)
		}
	}
}

func TestTenantThatResumesBesideFloodsGetsAtMostEightTimesTheGrantedFairRate(t *testing.T) {
	const rate, grantedRate, floodCount = 8e6, 10e6, 100
	f := newFixture()
	f.members[1].Window.Grant = admission.Grant{PointRate: grantedRate, BulkRate: 1}
	tenant := f.credits.AddTenant(admission.Share{GuaranteedRate: 10e3, PointCapacity: 64e6})
	f.writeAtRate(tenant, rate, 0)
	f.runTicks(4 * time.Second)
	f.enqueuePoints(tenant, f.manualGroup, 20_000, 8000)
	for range floodCount {
		f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 10e3}), f.manualGroup, 200, 8000)
	}
	f.runTicks(4 * time.Second)
	if actual, maxRate := tenant.GetShareRate(f.now), 1.1*8*grantedRate/floodCount; actual > maxRate {
		t.Errorf("share 4 s after the floods started = %.0f, expected at most %.0f", actual, maxRate)
	}
}

func TestStallsDoNotExtendAShareFarAboveTheGrantedFairRate(t *testing.T) {
	const rate = 1e6
	f, payer := startPayerBesideGrantedFlood(rate)
	f.enqueuePoints(payer, f.manualGroup, 100_000, 1000)
	f.stallCommits(200 * time.Millisecond)
	f.members[1].Window.Grant.IsOverloaded = true
	f.runTicks(500 * time.Millisecond)
	f.members[1].Window.Grant.IsOverloaded = false
	for range 10 {
		f.stallCommits(200 * time.Millisecond)
		f.runTicks(500 * time.Millisecond)
	}
	if actual := payer.GetShareRate(f.now); actual > rate/4 {
		t.Errorf("share after 7 s = %.0f, expected at most %.0f", actual, rate/4)
	}
}

func TestShareDoesNotGrowBeyondTheGrantedFairRateWhenAQueueHasJustDrained(t *testing.T) {
	const grantedRate, floodCount = 10e6, 50
	f := newFixture()
	f.members[1].Window.Grant = admission.Grant{PointRate: grantedRate, BulkRate: 1}
	floods := make([]*admission.Tenant, floodCount)
	for index := range floods {
		floods[index] = f.credits.AddTenant(admission.Share{GuaranteedRate: 1000, PointCapacity: 64e6})
		f.enqueuePoints(floods[index], f.manualGroup, 2*grantedRate/floodCount/1000, 1000)
	}
	f.runTicks(2100 * time.Millisecond)
	for range 10 {
		for range tickPeriod / time.Millisecond {
			f.enqueuePoints(floods[0], f.manualGroup, 4, 1000)
			f.runRounds(time.Millisecond)
		}
		f.scheduler.Tick(f.now, 0)
	}
	if actual, maxRate := floods[0].GetShareRate(f.now), 4*grantedRate/floodCount; actual > maxRate {
		t.Errorf("share 0.6 s after the last backlog = %.0f, expected at most %.0f", actual, maxRate)
	}
}
