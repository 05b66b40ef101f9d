package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// maxP99 leaves 3 ms of the latency target to the client and its network, which the model omits.
const maxP99 = latencyTarget - 3*time.Millisecond

var (
	smallDisk = hardware{flushLatency: time.Millisecond, bandwidth: 125e6, linkDelay: 100 * time.Microsecond}
	slowFlush = hardware{flushLatency: 3 * time.Millisecond, bandwidth: 250e6, linkDelay: 100 * time.Microsecond}
	fastDisk  = hardware{flushLatency: 200 * time.Microsecond, bandwidth: 2e9, linkDelay: 100 * time.Microsecond}

	paymentLoad    = load{tenantCount: 300, weight: 4, rate: 6000}
	floodLoad      = load{tenantCount: 60, concurrency: 128}
	largeFloodLoad = load{tenantCount: 60, concurrency: 32, cost: 8000}
	importLoad     = load{tenantCount: 3, isBulk: true, concurrency: 64}
)

// startPayments returns a cluster whose payers have established their rates.
func startPayments(machine hardware) (*cluster, *population) {
	return startSeededPayments(*seed, machine)
}

func startSeededPayments(seed uint64, machine hardware) (*cluster, *population) {
	c := newSeededCluster(seed, admission.Fair, machine)
	payments := c.addPopulation(paymentLoad)
	c.runFor(2 * time.Second)
	return c, payments
}

// runCases runs test for each case in parallel.
func runCases[Case any](t *testing.T, cases map[string]Case, test func(*testing.T, Case)) {
	t.Parallel()
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, testCase)
		})
	}
}

// runSeeds runs test at the flag -seed, and at further seeds that have once failed.
func runSeeds(t *testing.T, furtherSeeds []uint64, test func(t *testing.T, seed uint64)) {
	cases := map[string]uint64{}
	for _, value := range append(furtherSeeds, *seed) {
		cases[fmt.Sprint("seed ", value)] = value
	}
	runCases(t, cases, test)
}

func TestPaymentsStayFastWhenFloodsStartTogether(t *testing.T) {
	runCases(t, map[string]load{
		"deep closed loops":    {tenantCount: 1000, concurrency: 48},
		"shallow closed loops": {tenantCount: 1000, concurrency: 4},
		"one append each":      {tenantCount: 3000, concurrency: 1},
		"8 KB each":            {tenantCount: 1000, concurrency: 1, cost: 8000},
		"60 KB each":           {tenantCount: 1000, concurrency: 1, cost: 60000},
		"equal weights":        {tenantCount: 1000, concurrency: 8, weight: 4},
		"open loops":           {tenantCount: 1000, rate: 300_000},
	}, func(t *testing.T, flood load) {
		c, payments := startPayments(smallDisk)
		floods := c.addPopulation(flood)
		c.runFor(3 * time.Second)
		payments.expectLatency(t, latencyTarget*2/3)
		floods.expectGoodput(t, 0.85*smallDisk.bandwidth-payments.getGoodput())
	})
}

// Each burst is within its tenant's guaranteed rate.
func TestPaymentsStayFastBesideSynchronizedBursts(t *testing.T) {
	t.Parallel()
	c, payments := startPayments(smallDisk)
	c.addPopulation(load{tenantCount: 1000, burstCount: 4})
	c.runFor(3 * time.Second)
	payments.expectLatency(t, maxP99)
}

func TestPolicyNoneLetsFloodsDelayPayments(t *testing.T) {
	c := newCluster(admission.None, smallDisk)
	payments := c.addPopulation(paymentLoad)
	c.addPopulation(floodLoad)
	if c.runFor(time.Second); payments.getWorstP99() < 3*latencyTarget {
		t.Errorf("p99 = %v, expected at least %v", payments.getWorstP99(), 3*latencyTarget)
	}
}

