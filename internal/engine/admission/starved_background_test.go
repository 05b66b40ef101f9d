package admission_test

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// The payer needs less than each flood gets while no background work is starved.
func TestNewPayerBesideFloodsKeepsItsRateWhileBackgroundWorkIsStarved(t *testing.T) {
	runCases(t, map[string]bool{"not starved": false, "starved": true}, func(t *testing.T, isStarved bool) {
		c, _ := startSeededPayments(1, smallDisk)
		c.addPopulation(load{tenantCount: 30, concurrency: 256})
		c.nodes[0].isBackgroundStarved = isStarved
		c.runFor(3 * time.Second)
		payer := c.addPopulation(load{tenantCount: 1, rate: 1000})
		c.runFor(2 * time.Second)
		c.runFor(time.Second)
		payer.expectGoodput(t, 0.9*payer.rate*float64(payer.cost))
		payer.expectLatency(t, latencyTarget)
	})
}

func TestNewPayerBesideFloodsKeepsItsRateWhileThosePause(t *testing.T) {
	t.Parallel()
	c, _ := startSeededPayments(1, smallDisk)
	c.addPopulation(load{tenantCount: 30, concurrency: 256})
	c.nodes[0].isCatchUpStalled = true
	c.runFor(3 * time.Second)
	payer := c.addPopulation(load{tenantCount: 1, rate: 1000})
	c.runFor(2 * time.Second)
	c.runFor(time.Second)
	actual, minGoodput := payer.getGoodput(), 0.9*payer.rate*float64(payer.cost)
	knownissue.ExpectFailure(t, "slow-bucket-refuses-new-payers", actual < minGoodput, "goodput = %.0f, expected at least %.0f", actual, minGoodput)
}
