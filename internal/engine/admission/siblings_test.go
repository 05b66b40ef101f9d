package admission

import (
	"math"
	"testing"
)

func TestShardsDivideTheLeastInShareRateInAFullProbe(t *testing.T) {
	const leastRate = 20e6
	for _, c := range []struct {
		isFullProbe          bool
		usualRates, expected [4]float64
	}{
		{true, [4]float64{9e6, 9e6, 9e6, 9e6}, [4]float64{5e6, 5e6, 5e6, 5e6}},
		{true, [4]float64{36e6}, [4]float64{leastRate, 5e6, 5e6, 5e6}},
		{false, [4]float64{36e6}, [4]float64{54e6, leastRate, leastRate, leastRate}},
	} {
		var schedulers []*Scheduler
		for _, rate := range c.usualRates {
			s, p := newTestPath()
			s.pointCapacity, s.shardCount, p.inShare.isFullProbe = leadersPerDisk*leastRate, len(c.usualRates), c.isFullProbe
			p.inShare.commitRate.Add(s.now, int(rate*rateTimeConstant.Seconds()))
			schedulers = append(schedulers, s)
		}
		ExchangeInShareRates(schedulers[0].now, schedulers)
		for index, s := range schedulers {
			pacer := &s.paths[0].inShare
			if pacer.refillTokens(s, 0, true); math.Abs(pacer.rate-c.expected[index]) > 1e3 {
				t.Errorf("%+v: rate of shard %d = %.0f", c, index, pacer.rate)
			}
		}
	}
}
