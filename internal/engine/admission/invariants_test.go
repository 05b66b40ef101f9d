package admission_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

var (
	throttledDisk = hardware{flushLatency: time.Millisecond, bandwidth: 131e6, refillTime: 100 * time.Millisecond, linkDelay: 100 * time.Microsecond}
	noisyHost     = hardware{flushLatency: 2 * time.Millisecond, bandwidth: 400e6, linkDelay: time.Millisecond, jitter: time.Millisecond, stealFraction: 0.1}
)

// runProperty runs test for each case at a fresh seed. The flag -seed repeats a failure.
func runProperty[Case any](t *testing.T, cases map[string]Case, test func(*testing.T, Case, uint64, *rand.Rand)) {
	runCases(t, cases, func(t *testing.T, testCase Case) {
		value := *seed
		if value == defaultSeed {
			value = rand.Uint64()
		}
		t.Logf("seed = %d", value)
		test(t, testCase, value, rand.New(rand.NewPCG(value, 4)))
	})
}

func drawBetween(random *rand.Rand, lowest, highest float64) float64 {
	return lowest + random.Float64()*(highest-lowest)
}

func (p *population) expectLateFraction(t *testing.T, maxFraction float64) {
	t.Helper()
	if actual := p.getFractionAbove(latencyTarget); actual > maxFraction || p.measured.refusalCount > 0 {
		t.Errorf("%.2f%% of the appends took over %v and %d were refused, expected at most %.2f%% and none",
			100*actual, latencyTarget, p.measured.refusalCount, 100*maxFraction)
	}
}

// neighbors are the floods and imports of workloads/isolation.yaml.
type neighbors struct{ light, heavy, imports *population }

func (c *cluster) addNeighbors(depth int) neighbors {
	return neighbors{
		c.addPopulation(load{tenantCount: 32, concurrency: depth}), c.addPopulation(load{tenantCount: 32, concurrency: depth, weight: 3}),
		c.addPopulation(load{tenantCount: 3, isBulk: true, concurrency: 16}),
	}
}

func (n neighbors) getGoodput() float64 {
	return n.light.getGoodput() + n.heavy.getGoodput() + n.imports.getGoodput()
}

func (n neighbors) expectGoodput(t *testing.T, minGoodput float64) {
	t.Helper()
	if actual := n.getGoodput(); actual < minGoodput {
		t.Errorf("goodput of floods and imports = %.1f MB/s, expected at least %.1f", actual/1e6, minGoodput/1e6)
	}
}

// No limit is declared, and the measurement includes the start of the floods.
func TestClosedLoopsOfAnyDepthLeavePaymentsFastOnAnyDisk(t *testing.T) {
	runProperty(t, map[string]hardware{"throttled": throttledDisk, "FIFO": smallDisk}, func(t *testing.T, machine hardware, seed uint64, random *rand.Rand) {
		machine.bandwidth = drawBetween(random, 80e6, 200e6)
		c, payments := startSeededPayments(seed, machine)
		others := c.addNeighbors(1 << random.IntN(9))
		c.runFor(6 * time.Second)
		payments.expectLateFraction(t, 0.01)
		others.expectGoodput(t, 0.6*(machine.bandwidth-payments.getGoodput()))
	})
}

func TestWeightsAndTheImportsQuarterHoldOnAThrottledDiskThatDegrades(t *testing.T) {
	runProperty(t, map[string]int{"depth 32": 32, "depth 128": 128}, func(t *testing.T, depth int, seed uint64, random *rand.Rand) {
		c, payments := startSeededPayments(seed, throttledDisk)
		others := c.addNeighbors(depth)
		c.runFor(2 * time.Second)
		bandwidth := drawBetween(random, 0.4, 1) * throttledDisk.bandwidth
		c.changeHardware(func(machine *hardware) { machine.bandwidth = bandwidth })
		c.runFor(2 * time.Second)
		c.runFor(4 * time.Second)
		payments.expectLateFraction(t, 0.01)
		others.expectGoodput(t, 0.6*(bandwidth-payments.getGoodput()))
		others.imports.expectGoodput(t, 0.2*others.getGoodput())
		expectGoodputRatio(t, others.heavy, others.light, 3, 0.15)
	})
}

// They fit at first, so they establish rates that the disks then no longer deliver.
func TestShallowClosedLoopsLoseTheirEstablishedRatesAfterStalls(t *testing.T) {
	runProperty(t, map[string]int{"depth 2": 2, "depth 4": 4}, func(t *testing.T, depth int, seed uint64, _ *rand.Rand) {
		c, payments := startSeededPayments(seed, throttledDisk)
		c.addNeighbors(depth)
		c.runFor(2 * time.Second)
		c.changeHardware(func(machine *hardware) { machine.bandwidth = 40e6 })
		c.runFor(3 * time.Second)
		c.runFor(3 * time.Second)
		payments.expectLatency(t, 10*latencyTarget)
		actual := payments.getFractionAbove(latencyTarget)
		if depth > 2 { // Those that are backlogged keep their rates.
			knownissue.AllowFailure(t, "admission-transients", actual > 0.03, "%.1f%% of the payments took over %v, expected at most 3%%", 100*actual, latencyTarget)
		}
		payments.expectLateFraction(t, 0.03)
	})
}