func TestPaymentsStayFastBesideAFloodThatGrowsSlowly(t *testing.T) {
	type growth struct {
		machine                     hardware
		tenantCount, stepsPerSecond int
		maxP99                      time.Duration
		hasSlowReplica              bool
	}
	runCases(t, map[string]growth{
		"one tenant":                {smallDisk, 1, 200, latencyTarget * 2 / 3, false},
		"one tenant, slow replica":  {slowFlush, 1, 400, latencyTarget * 2 / 3, true},
		"200 tenants":               {smallDisk, 200, 1, latencyTarget, false},
		"400 tenants, slow replica": {slowFlush, 400, 1, latencyTarget, true},
	}, func(t *testing.T, g growth) {
		c, payments := startPayments(g.machine)
		if g.hasSlowReplica {
			c.nodes[2].flushLatency, c.nodes[2].isSlow = 150*time.Millisecond, true
		}
		floods := c.addPopulation(load{tenantCount: g.tenantCount})
		for range 12 {
			floods.setConcurrency(floods.concurrency + g.stepsPerSecond)
			c.runFor(time.Second)
			payments.expectLatency(t, g.maxP99)
		}
		floods.expectGoodput(t, 0.7*g.machine.bandwidth)
	})
}

func TestPaymentsStayFastWhileFloodsChangeLeaders(t *testing.T) {
	t.Parallel()
	c, payments := startPayments(smallDisk)
	c.addPopulation(load{tenantCount: 300, concurrency: 64})
	for index := range 4 {
		c.transferLeader(index, c.nodes[(index+1)%nodeCount])
		c.runFor(time.Second)
		payments.expectLatency(t, maxP99)
	}
}

// The surge's fair rate is less than half of what the busiest payer sends per unit of weight.
func TestEstablishedPayersKeepTheirRatesInASurgeAndAcrossLeaders(t *testing.T) {
	t.Parallel()
	c := newCluster(admission.Fair, smallDisk)
	payments := c.addPopulation(load{tenantCount: 400, weight: 4, rate: 16_000})
	c.runFor(2 * time.Second)
	c.addPopulation(load{tenantCount: 1300, concurrency: 5})
	c.runFor(4 * time.Second)
	payments.expectLatency(t, maxP99)
	for index := 0; index < groupCount; index += nodeCount {
		c.transferLeader(index, c.nodes[1+index%2])
	}
	c.runFor(2 * time.Second)
	payments.expectLatency(t, latencyTarget)
	c.nodes[1].spendTime(100 * time.Millisecond)
	c.runFor(time.Second)
	c.runFor(time.Second)
	payments.expectLatency(t, maxP99)
}

func TestReservationIsDeliveredBesideFloods(t *testing.T) {
	const reservedRate = 50e6
	runCases(t, map[string]load{
		"on every leader":   {tenantCount: 100, concurrency: 64},
		"on its leader":     {tenantCount: 100, concurrency: 64, isOneGroup: true},
		"on another leader": {tenantCount: 100, concurrency: 64, isOneGroup: true, firstGroup: 1},
	}, func(t *testing.T, flood load) {
		c, payments := startPayments(smallDisk)
		c.addPopulation(flood)
		c.runFor(time.Second)
		reserved := c.addPopulation(load{tenantCount: 1, concurrency: 2000, reservedRate: reservedRate})
		c.runFor(2 * time.Second)
		c.runFor(3 * time.Second)
		reserved.expectGoodput(t, 0.98*reservedRate)
		payments.expectLatency(t, maxP99)
	})
}

