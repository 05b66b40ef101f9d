package admission_test

import (
	"testing"
	"time"
)

func TestQueueOfGrownSharesDrainsOnALongPath(t *testing.T) {
	runSeeds(t, []uint64{9, 10, 23, 124}, func(t *testing.T, seed uint64) {
		const flushLatency = 2 * time.Millisecond
		c, payments := startSeededPayments(seed, hardware{flushLatency: flushLatency, bandwidth: 80e6, linkDelay: 6 * time.Millisecond})
		payments.rate = 300
		c.addPopulation(load{tenantCount: 2, isBulk: true, concurrency: 8})
		growing := c.addPopulation(load{tenantCount: 30, cost: 50_000})
		for range 20 {
			growing.rate += 100
			c.runFor(time.Second)
		}
		slowTwoDisks := func(latency, duration time.Duration) {
			c.nodes[0].flushLatency, c.nodes[1].flushLatency = latency, latency
			c.runFor(duration)
			c.nodes[0].flushLatency, c.nodes[1].flushLatency = flushLatency, flushLatency
			c.runFor(10 * time.Second)
		}
		slowTwoDisks(time.Second, 10*time.Millisecond)
		slowTwoDisks(42*time.Millisecond, 5*time.Second)
		c.runFor(8 * time.Second)
		if actual := payments.getFractionAbove(100 * time.Millisecond); actual > 0.05 {
			t.Errorf("fraction of payments over 100 ms = %.2f, expected at most 0.05", actual)
		}
	})
}
