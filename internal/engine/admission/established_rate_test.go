package admission_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// stallDisks makes the flushes that start in the next 5 ms take duration.
func (c *cluster) stallDisks(duration time.Duration) {
	flushLatency := c.nodes[0].flushLatency
	c.changeHardware(func(machine *hardware) { machine.flushLatency = duration })
	c.runFor(5 * time.Millisecond)
	c.changeHardware(func(machine *hardware) { machine.flushLatency = flushLatency })
}

// removeSkew gives all tenants the same arrival rate.
func (p *population) removeSkew() {
	for index := range p.cumulativeWeights {
		p.cumulativeWeights[index] = float64(index + 1)
	}
}

// allowMiss ends the test of the open bug called slug, which is a refusal or a p99 of at least maxP99.
func (p *population) allowMiss(t *testing.T, slug string, maxP99 time.Duration) {
	t.Helper()
	knownissue.AllowFailure(t, slug, p.getWorstP99() >= maxP99 || p.measured.refusalCount > 0,
		"worst p99 of a second = %v with %d refusals, expected under %v and none", p.getWorstP99(), p.measured.refusalCount, maxP99)
}

// startPoolBesideFloods returns a steady payer above its fair rate, whose 32 callers are all blocked after 11 ms without a commit.
func startPoolBesideFloods(seed uint64) (*cluster, *population) {
	c := newSeededCluster(seed, admission.Fair, smallDisk)
	c.addPopulation(paymentLoad)
	payer := c.addPopulation(load{tenantCount: 1, weight: 4, rate: 3000, windowCount: 32})
	c.runFor(2 * time.Second)
	c.addPopulation(load{tenantCount: 200, concurrency: 8, cost: 8000})
	c.runFor(time.Second)
	return c, payer
}

func TestPayerWithAPoolOfCallersKeepsItsShareAfterStalls(t *testing.T) {
	runProperty(t, map[string]int{"one stall": 1, "a series": 4}, func(t *testing.T, stallCount int, seed uint64, random *rand.Rand) {
		c, payer := startPoolBesideFloods(seed)
		for range stallCount {
			c.stallDisks(time.Duration(drawBetween(random, 30, 55)) * time.Millisecond)
			c.runFor(60 * time.Millisecond)
		}
		c.runFor(time.Second)
		c.runFor(time.Second)
		if stallCount > 1 {
			payer.allowMiss(t, "payers-outside-their-shares-are-held", 2*latencyTarget)
		}
		payer.expectLatency(t, 2*latencyTarget)
	})
}

// Each flood establishes its rate while the disks still take the sum.
func TestPaymentsStayFastBesideFloodsThatHaveEstablishedTheirRates(t *testing.T) {
	type scenario struct {
		machine      hardware
		isClosedLoop bool
	}
	runCases(t, map[string]scenario{
		"open loops, FIFO": {smallDisk, false}, "open loops, throttled": {throttledDisk, false}, "closed loops, FIFO": {smallDisk, true},
	}, func(t *testing.T, s scenario) {
		c, payments := startPayments(s.machine)
		floods := c.addPopulation(load{tenantCount: 30, rate: 10_000, cost: 8000})
		c.runFor(3 * time.Second)
		payments.expectLatency(t, maxP99)
		if floods.rate *= 3; s.isClosedLoop {
			floods.rate = 0
			floods.setConcurrency(64)
		}
		c.runFor(5 * time.Second)
		payments.allowMiss(t, "established-floods-delay-payments", latencyTarget)
	})
}

// The reference runs show that the hardware takes the load.
func TestPayersAloneAreAsFastAsWithoutAdmission(t *testing.T) {
	type scenario struct {
		machine     hardware
		payers      load
		earlierRate float64
	}
	runCases(t, map[string]scenario{
		"a step of five tenants":                  {fastDisk, load{tenantCount: 5, rate: 15_000, cost: 10_000}, 150},
		"one tenant on a noisy path":              {noisyHost, load{tenantCount: 1, rate: 7500, cost: 10_000}, 1500},
		"caller pools that start on a noisy path": {noisyHost, load{tenantCount: 10, weight: 4, rate: 20_000, cost: 4000, windowCount: 128}, 20_000},
		"a step of caller pools on a noisy path":  {noisyHost, load{tenantCount: 10, rate: 10_000, cost: 8000, windowCount: 64}, 100},
	}, func(t *testing.T, s scenario) {
		runStep := func(policy admission.Policy) *population {
			c := newCluster(policy, s.machine)
			payers := c.addPopulation(s.payers)
			payers.removeSkew()
			payers.rate = s.earlierRate
			c.runFor(2 * time.Second)
			payers.rate = s.payers.rate
			c.runFor(3 * time.Second)
			return payers
		}
		reference := runStep(admission.None)
		reference.expectLatency(t, 5*latencyTarget)
		runStep(admission.Fair).allowMiss(t, "payers-outside-their-shares-are-held", max(latencyTarget, 2*reference.getWorstP99()))
	})
}