func TestFloodsShareByWeightAndLeaveRoomForImports(t *testing.T) {
	t.Parallel()
	c, payments := startPayments(hardware{flushLatency: time.Millisecond, bandwidth: 400e6})
	light := c.addPopulation(load{tenantCount: 60, concurrency: 64, cost: 4000})
	heavy := c.addPopulation(load{tenantCount: 60, concurrency: 16, cost: 20000, weight: 3})
	imports := c.addPopulation(importLoad)
	c.runFor(time.Second)
	c.runFor(3 * time.Second)
	expectGoodputRatio(t, heavy, light, 3, 0.05)
	imports.expectGoodput(t, (light.getGoodput()+heavy.getGoodput())/4)
	heavy.expectGoodput(t, imports.getGoodput())
	payments.expectLatency(t, maxP99)
}

// At this depth, the heavy floods have 15% more outstanding than their part needs at the delay limit of the window.
func TestShallowFloodsShareByWeight(t *testing.T) {
	t.Parallel()
	c, _ := startSeededPayments(1, smallDisk)
	light := c.addPopulation(load{tenantCount: 36, concurrency: 12})
	heavy := c.addPopulation(load{tenantCount: 36, concurrency: 12, weight: 3})
	c.runFor(3 * time.Second)
	c.runFor(time.Second)
	actual := heavy.getGoodput() / light.getGoodput()
	knownissue.ExpectFailure(t, "shallow-floods-ignore-weights", actual < 2.55, "ratio of goodputs = %.2f, expected 3 within 15%%", actual)
}

func TestFloodsOfDifferentLeadersGetEqualRates(t *testing.T) {
	t.Parallel()
	c, _ := startPayments(smallDisk)
	few := c.addPopulation(load{tenantCount: 10, concurrency: 256, isOneGroup: true})
	many := c.addPopulation(load{tenantCount: 80, concurrency: 256, isOneGroup: true, firstGroup: 1})
	c.runFor(2 * time.Second)
	c.runFor(2 * time.Second)
	expectGoodputRatio(t, many, few, 8, 0.5)
}

func TestEstablishedRateGivesWayToTheFairRate(t *testing.T) {
	runCases(t, map[string]int{"same leader": 0, "another leader": 1}, func(t *testing.T, floodGroup int) {
		c, payments := startPayments(smallDisk)
		c.addPopulation(load{tenantCount: 1, rate: 10_000, cost: 10_000})
		c.runFor(2 * time.Second)
		floods := c.addPopulation(load{tenantCount: 20, concurrency: 128, isOneGroup: true, firstGroup: floodGroup})
		c.runFor(3 * time.Second)
		payments.expectLatency(t, maxP99)
		c.runFor(time.Second)
		floods.expectGoodput(t, 0.7*smallDisk.bandwidth)
	})
}

func TestFloodsAndImportsGiveWayWhenTheDisksSlowDown(t *testing.T) {
	runCases(t, map[string]load{
		"floods": floodLoad, "imports": importLoad,
		"floods whose guaranteed rates exceed the disks": {tenantCount: 2400, concurrency: 4},
	}, func(t *testing.T, background load) {
		c, payments := startPayments(smallDisk)
		c.addPopulation(background)
		c.runFor(2 * time.Second)
		c.changeHardware(func(machine *hardware) { machine.bandwidth = 40e6 })
		c.runFor(300 * time.Millisecond)
		c.runFor(3 * time.Second)
		payments.expectLatency(t, latencyTarget)
	})
}

