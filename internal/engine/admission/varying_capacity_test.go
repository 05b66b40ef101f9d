package admission_test

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// As on noisy machines with a slow zone: the capacity varies between 1.2 and 2.2 times the payments, and stalls every 6 s.
func TestPaymentsAreNotRefusedBesideFloodsWhileTheCapacityVaries(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 2 million appends")
	}
	t.Parallel()
	const bandwidth, periodCount, period = 160e6, 60, time.Second / 4
	c := newCluster(admission.Fair, hardware{
		flushLatency: time.Millisecond, bandwidth: bandwidth, linkDelay: time.Millisecond, jitter: time.Millisecond, stealFraction: 0.15,
	})
	c.nodes[1].flushLatency, c.nodes[1].isSlow = 150*time.Millisecond, true
	for index := 1; index < groupCount; index += nodeCount {
		c.transferLeader(index, c.nodes[index%2*2])
	}
	payments := c.addPopulation(load{tenantCount: 675, weight: 4, rate: 20_000})
	for _, payments.rate = range []float64{20_000, 40_000, 60_000, 75_000, 75_000} {
		c.runFor(time.Second)
	}
	floods := c.addPopulation(load{tenantCount: 64, concurrency: 256})
	c.addPopulation(load{tenantCount: 8, isBulk: true, concurrency: 16})
	refusalCount, floodRate := 0, 0.0
	for index := range periodCount {
		for _, n := range c.nodes {
			if n.bandwidth = bandwidth * (0.7 + 0.6*c.random.Float64()); index%25 == 10 {
				n.disk.bucketsFullAt = c.now + period
			}
		}
		c.runFor(period)
		refusalCount, floodRate = refusalCount+payments.measured.refusalCount, floodRate+floods.getGoodput()/periodCount
	}
	if floodRate < 10e6 {
		t.Errorf("goodput of the floods = %.1f MB/s, expected at least 10", floodRate/1e6)
	}
	if refusalCount > 0 {
		t.Errorf("%d payments were refused while floods got %.0f MB/s, expected none", refusalCount, floodRate/1e6)
	}
}
