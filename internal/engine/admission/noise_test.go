package admission_test

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

var (
	stallNoise    = machineNoise{stealFraction: 0.1, capacitySpread: 0.3, diskStallInterval: 4 * time.Second, hasSlowZone: true}
	stealNoise    = machineNoise{stealFraction: 0.4, capacitySpread: 0.1, hasSlowZone: true}
	starvedNoise  = machineNoise{stealFraction: 0.1, capacitySpread: 0.1, hasSlowZone: true, hasStarvedNode: true}
	slowdownNoise = machineNoise{
		stealFraction: 0.15, capacitySpread: 0.3, slowdownTime: 3 * time.Second, diskStallInterval: 6 * time.Second, hasSlowZone: true,
	}
)

const noisyRunTime = 14 * time.Second

func (r noisyResult) expectP99(t *testing.T, reference noisyResult, maxRatio float64) {
	t.Helper()
	t.Logf("result = %+v, reference = %+v", r, reference)
	if r.refusalCount > 0 || float64(r.p99) > maxRatio*float64(reference.p99) {
		t.Errorf("p99 = %v with %d refusals, expected at most %.2f times %v and none", r.p99, r.refusalCount, maxRatio, reference.p99)
	}
}

func TestPayersAloneOnNoisyMachinesAreAsFastAsWithoutAdmission(t *testing.T) {
	runCases(t, map[string]machineNoise{
		"a node slows down for 3 s": slowdownNoise,
		"two slow replicas":         starvedNoise,
		"paused nodes and clients":  {stealFraction: 0.02, pauseInterval: 3 * time.Second, clientPauseInterval: 6 * time.Second},
	}, func(t *testing.T, noise machineNoise) {
		run := func(policy admission.Policy) noisyResult {
			c := newNoisyCluster(*seed, policy, noise)
			c.rampPayments()
			return c.runWithNoise(noisyRunTime)
		}
		run(admission.Fair).expectP99(t, run(admission.None), 1.05)
	})
}

// The stall at the start of the fault makes the path noisy for only 10 s.
func TestPayersAreNotRefusedByALeaderWithTheSecondSlowDisk(t *testing.T) {
	t.Parallel()
	run := func(policy admission.Policy) *population {
		c := newNoisyCluster(*seed, policy, machineNoise{hasSlowZone: true})
		c.rampPayments()
		c.nodes[2].flushLatency, c.nodes[2].isSlow = 150*time.Millisecond, true
		c.runFor(18 * time.Second)
		return c.payments
	}
	reference := run(admission.None).getWorstP99()
	t.Logf("worst p99 without admission = %v", reference)
	run(admission.Fair).expectLatency(t, reference*21/20)
}

// The round trip drifts between 4 and 92 ms, without a stall.
func TestPayersAreNotRefusedWhileALongDelayDrifts(t *testing.T) {
	runSeeds(t, []uint64{2, 3}, func(t *testing.T, seed uint64) {
		c := newNoisyCluster(seed, admission.Fair, machineNoise{stealFraction: 0.05, hasSlowZone: true, maxLinkDelay: 45 * time.Millisecond})
		c.rampPayments()
		if actual := c.runWithNoise(noisyRunTime); actual.refusalCount > 0 || actual.p99 > admission.MaxQueueTime/2 {
			t.Errorf("p99 = %v with %d refusals, expected at most %v and none", actual.p99, actual.refusalCount, admission.MaxQueueTime/2)
		}
	})
}

func TestFloodsAddLittleDelayToAPathThatPayersLoad(t *testing.T) {
	runCases(t, map[string]machineNoise{"stalls": stallNoise, "steal time": stealNoise, "slowdowns": slowdownNoise}, func(t *testing.T, noise machineNoise) {
		run := func(neighbors ...load) noisyResult {
			c := newNoisyCluster(*seed, admission.Fair, noise)
			c.rampPayments()
			for _, neighbor := range neighbors {
				c.addPopulation(neighbor)
			}
			return c.runWithNoise(noisyRunTime)
		}
		alone := run()
		beside := run(load{tenantCount: 25, concurrency: 64, cost: 5000, windowCount: 52, hasGrantedWindow: true}, load{tenantCount: 8, isBulk: true, concurrency: 16})
		beside.expectP99(t, alone, 1.25)
		if beside.lateFraction > alone.lateFraction+0.2 || beside.neighborGoodput < 10e6 {
			t.Errorf("fraction over the target = %.2f beside %.0f MB/s, expected at most 0.2 above %.2f beside at least 10",
				beside.lateFraction, beside.neighborGoodput/1e6, alone.lateFraction)
		}
	})
}

func runNoisyStep(seed uint64, policy admission.Policy, noise machineNoise) noisyResult {
	c := newNoisyCluster(seed, policy, noise)
	c.runFor(time.Second)
	c.payments.rate, c.payments.nextArrivalAt = noisyPaymentRate, c.now.Seconds()
	return c.runWithNoise(8 * time.Second)
}