// An election backlogs the busiest payers, so the elastic rate must carry them while the third replica catches up.
func TestBacklogDrainsOverALongPathDuringCatchUp(t *testing.T) {
	runCases(t, map[string][]time.Duration{
		"constant delay": {15 * time.Millisecond},
		"varying delay":  {10 * time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond},
	}, func(t *testing.T, linkDelays []time.Duration) {
		const period, expected = 200 * time.Millisecond, 20 * 150 * 8000
		c, _ := startPayments(smallDisk)
		c.nodes[2].state = admission.Behind
		runPeriod := func() {
			c.nodes[1].linkDelay = linkDelays[int(c.now/period)%len(linkDelays)]
			c.runFor(period)
		}
		for range 10 {
			runPeriod()
		}
		backlog, actual := c.addPopulation(load{tenantCount: 20, concurrency: 150, cost: 8000, isOneGroup: true}), 0
		backlog.setConcurrency(0)
		for range admission.MaxQueueTime / period {
			runPeriod()
			actual += backlog.measured.storedBytes
		}
		knownissue.ExpectFailure(t, "payers-outside-their-shares-are-held", actual != expected,
			"stored %d bytes in %v, expected %d", actual, admission.MaxQueueTime, expected)
	})
}

// Another leader's waiting weight lowers the fair rate after the tenant has established 1 MB/s.
func TestEstablishedShareIsAtMost8TimesTheFairOrGuaranteedRate(t *testing.T) {
	for otherWeight, expected := range map[float64]float64{100: 2e6, 640: 1.6e6, 100_000: 800e3} {
		f := newFixture()
		tenant := f.credits.AddTenant(admission.Share{Weight: 2, GuaranteedRate: 100e3, PointCapacity: 64e6})
		f.writeAtRate(tenant, 1e6)
		for _, member := range f.members {
			member.Window.Grant.Others = admission.Demand{PointWeight: otherWeight, Capacity: 64e6}
		}
		f.writeAtRate(tenant, 500e3)
		if actual := tenant.GetShareRate(f.now); math.Abs(actual/expected-1) > 0.06 {
			t.Errorf("share beside a weight of %.0f = %.0f, expected %.0f", otherWeight, actual, expected)
		}
	}
}

// The payer had its share before it flooded, and then returns to its earlier rate.
func TestPayerRegainsItsShareAfterItHasFlooded(t *testing.T) {
	t.Parallel()
	c, payer := startPayerBesideFloods()
	payer.rate = 2000
	c.runFor(time.Second)
	payer.rate = 400
	c.runFor(6 * time.Second)
	c.runFor(time.Second)
	payer.expectLatency(t, maxP99)
}

func TestImportsProgressBesideFloodsASlowReplicaAndLeaderChanges(t *testing.T) {
	runProperty(t, map[string]hardware{"throttled": throttledDisk, "noisy": noisyHost}, func(t *testing.T, machine hardware, seed uint64, random *rand.Rand) {
		c, _ := startSeededPayments(seed, machine)
		c.addPopulation(largeFloodLoad)
		imports := c.addPopulation(importLoad)
		c.nodes[2].flushLatency, c.nodes[2].isSlow = 150*time.Millisecond, true
		for range 4 {
			c.transferLeader(random.IntN(importLoad.tenantCount), c.nodes[random.IntN(2)])
			c.runFor(time.Second)
			imports.expectGoodput(t, 0.5e6)
		}
	})
}

// The payer starts after the floods, at 80% of what each of them gets for the same weight.
func TestNewPayerBelowItsFairRateStaysFast(t *testing.T) {
	t.Parallel()
	c, _ := startPayments(smallDisk)
	floods := c.addPopulation(largeFloodLoad)
	c.runFor(2 * time.Second)
	c.runFor(time.Second)
	payer := c.addPopulation(load{tenantCount: 1, rate: 0.8 * floods.getGoodput() / float64(floods.tenantCount) / paymentCost})
	c.runFor(4 * time.Second)
	payer.expectLatencyMiss(t, "payers-outside-their-shares-are-held", latencyTarget)
}
