package admission_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// delayCauses raise the delay without lowering the capacity, so throttling cures none of them.
var delayCauses = map[string]func(*cluster){
	"jitter":                           func(c *cluster) { c.changeHardware(func(m *hardware) { m.jitter = 2 * time.Millisecond }) },
	"steal time":                       func(c *cluster) { c.changeHardware(func(m *hardware) { m.stealFraction = 0.1 }) },
	"distant zone":                     func(c *cluster) { c.nodes[2].linkDelay = 8 * time.Millisecond },
	"distant zones":                    func(c *cluster) { c.changeHardware(func(m *hardware) { m.linkDelay = 7 * time.Millisecond }) },
	"slower flushes":                   func(c *cluster) { c.changeHardware(func(m *hardware) { m.flushLatency = 9500 * time.Microsecond }) },
	"replica below the slow threshold": func(c *cluster) { c.nodes[2].flushLatency = 12 * time.Millisecond },
	"slow replica":                     func(c *cluster) { c.nodes[2].flushLatency, c.nodes[2].isSlow = 150*time.Millisecond, true },
	"replica that never advances":      func(c *cluster) { c.nodes[2].flushLatency = time.Hour },
	"unreachable replica":              func(c *cluster) { c.nodes[2].state = admission.Unreachable },
	"unreachable replica, jitter and steal time": func(c *cluster) {
		c.changeHardware(func(m *hardware) { m.jitter, m.stealFraction = 2*time.Millisecond, 0.1 })
		c.nodes[2].state = admission.Unreachable
	},
}

func TestDelayThatThrottlingDoesNotCureDelaysNoPayment(t *testing.T) {
	runCases(t, delayCauses, func(t *testing.T, raiseDelay func(*cluster)) {
		// It returns the worst p99 of the first two seconds, and the payments after two more.
		run := func(policy admission.Policy) (time.Duration, *population) {
			c := newCluster(policy, hardware{flushLatency: time.Millisecond, bandwidth: 1e9})
			payments := c.addPopulation(load{tenantCount: 700, rate: 20_000, cost: 5000})
			c.runFor(2 * time.Second)
			raiseDelay(c)
			c.runFor(2 * time.Second)
			payments.expectLatency(t, admission.MaxQueueTime)
			onsetP99 := payments.getWorstP99()
			c.runFor(2 * time.Second)
			return onsetP99, payments
		}
		referenceOnsetP99, reference := run(admission.None)
		onsetP99, payments := run(admission.Fair)
		payments.expectLatency(t, max(maxP99, reference.getWorstP99()*5/4))
		// A step costs a few round trips at half the rate. One beyond the target may also backlog the busiest payers.
		if referenceOnsetP99 < latencyTarget && onsetP99 > 2*referenceOnsetP99 {
			t.Errorf("p99 at the onset = %v, expected at most twice %v", onsetP99, referenceOnsetP99)
		}
	})
}

func TestDelayThatThrottlingDoesNotCureDoesNotIdleTheDisks(t *testing.T) {
	runCases(t, delayCauses, func(t *testing.T, raiseDelay func(*cluster)) {
		for _, background := range []load{largeFloodLoad, importLoad} {
			c, _ := startPayments(smallDisk)
			others := c.addPopulation(background)
			c.runFor(time.Second)
			raiseDelay(c)
			c.runFor(3 * time.Second)
			c.runFor(3 * time.Second)
			others.expectGoodput(t, 0.5*smallDisk.bandwidth)
		}
	})
}

func TestFloodsKeepTheirGoodputOnANoisyPath(t *testing.T) {
	t.Parallel()
	c, _ := startSeededPayments(21, smallDisk)
	floods := c.addPopulation(largeFloodLoad)
	c.runFor(time.Second)
	delayCauses["unreachable replica, jitter and steal time"](c)
	c.runFor(3 * time.Second)
	c.runFor(3 * time.Second)
	actual, expected := floods.getGoodput(), 0.5*smallDisk.bandwidth
	knownissue.ExpectFailure(t, "admission-model-fails-at-other-seeds", actual < expected, "goodput = %.1f MB/s, expected at least %.1f", actual/1e6, expected/1e6)
}