// Their shares add up to more than the disks take.
func TestFloodsThatHaveEstablishedRatesLoseThem(t *testing.T) {
	type scenario struct {
		machine    hardware
		isOpenLoop bool
	}
	runCases(t, map[string]scenario{
		"FIFO, closed loops": {smallDisk, false}, "FIFO, open loops": {smallDisk, true},
		"throttled, closed loops": {throttledDisk, false}, "throttled, open loops": {throttledDisk, true},
	}, func(t *testing.T, s scenario) {
		c, payments := startPayments(s.machine)
		floods := c.addPopulation(load{tenantCount: 30, rate: 10_000, cost: 8000})
		if c.runFor(3 * time.Second); s.isOpenLoop {
			floods.rate *= 2
		} else {
			floods.rate = 0
			floods.setConcurrency(64)
		}
		c.runFor(6 * time.Second)
		payments.expectLatency(t, admission.MaxQueueTime)
		c.runFor(3 * time.Second)
		payments.expectLateFraction(t, 0.02)
	})
}

// The load exceeds point_capacity, and the path is late at any load.
func TestNoPayerIsRefusedAtAStepOnANoisyPath(t *testing.T) {
	runProperty(t, map[string]int{"alone": 0, "beside floods": 64}, func(t *testing.T, depth int, seed uint64, random *rand.Rand) {
		c := newSeededCluster(seed, admission.Fair, noisyHost)
		payments := c.addPopulation(load{tenantCount: 700, weight: 4, rate: 300, cost: 5000})
		if c.runFor(time.Second); depth > 0 {
			c.addNeighbors(depth)
		}
		c.runFor(time.Second)
		payments.rate = drawBetween(random, 14_000, 22_000)
		c.runFor(3 * time.Second)
		if refusalCount := payments.measured.refusalCount; refusalCount < 50 { // Of over 40,000, at a few seeds in 100.
			knownissue.AllowFailure(t, "admission-transients", refusalCount > 0, "%d payments were refused, expected none", refusalCount)
		}
		payments.expectLatency(t, admission.MaxQueueTime)
	})
}

func TestSteadyPayersOnANoisyPathAreAsFastAsWithoutAdmission(t *testing.T) {
	runProperty(t, map[string]int{"alone": 0, "beside floods": 64}, func(t *testing.T, depth int, seed uint64, _ *rand.Rand) {
		measureLateFraction := func(policy admission.Policy) float64 {
			c := newSeededCluster(seed, policy, noisyHost)
			payments := c.addPopulation(load{tenantCount: 700, weight: 4, rate: 20_000, cost: 5000})
			if c.runFor(4 * time.Second); depth > 0 && policy == admission.Fair {
				c.addNeighbors(depth)
			}
			c.runFor(4 * time.Second)
			payments.expectLatency(t, admission.MaxQueueTime)
			return payments.getFractionAbove(3 * latencyTarget)
		}
		if reference, actual := measureLateFraction(admission.None), measureLateFraction(admission.Fair); actual > reference+0.01 {
			t.Errorf("%.2f%% of the payments took over %v, and %.2f%% without admission, expected at most 1 point more", 100*actual, 3*latencyTarget, 100*reference)
		}
	})
}

func TestCapacityIsALowerBoundUntilTheDiskIsSaturated(t *testing.T) {
	t.Parallel()
	c, payments := startPayments(throttledDisk)
	window := c.nodes[0].windows[0]
	if actual := window.GetCapacity(); actual.Source != "lower bound" || actual.ElasticRate > 1e6 || actual.InShareRate < 0.8*payments.getGoodput() {
		t.Errorf("capacity beside payments = %+v, expected a lower bound that they alone use", actual)
	}
	c.addNeighbors(64)
	c.runFor(4 * time.Second)
	isMeasured := false
	for _, n := range c.nodes {
		actual := n.windows[n.index].GetCapacity()
		if isMeasured = isMeasured || actual.Source == "measured"; actual.Rate < 0.7*throttledDisk.bandwidth || actual.Rate > 1.4*throttledDisk.bandwidth {
			t.Errorf("capacity of node %d beside floods = %+v, expected about %.0f", n.index, actual, throttledDisk.bandwidth)
		}
	}
	if !isMeasured {
		t.Error("no node has a measured capacity beside floods, expected one at least")
	}
}
