package admission_test

import (
	"math"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// Each leader gets 960 KB at once, and the disks need 23 ms for the three bursts.
func TestSimultaneousBurstsWithinSharesStayFast(t *testing.T) {
	t.Parallel()
	const reservedRate = 16_000_000
	c, payments := startPayments(smallDisk)
	payers := c.addPopulation(load{tenantCount: nodeCount, reservedRate: reservedRate, burstCount: reservedRate * 60 / 1000 / paymentCost})
	c.runFor(time.Second)
	c.addPopulation(importLoad)
	c.runFor(4 * time.Second)
	payments.expectLatency(t, maxP99)
	payers.expectLatencyMiss(t, "bursts-within-a-share-wait", maxP99)
}

func TestBurstOf60MillisecondsOfAShareStaysFast(t *testing.T) {
	type scenario struct {
		reservedRate     uint64
		flood            load
		isExpectedToFail bool
	}
	cases := map[string]scenario{}
	for shareName, reservedRate := range map[string]uint64{"small share": 200e3, "medium share": 2e6, "large share": 16e6} {
		for floodName, flood := range map[string]load{
			"alone": {}, "imports": importLoad, "few floods": largeFloodLoad,
			"deep floods": {tenantCount: 1000, concurrency: 48}, "shallow floods": {tenantCount: 3000, concurrency: 1},
		} {
			cases[shareName+", "+floodName] = scenario{reservedRate, flood, reservedRate == 16e6 || reservedRate == 2e6 && floodName == "shallow floods"}
		}
	}
	runCases(t, cases, func(t *testing.T, s scenario) {
		c, payments := startPayments(smallDisk)
		payer := c.addPopulation(load{tenantCount: 1, reservedRate: s.reservedRate, burstCount: int(s.reservedRate * 60 / 1000 / paymentCost)})
		c.runFor(time.Second + 300*time.Millisecond) // The floods start with a burst.
		c.addPopulation(s.flood)
		c.runFor(4 * time.Second)
		payments.expectLatency(t, maxP99)
		if actual := payer.getWorstP99(); s.isExpectedToFail {
			knownissue.ExpectFailure(t, "bursts-within-a-share-wait", actual >= maxP99, "the bursts' worst p99 of a second = %v, expected under %v", actual, maxP99)
		}
		payer.expectLatency(t, maxP99)
	})
}

// This is the load of workloads/bursts.yaml on one set of replicas. The shares decay between two bursts.
func TestPeriodicBurstsStayFastBesideImports(t *testing.T) {
	runCases(t, map[string]hardware{
		"250 MBps": {flushLatency: time.Millisecond, bandwidth: 250e6, linkDelay: 100 * time.Microsecond},
		"800 MBps": {flushLatency: 200 * time.Microsecond, bandwidth: 800e6, linkDelay: 100 * time.Microsecond},
		"jitter":   {flushLatency: 200 * time.Microsecond, bandwidth: 800e6, jitter: time.Millisecond},
	}, func(t *testing.T, machine hardware) {
		c := newCluster(admission.Fair, machine)
		payments := c.addPopulation(load{tenantCount: 200, weight: 4})
		c.addPopulation(importLoad)
		totalWeight := 0.0
		for index := range payments.cumulativeWeights {
			totalWeight += math.Pow(float64(index+1), -1.1)
			payments.cumulativeWeights[index] = totalWeight
		}
		for burstIndex := range 6 {
			payments.rate = 0
			c.runFor(1500 * time.Millisecond)
			payments.rate, payments.nextArrivalAt = 70_000, c.now.Seconds()
			if c.runFor(500 * time.Millisecond); burstIndex > 1 {
				payments.expectLatency(t, maxP99)
			}
		}
	})
}

// Each backlog ends within MaxQueueTime, so the scheduler takes none of them for a flood.
func TestImportsKeepTheirGoodputBesidePulsedFloods(t *testing.T) {
	const pulseCount = 10
	c := newCluster(admission.Fair, smallDisk)
	floods, imports := c.addPopulation(largeFloodLoad), c.addPopulation(importLoad)
	importedBytes, startTime := 0, c.now
	for range pulseCount {
		floods.setConcurrency(largeFloodLoad.concurrency)
		c.runFor(750 * time.Millisecond)
		importedBytes += imports.measured.storedBytes
		floods.setConcurrency(0)
		c.runFor(150 * time.Millisecond)
		importedBytes += imports.measured.storedBytes
	}
	if actual, expected := float64(importedBytes)/(c.now-startTime).Seconds(), 0.15*smallDisk.bandwidth; actual < expected {
		t.Errorf("goodput of imports = %.1f MB/s, expected at least %.1f", actual/1e6, expected/1e6)
	}
}