func TestFloodsDoNotOutrunAReplicaWithLessBandwidth(t *testing.T) {
	runSeeds(t, []uint64{3, 9, 10}, func(t *testing.T, seed uint64) {
		c, _ := startSeededPayments(seed, smallDisk)
		narrow := c.nodes[2]
		narrow.bandwidth = 80e6
		floods := c.addPopulation(floodLoad)
		c.runFor(3 * time.Second)
		floods.expectGoodput(t, 0.75*narrow.bandwidth)
		if actual := narrow.disk.bucketsFullAt - c.now; actual > 5*latencyTarget {
			t.Errorf("the replica's disk has a queue of %v, expected at most %v", actual, 5*latencyTarget)
		}
	})
}

func TestImportsDoNotPauseWhenAReplicaTurnsSlow(t *testing.T) {
	t.Parallel()
	c, _ := startPayments(smallDisk)
	imports := c.addPopulation(importLoad)
	c.runFor(time.Second)
	delayCauses["slow replica"](c)
	c.runFor(time.Second / 2)
	imports.expectGoodput(t, 0.8*smallDisk.bandwidth)
}

func TestImportsOfDifferentLeadersGetSimilarRates(t *testing.T) {
	t.Parallel()
	c, _ := startPayments(hardware{flushLatency: time.Millisecond, bandwidth: 1e9})
	first := c.addPopulation(load{tenantCount: 1, isBulk: true, concurrency: 256})
	c.runFor(time.Second)
	second := c.addPopulation(load{tenantCount: 1, isBulk: true, concurrency: 256, firstGroup: 1})
	c.runFor(3 * time.Second)
	c.runFor(2 * time.Second)
	expectGoodputRatio(t, first, second, 1, 0.5)
}

func TestFloodsFollowADelayThatFallsAgain(t *testing.T) {
	t.Parallel()
	c, payments := startPayments(smallDisk)
	c.addPopulation(floodLoad)
	delayCauses["distant zones"](c)
	c.runFor(3 * time.Second)
	c.changeHardware(func(machine *hardware) { *machine = smallDisk })
	c.runFor(time.Second)
	c.runFor(time.Second)
	payments.expectLatency(t, maxP99)
}

func TestLoneWriterGetsTheCapacity(t *testing.T) {
	runCases(t, map[string]hardware{"small": smallDisk, "slow flush": slowFlush, "fast": fastDisk}, func(t *testing.T, machine hardware) {
		for _, writer := range []load{{tenantCount: 1, concurrency: 500, cost: 20000}, {tenantCount: 1, isBulk: true, concurrency: 160}} {
			c, payments := startPayments(machine)
			lone := c.addPopulation(writer)
			c.runFor(time.Second)
			c.runFor(2 * time.Second)
			lone.expectGoodput(t, 0.8*machine.bandwidth)
			payments.expectLatency(t, maxP99)
		}
	})
}

// One chunk takes 13 ms there, which no smaller window shortens.
func TestLoneImportDoesNotStarveOnASlowDisk(t *testing.T) {
	runCases(t, map[string]float64{"2 payments per second": 2, "60 payments per second": 60, "600 payments per second": 600}, func(t *testing.T, rate float64) {
		machine := hardware{flushLatency: time.Millisecond, bandwidth: 5e6}
		c := newCluster(admission.Fair, machine)
		c.addPopulation(load{tenantCount: 30, rate: rate})
		c.runFor(3 * time.Second)
		imports := c.addPopulation(load{tenantCount: 1, isBulk: true, concurrency: 64})
		c.runFor(5 * time.Second)
		c.runFor(10 * time.Second)
		imports.expectGoodput(t, machine.bandwidth/10)
	})
}