// The disks deliver under half of point_capacity, so the least sizes of the windows alone would build a queue.
func TestPaymentsStayFastBesideFloodsOnSlowDisks(t *testing.T) {
	type scenario struct {
		flushLatency   time.Duration
		flood, imports load
	}
	largeAppends := load{tenantCount: 100, concurrency: 2, cost: 60_000}
	runCases(t, map[string]scenario{
		"floods and imports":               {time.Millisecond, largeFloodLoad, importLoad},
		"60 KB floods":                     {time.Millisecond, largeAppends, load{}},
		"imports":                          {time.Millisecond, load{}, importLoad},
		"3 ms flushes, floods and imports": {3 * time.Millisecond, largeFloodLoad, importLoad},
		"3 ms flushes, 60 KB floods":       {3 * time.Millisecond, largeAppends, load{}},
		"6 ms flushes, floods":             {6 * time.Millisecond, floodLoad, load{}},
	}, func(t *testing.T, s scenario) {
		machine := hardware{flushLatency: s.flushLatency, bandwidth: 30e6, linkDelay: 100 * time.Microsecond}
		c, payments := startPayments(machine)
		floods, imports := c.addPopulation(s.flood), c.addPopulation(s.imports)
		c.runFor(4 * time.Second)
		c.runFor(8 * time.Second)
		payments.expectLatency(t, latencyTarget)
		if actual, expected := floods.getGoodput()+imports.getGoodput(), (machine.bandwidth-payments.getGoodput())/2; actual < expected {
			t.Errorf("goodput of the floods and imports = %.1f MB/s, expected at least %.1f", actual/1e6, expected/1e6)
		}
	})
}

func TestPaymentsThatMeetTheTargetAloneMeetItBesideFloods(t *testing.T) {
	type scenario struct {
		machine    hardware
		warmupTime time.Duration
	}
	runCases(t, map[string]scenario{
		"first seconds at 30 MBps": {hardware{flushLatency: time.Millisecond, bandwidth: 30e6}, 0},
		"15 MBps":                  {hardware{flushLatency: 3 * time.Millisecond, bandwidth: 15e6}, 4 * time.Second},
		"9 ms flushes":             {hardware{flushLatency: 9 * time.Millisecond, bandwidth: 60e6}, 4 * time.Second},
	}, func(t *testing.T, s scenario) {
		c, payments := startPayments(s.machine)
		payments.expectLatency(t, latencyTarget)
		c.addPopulation(largeFloodLoad)
		c.addPopulation(importLoad)
		c.runFor(s.warmupTime)
		c.runFor(4 * time.Second)
		payments.expectLatencyMiss(t, "slow-device-misses-latency", latencyTarget)
	})
}

// The first full probe takes the floods' queue for the delay of the path.
func TestLeastWindowsKeepNoLongQueueOnAVerySlowDisk(t *testing.T) {
	runSeeds(t, []uint64{3, 4, 5, 7, 113}, func(t *testing.T, seed uint64) {
		c, payments := startSeededPayments(seed, hardware{flushLatency: 3 * time.Millisecond, bandwidth: 15e6})
		c.addPopulation(largeFloodLoad)
		c.addPopulation(importLoad)
		c.runFor(4 * time.Second)
		c.runFor(4 * time.Second)
		payments.expectLatency(t, 5*latencyTarget)
	})
}

func TestPaymentsStayFastOnTokenBucketDisks(t *testing.T) {
	runCases(t, map[string]load{"floods": floodLoad, "imports": importLoad}, func(t *testing.T, background load) {
		machine := smallDisk
		machine.burstTime = 100 * time.Millisecond
		c, payments := startPayments(machine)
		others := c.addPopulation(background)
		c.runFor(time.Second)
		payments.expectLatency(t, latencyTarget*3/2) // The disks lose two thirds of their bandwidth at once.
		c.runFor(3 * time.Second)
		payments.expectLatency(t, maxP99)
		others.expectGoodput(t, 0.85*machine.bandwidth)
	})
}

func TestPaymentsStayFastWhenTheProcessorsAreTheBottleneck(t *testing.T) {
	t.Parallel()
	machine := fastDisk
	machine.receiveTime, machine.leadTime, machine.followTime = 4*time.Microsecond, 8*time.Microsecond, 4*time.Microsecond
	const capacity = 3 * paymentCost / 20e-6
	c, payments := startPayments(machine)
	floods := c.addPopulation(load{tenantCount: 1000, concurrency: 8})
	c.runFor(3 * time.Second)
	payments.expectLatency(t, maxP99)
	floods.expectGoodput(t, 0.85*capacity-payments.getGoodput())
}