func TestStepOnANoisyPathIsNotRefused(t *testing.T) {
	runSeeds(t, []uint64{2}, func(t *testing.T, seed uint64) {
		runNoisyStep(seed, admission.Fair, stealNoise).expectP99(t, runNoisyStep(seed, admission.None, stealNoise), 3)
	})
}

func TestStepOntoTwoSlowReplicasIsNotRefused(t *testing.T) {
	t.Parallel()
	actual := runNoisyStep(1, admission.Fair, starvedNoise).refusalCount
	knownissue.ExpectFailure(t, "step-on-busy-processors-is-throttled", actual > 0, "%d payments were refused, expected none", actual)
}

func TestFloodsThatStartOnANoisyPathGetNoSteadyRate(t *testing.T) {
	runCases(t, map[string]load{
		"deep closed loops": floodLoad, "shallow closed loops": {tenantCount: 1000, concurrency: 4}, "open loops": {tenantCount: 1000, rate: 300_000},
	}, func(t *testing.T, flood load) {
		c, payments := startPayments(smallDisk)
		for _, n := range c.nodes {
			n.disk.bucketsFullAt = c.now + 150*time.Millisecond
		}
		c.runFor(time.Second)
		c.addPopulation(flood)
		c.runFor(time.Second)
		t.Logf("worst p99 of the first second = %v", payments.getWorstP99())
		c.runFor(4 * time.Second)
		payments.expectLatency(t, maxP99)
	})
}

func TestOverloadByEstablishedTenantsEndsOnANoisyPath(t *testing.T) {
	t.Parallel()
	c, payments := startPayments(hardware{flushLatency: time.Millisecond, bandwidth: 300e6})
	c.addPopulation(load{tenantCount: 200, rate: 10_000, cost: 20_000, windowCount: 13, hasGrantedWindow: true})
	c.runFor(3 * time.Second)
	for _, n := range c.nodes {
		n.disk.bucketsFullAt, n.bandwidth = c.now+150*time.Millisecond, 150e6
	}
	c.runFor(14 * time.Second)
	firstP99 := payments.getWorstP99()
	c.runFor(2 * time.Second)
	payments.expectLatency(t, latencyTarget)
	knownissue.ExpectFailure(t, "overload-after-a-stall-is-tolerated", firstP99 > admission.MaxQueueTime/2,
		"worst p99 of a second = %v, expected at most %v", firstP99, admission.MaxQueueTime/2)
}

// startEstablishedOverload returns a cluster whose established tenants write 200 MB/s, which is two thirds of the disks.
func startEstablishedOverload(seed uint64) (*cluster, *population) {
	c, payments := startSeededPayments(seed, hardware{flushLatency: time.Millisecond, bandwidth: 300e6})
	c.addPopulation(load{tenantCount: 200, rate: 10_000, cost: 20_000, windowCount: 13, hasGrantedWindow: true})
	c.runFor(3 * time.Second)
	return c, payments
}

func TestQueueOfAnOverloadDoesNotOutlastTheNoiseOfAStall(t *testing.T) {
	runCases(t, map[string]uint64{"seed 1": 1, "seed 13": 13, "seed 17": 17}, func(t *testing.T, seed uint64) {
		c, payments := startEstablishedOverload(seed)
		for _, n := range c.nodes {
			n.disk.bucketsFullAt, n.bandwidth = c.now+150*time.Millisecond, 150e6
		}
		c.runFor(6 * time.Second)
		c.runFor(2 * time.Second)
		payments.expectLatency(t, 2*latencyTarget)
	})
}

func TestSmallBacklogsDrainFirstWhenTheSharesExceedSlowDisks(t *testing.T) {
	runCases(t, map[string]uint64{"seed 1": 1, "seed 12": 12, "seed 17": 17}, func(t *testing.T, seed uint64) {
		c, payments := startEstablishedOverload(seed)
		for _, n := range c.nodes {
			n.bandwidth, n.isSlow = 100e6, true
		}
		c.runFor(3 * time.Second)
		payments.expectLatency(t, admission.MaxQueueTime)
		c.runFor(2 * time.Second)
		payments.expectLatency(t, latencyTarget)
	})
}

func TestFloodsShareByWeightOnANoisyPath(t *testing.T) {
	t.Parallel()
	c := newNoisyCluster(*seed, admission.Fair, machineNoise{stealFraction: 0.25, diskStallInterval: 3 * time.Second})
	c.payments.rate = 4000
	c.runWithNoise(6 * time.Second)
	flood := load{tenantCount: 36, concurrency: 64, cost: 5000, windowCount: 52, hasGrantedWindow: true}
	light := c.addPopulation(flood)
	flood.weight = 3
	heavy := c.addPopulation(flood)
	c.runWithNoise(2 * time.Second)
	c.runFor(5 * time.Second)
	expectGoodputRatio(t, heavy, light, 3, 0.15)
}