func TestStepToARateThatTheClusterCanStoreIsNotRefused(t *testing.T) {
	t.Parallel()
	machine := fastDisk
	machine.receiveTime, machine.leadTime, machine.followTime = time.Microsecond, 2*time.Microsecond, time.Microsecond/2
	c := newCluster(admission.Fair, machine)
	c.runFor(time.Second)
	payments := c.addPopulation(load{tenantCount: 2700, rate: 600_000})
	c.runFor(time.Second)
	payments.expectLatency(t, 5*latencyTarget) // The windows must first grow.
	firstP99 := payments.getWorstP99()
	c.runFor(time.Second)
	payments.expectLatency(t, maxP99)
	knownissue.ExpectFailure(t, "admission-model-fails-at-other-seeds", firstP99 >= 2*latencyTarget,
		"p99 of the first second = %v, expected under %v", firstP99, 2*latencyTarget)
}

// Small entries cost the processors more per append, so a small window would lower the capacity too.
func TestBusyProcessorsKeepTheirGoodput(t *testing.T) {
	type host struct{ stealFraction, minGoodputFraction float64 }
	runCases(t, map[string]host{"quiet": {0, 0.75}, "busy": {0.2, 0.55}, "very busy": {0.5, 0.5}}, func(t *testing.T, h host) {
		stealFraction := h.stealFraction
		machine := fastDisk
		machine.receiveTime, machine.leadTime, machine.followTime = 4*time.Microsecond, 8*time.Microsecond, 4*time.Microsecond
		machine.entryTime, machine.stealFraction = 40*time.Microsecond, stealFraction
		machine.jitter = time.Duration(stealFraction * float64(4*time.Millisecond))
		var capacity float64
		for _, policy := range []admission.Policy{admission.None, admission.Fair} {
			c := newCluster(policy, machine)
			c.addPopulation(paymentLoad)
			c.runFor(time.Second)
			floods := c.addPopulation(load{tenantCount: 1000, concurrency: 8})
			c.runFor(2 * time.Second)
			if c.runFor(2 * time.Second); policy == admission.None {
				capacity = floods.getGoodput()
			} else {
				floods.expectGoodput(t, h.minGoodputFraction*capacity)
			}
		}
	})
}

// The mean delay moves between 5 and 50 ms several times a second, and commits stall once a second,
// as on virtual machines behind a busy tunnel.
func TestDelayThatKeepsChangingDelaysNoPayment(t *testing.T) {
	runSeeds(t, []uint64{4, 16, 23}, func(t *testing.T, seed uint64) {
		run := func(policy admission.Policy) (meanP99 time.Duration) {
			c := newSeededCluster(seed, policy, hardware{flushLatency: time.Millisecond, bandwidth: 1e9, jitter: time.Millisecond, stealFraction: 0.1})
			payments := c.addPopulation(load{tenantCount: 700, weight: 4, rate: 20_000, cost: 5000})
			random := rand.New(rand.NewPCG(seed, 3))
			const warmupCount, periodCount = 8, 32
			for period := range warmupCount + periodCount {
				linkDelay := time.Duration(min(random.ExpFloat64(), 4) * float64(3*time.Millisecond))
				c.changeHardware(func(m *hardware) { m.linkDelay = linkDelay })
				if period%4 == 0 {
					for _, n := range c.nodes[:2] {
						n.disk.bucketsFullAt = c.now + 100*time.Millisecond
					}
				}
				if c.runFor(time.Second / 4); period >= warmupCount {
					payments.expectLatency(t, admission.MaxQueueTime)
					meanP99 += payments.getWorstP99() / periodCount
				}
			}
			return meanP99
		}
		reference, actual := run(admission.None), run(admission.Fair)
		t.Logf("mean p99 = %v, and %v without admission", actual, reference)
		if actual > reference*11/10 {
			t.Errorf("mean p99 = %v, expected at most 1.1 times %v", actual, reference)
		}
	})
}

// An election backlogs the busiest payers, so the over-share band must carry them while the third replica catches up.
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
		if actual != expected {
			t.Errorf("stored %d bytes in %v, expected %d", actual, admission.MaxQueueTime, expected)
		}
	})
}

