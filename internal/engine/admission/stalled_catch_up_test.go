package admission_test

import (
	"testing"
	"time"
)

func TestFloodsAndImportsPauseForAStalledCatchUpAndResume(t *testing.T) {
	runCases(t, map[string]load{"floods": floodLoad, "imports": importLoad}, func(t *testing.T, background load) {
		c, payments := startPayments(smallDisk)
		others := c.addPopulation(background)
		c.nodes[0].isCatchUpStalled, c.nodes[0].isSlow = true, true // The catch-up's reads can make its source look slow.
		c.runFor(4 * time.Second)
		c.runFor(time.Second)
		payments.expectLatency(t, maxP99)
		others.expectMaxGoodput(t, 0.02*smallDisk.bandwidth)
		c.nodes[0].isCatchUpStalled, c.nodes[0].isSlow = false, false
		c.runFor(2 * time.Second)
		c.runFor(time.Second)
		payments.expectLatency(t, latencyTarget)
		others.expectGoodput(t, 0.5*(smallDisk.bandwidth-payments.getGoodput()))
	})
}
