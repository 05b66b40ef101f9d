package admission_test

import (
	"testing"
	"time"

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
			knownissue.AllowFailure(t, "bursts-within-a-share-wait", actual >= maxP99, "the bursts' worst p99 of a second = %v, expected under %v", actual, maxP99)
		}
		payer.expectLatency(t, maxP99)
	})
}