func TestPaymentsThatFitAreNotThrottledOnANoisyHost(t *testing.T) {
	runSeeds(t, []uint64{19}, func(t *testing.T, seed uint64) {
		run := func(policy admission.Policy) (time.Duration, *population) {
			c := newSeededCluster(seed, policy, hardware{
				flushLatency: 2 * time.Millisecond, bandwidth: 400e6, linkDelay: time.Millisecond, jitter: time.Millisecond, stealFraction: 0.2,
			})
			c.runFor(time.Second)
			payments := c.addPopulation(load{tenantCount: 700, weight: 4, rate: 24_000, cost: 5000})
			if policy == admission.Fair {
				c.addPopulation(importLoad)
			}
			c.runFor(2 * time.Second)
			payments.expectLatency(t, admission.MaxQueueTime/2)
			c.runFor(6 * time.Second)
			return payments.getWorstP99(), payments
		}
		referenceP99, _ := run(admission.None)
		_, payments := run(admission.Fair)
		payments.expectLatency(t, referenceP99*5/4)
	})
}

// startBusyProcessors returns payers without load, and a rate at which they need 60% of the processors in the largest batches.
func startBusyProcessors(seed uint64) (c *cluster, payments *population, rate float64) {
	machine := fastDisk
	machine.receiveTime, machine.leadTime, machine.followTime = 8*time.Microsecond, 16*time.Microsecond, 8*time.Microsecond
	machine.entryTime, machine.stealFraction, machine.jitter, machine.isBusy = 40*time.Microsecond, 0.3, 1200*time.Microsecond, true
	c = newSeededCluster(seed, admission.Fair, machine)
	c.runFor(time.Second)
	return c, c.addPopulation(load{tenantCount: 1000, cost: 4000}), 31_500
}

func TestPaymentsThatBusyProcessorsCanStoreAreNotRefused(t *testing.T) {
	runSeeds(t, nil, func(t *testing.T, seed uint64) {
		const stepCount = 20
		c, payments, rate := startBusyProcessors(seed)
		for range stepCount {
			payments.rate += rate / stepCount
			c.runFor(200 * time.Millisecond)
		}
		c.runFor(6 * time.Second)
		payments.expectLatency(t, admission.MaxQueueTime)
		payments.expectGoodput(t, 0.97*rate*float64(payments.cost))
	})
}

func TestStepThatBusyProcessorsCanStoreIsNotRefused(t *testing.T) {
	t.Parallel()
	c, payments, rate := startBusyProcessors(1)
	payments.rate = rate
	c.runFor(3 * time.Second)
	payments.expectLatency(t, admission.MaxQueueTime/2)
}

func TestStepOnBusyProcessorsIsMostlyStored(t *testing.T) {
	runSeeds(t, []uint64{2, 3}, func(t *testing.T, seed uint64) {
		c, payments, rate := startBusyProcessors(seed)
		payments.rate = rate
		c.runFor(4 * time.Second)
		payments.expectGoodput(t, 0.9*rate*float64(payments.cost))
	})
}

func TestStepToNearTheCapacityOfBusyProcessorsIsNotRefused(t *testing.T) {
	t.Parallel()
	c, payments, rate := startBusyProcessors(1)
	payments.rate = 1.3 * rate
	c.runFor(3 * time.Second)
	actual := payments.measured.refusalCount
	knownissue.ExpectFailure(t, "step-on-busy-processors-is-throttled", actual > 0, "%d payments were refused, expected none", actual)
}

func TestEstablishedTenantsGiveWayToSlowDisksBesideBusyProcessors(t *testing.T) {
	t.Parallel()
	c, payments := startSeededPayments(2, hardware{flushLatency: time.Millisecond, bandwidth: 300e6, isBusy: true})
	c.addPopulation(load{tenantCount: 200, rate: 20_000, cost: 10_000})
	c.runFor(3 * time.Second)
	c.changeHardware(func(machine *hardware) { machine.bandwidth = 100e6 })
	c.runFor(3 * time.Second)
	c.runFor(2 * time.Second)
	payments.expectLatency(t, 10*latencyTarget)
	payments.expectLatencyMiss(t, "saturated-processors-miss-latency", latencyTarget)
}