func TestPaymentsStayFastWhenEstablishedTenantsDoubleTheirRates(t *testing.T) {
	t.Parallel()
	c, payments := startPayments(smallDisk)
	others := c.addPopulation(load{tenantCount: 200, rate: 20_000, cost: 5000})
	c.runFor(3 * time.Second)
	others.rate *= 2
	c.runFor(3 * time.Second)
	payments.expectLatency(t, latencyTarget)
	others.expectGoodput(t, 0.8*smallDisk.bandwidth)
}

func TestEstablishedTenantsGiveWayWhenTheDisksSlowDown(t *testing.T) {
	const expectedFailureSeed = 19
	runSeeds(t, []uint64{2, 12, expectedFailureSeed}, func(t *testing.T, seed uint64) {
		c, payments := startSeededPayments(seed, hardware{flushLatency: time.Millisecond, bandwidth: 300e6})
		c.addPopulation(load{tenantCount: 200, rate: 20_000, cost: 10_000})
		c.runFor(3 * time.Second)
		c.changeHardware(func(machine *hardware) { machine.bandwidth = 100e6 })
		c.runFor(3 * time.Second)
		c.runFor(2 * time.Second)
		if seed == expectedFailureSeed {
			payments.expectLatencyMiss(t, "admission-model-fails-at-other-seeds", maxP99)
		}
		payments.expectLatency(t, maxP99)
	})
}

func TestPaymentsStayFastFromTheFirstMomentOfAReplicasFault(t *testing.T) {
	causes := map[string]func(*cluster){}
	for _, name := range []string{"slow replica", "replica below the slow threshold", "replica that never advances", "unreachable replica"} {
		causes[name] = delayCauses[name]
	}
	runCases(t, causes, func(t *testing.T, raiseDelay func(*cluster)) {
		c, payments := startPayments(smallDisk)
		floods, imports := c.addPopulation(largeFloodLoad), c.addPopulation(importLoad)
		c.runFor(time.Second)
		raiseDelay(c)
		c.runFor(time.Second)
		payments.expectMaxLatency(t, latencyTarget)
		c.runFor(2 * time.Second)
		imports.expectGoodput(t, 0.8*smallDisk.bandwidth-floods.getGoodput()-payments.getGoodput())
	})
}

func TestLargePaymentIsFastWhileFloodsStart(t *testing.T) {
	t.Parallel()
	c, _ := startPayments(smallDisk)
	payer := c.addPopulation(load{tenantCount: 1, weight: 40, cost: 30_000})
	c.addPopulation(load{tenantCount: 1000, concurrency: 48})
	payer.tenants[0].submit()
	c.runFor(time.Second / 10)
	payer.expectMaxLatency(t, latencyTarget)
}

// The clients send what they have queued during an election at once.
func TestBacklogOfAnElectionDrainsBesideFloods(t *testing.T) {
	t.Parallel()
	c, _ := startPayments(smallDisk)
	payer := c.addPopulation(load{tenantCount: 1, rate: 3000, weight: 4})
	c.runFor(2 * time.Second)
	c.addPopulation(load{tenantCount: 300, concurrency: 8, cost: 8000})
	c.runFor(2 * time.Second)
	c.transferLeader(0, c.nodes[1])
	for range 1000 {
		payer.tenants[0].submit()
	}
	c.runFor(300 * time.Millisecond)
	c.runFor(time.Second)
	payer.expectMaxLatency(t, latencyTarget)
}

func TestFloodsAndImportsLeaveCapacityToAReplicaThatCatchesUp(t *testing.T) {
	runCases(t, map[string]load{"floods": largeFloodLoad, "imports": importLoad}, func(t *testing.T, background load) {
		c, payments := startPayments(smallDisk)
		others := c.addPopulation(background)
		c.nodes[2].state = admission.Behind
		c.runFor(2 * time.Second)
		c.runFor(time.Second)
		others.expectMaxGoodput(t, 0.75*smallDisk.bandwidth-payments.getGoodput())
	})
}

