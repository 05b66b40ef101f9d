package admission_test

import (
	"testing"
	"time"
)

var throttledDisk = hardware{flushLatency: time.Millisecond, bandwidth: 125e6, refillTime: 100 * time.Millisecond, linkDelay: 100 * time.Microsecond}

func TestPaymentsStayFastBesideAlternatingFloodsOnThrottledDisks(t *testing.T) {
	runCases(t, map[string]int{"depth 1": 1, "depth 4": 4, "depth 32": 32, "depth 200": 200}, func(t *testing.T, depth int) {
		c := newCluster(0, throttledDisk)
		payments := c.addPopulation(load{tenantCount: 625, weight: 10, rate: 15000})
		light, heavy := c.addPopulation(load{tenantCount: 32}), c.addPopulation(load{tenantCount: 32, weight: 3})
		imports := c.addPopulation(load{tenantCount: 3, isBulk: true})
		for range 3 {
			c.runFor(5 * time.Second)
			light.setConcurrency(depth)
			heavy.setConcurrency(depth)
			imports.setConcurrency(16)
			c.runFor(8 * time.Second)
			t.Logf("over20 %.2f%% light %.1f heavy %.1f imports %.1f", 100*payments.getFractionAbove(latencyTarget), light.getGoodput()/1e6, heavy.getGoodput()/1e6, imports.getGoodput()/1e6)
			t.Fail()
			light.setConcurrency(0)
			heavy.setConcurrency(0)
			imports.setConcurrency(0)
		}
	})
}