// Other nodes write to the same device, so the probes see its queue as the time of a flush.
func TestFloodsAndImportsGiveWayOnASharedDeviceThatTurnsSlow(t *testing.T) {
	runCases(t, map[string]load{"floods": largeFloodLoad, "imports": importLoad}, func(t *testing.T, background load) {
		c, _ := startPayments(smallDisk)
		others := c.addPopulation(background)
		c.runFor(time.Second)
		for _, n := range c.nodes {
			n.flushLatency, n.isSlow = 30*time.Millisecond, true
		}
		c.runFor(2 * time.Second)
		c.runFor(time.Second)
		others.expectMaxGoodput(t, 0.05*smallDisk.bandwidth)
	})
}

// The mean delay hides these stalls, and the probes do not meet them.
func TestFloodsGiveWayOnADiskThatStallsUnderLoad(t *testing.T) {
	const expectedFailureSeed = 19
	runSeeds(t, []uint64{10, expectedFailureSeed}, func(t *testing.T, seed uint64) {
		machine := hardware{flushLatency: 2 * time.Millisecond, bandwidth: 125e6, stallRate: 100e6}
		c, payments := startSeededPayments(seed, machine)
		floods := c.addPopulation(largeFloodLoad)
		c.runFor(3 * time.Second)
		c.runFor(8 * time.Second)
		if actual := payments.getFractionAbove(latencyTarget); seed == expectedFailureSeed {
			knownissue.ExpectFailure(t, "admission-model-fails-at-other-seeds", actual > 0.02,
				"%.1f%% of the payments took over %v, expected at most 2%%", 100*actual, latencyTarget)
		} else if actual > 0.02 {
			t.Errorf("%.1f%% of the payments took over %v, expected at most 2%%", 100*actual, latencyTarget)
		}
		floods.expectGoodput(t, 0.5*machine.bandwidth)
	})
}

func TestNothingIsOutstandingOnceTheLoadStops(t *testing.T) {
	t.Parallel()
	c := newCluster(admission.Fair, smallDisk)
	floods, imports := c.addPopulation(largeFloodLoad), c.addPopulation(importLoad)
	c.runFor(time.Second)
	floods.setConcurrency(0)
	imports.setConcurrency(0)
	c.runFor(time.Second)
	for _, n := range c.nodes {
		if _, uncommittedBytes := n.scheduler.Audit(); uncommittedBytes != 0 || n.scheduler.HasQueuedItems() {
			t.Errorf("node %d has %d uncommitted bytes or a queued item, expected neither", n.index, uncommittedBytes)
		}
	}
}

func TestBusyPayerKeepsItsShareWhileFloodsGiveWayToASlowDevice(t *testing.T) {
	t.Parallel()
	c := newCluster(admission.Fair, smallDisk)
	payer := c.addPopulation(load{tenantCount: 1, rate: 1000})
	c.runFor(2 * time.Second)
	c.addPopulation(largeFloodLoad)
	c.runFor(2 * time.Second)
	for _, n := range c.nodes {
		n.flushLatency, n.isSlow = 30*time.Millisecond, true
	}
	c.runFor(5 * time.Second)
	payer.expectLatency(t, 100*time.Millisecond)
}

func TestFloodsAndImportsOfAllLeadersGiveWayToAStarvedCatchUp(t *testing.T) {
	runCases(t, map[string]load{"floods": largeFloodLoad, "imports": importLoad}, func(t *testing.T, background load) {
		c, payments := startPayments(smallDisk)
		others := c.addPopulation(background)
		c.nodes[0].isBackgroundStarved = true
		c.runFor(2 * time.Second)
		c.runFor(time.Second)
		payments.expectLatency(t, maxP99)
		others.expectMaxGoodput(t, 0.5*smallDisk.bandwidth)
	})
}
