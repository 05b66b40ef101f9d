package admission_test

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// machineNoise describes disturbances that no tenant causes.
type machineNoise struct {
	stealFraction float64
	// capacitySpread is the fraction by which the bandwidth differs from its mean, in periods of noisePeriod.
	capacitySpread float64
	// The mean times between two stalls of 50 to 400 ms: of a disk or link, of a node's process, and of the clients.
	diskStallInterval, pauseInterval, clientPauseInterval time.Duration
	// slowdownTime is the time in every 10 s for which one node has half of its bandwidth, and 40% steal time.
	slowdownTime time.Duration
	hasSlowZone  bool
	// maxLinkDelay bounds the delay of the third node's link, which changes by at most a fifth of it in a noisePeriod.
	maxLinkDelay time.Duration
	// hasStarvedNode gives the third node, which then leads nothing, flushes of 10 to 260 ms. Both followers have 65% of the bandwidth.
	hasStarvedNode bool
}

const (
	noisePeriod      = 50 * time.Millisecond
	machineBandwidth = 170e6
	noisyPaymentRate = 19_000.0
)

// noisyCluster has the payments of a quarter of workloads/main-job.yaml, in appends of four times the size.
type noisyCluster struct {
	*cluster
	machineNoise
	payments    *population
	noiseRandom *rand.Rand // Independent of the policy and of the neighbors.
	resumeTime  time.Duration
}

func newNoisyCluster(seed uint64, policy admission.Policy, noise machineNoise) *noisyCluster {
	c := &noisyCluster{machineNoise: noise, noiseRandom: rand.New(rand.NewPCG(seed, 3)), cluster: newSeededCluster(seed, policy, hardware{
		flushLatency: time.Millisecond, bandwidth: machineBandwidth, linkDelay: time.Millisecond, jitter: time.Millisecond, stealFraction: noise.stealFraction,
	})}
	if noise.hasSlowZone {
		c.nodes[1].flushLatency, c.nodes[1].isSlow = 150*time.Millisecond, true
		for index := 1; index < groupCount; index += nodeCount {
			c.transferLeader(index, c.nodes[index%2*2])
		}
	}
	for index := range groupCount {
		if noise.hasStarvedNode {
			c.transferLeader(index, c.nodes[0])
		}
	}
	c.payments = c.addPopulation(load{tenantCount: 675, weight: 4, skew: 0.7, cost: 5000, windowCount: 52, hasGrantedWindow: true})
	return c
}

func (c *noisyCluster) rampPayments() {
	for range 16 {
		c.payments.rate += noisyPaymentRate / 16
		c.runFor(time.Second / 4)
	}
	c.runWithNoise(2 * time.Second)
}

// noisyResult describes the payments, and the goodput of the other populations.
type noisyResult struct {
	p50, p99        time.Duration
	lateFraction    float64
	refusalCount    int
	neighborGoodput float64
}

func (c *noisyCluster) runWithNoise(duration time.Duration) (result noisyResult) {
	var latencies []time.Duration
	for range duration / noisePeriod {
		c.drawNoise()
		c.runFor(noisePeriod)
		latencies = append(latencies, slices.Concat(c.payments.measured.latencies...)...)
		result.refusalCount += c.payments.measured.refusalCount
		for _, p := range c.populations[1:] {
			result.neighborGoodput += float64(p.measured.storedBytes) / duration.Seconds()
		}
	}
	slices.Sort(latencies)
	if len(latencies) == 0 {
		return result
	}
	timelyCount, _ := slices.BinarySearch(latencies, latencyTarget)
	result.p50, result.p99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	result.lateFraction = 1 - float64(timelyCount)/float64(len(latencies))
	return result
}

func (c *noisyCluster) drawNoise() {
	random := c.noiseRandom
	drawStall := func(interval time.Duration) time.Duration {
		if interval == 0 || random.Float64() > float64(noisePeriod)/float64(interval) {
			return 0
		}
		return time.Duration(50+random.IntN(350)) * time.Millisecond
	}
	if c.now%(5*noisePeriod) == 0 {
		for _, n := range c.nodes {
			n.bandwidth, n.stealFraction = machineBandwidth*(1+c.capacitySpread*(2*random.Float64()-1)), c.stealFraction
			if n.index == 2 && c.hasStarvedNode {
				n.bandwidth, n.flushLatency = n.bandwidth*0.65, time.Duration(10+random.IntN(250))*time.Millisecond
				c.nodes[1].bandwidth = n.bandwidth
			}
			if n.index == 2 && c.now%(10*time.Second) >= 10*time.Second-c.slowdownTime {
				n.bandwidth, n.stealFraction = n.bandwidth/2, 0.4
			}
		}
	}
	if delay := &c.nodes[2].linkDelay; c.maxLinkDelay > 0 {
		*delay = min(max(*delay+time.Duration((random.Float64()-0.5)*0.4*float64(c.maxLinkDelay)), time.Millisecond), c.maxLinkDelay)
	}
	n := c.nodes[2*random.IntN(2)]
	if stall := drawStall(c.diskStallInterval); stall > 0 {
		n.disk.bucketsFullAt = max(n.disk.bucketsFullAt, c.now) + stall
	}
	n.spendTime(drawStall(c.pauseInterval))
	c.resumeTime = max(c.resumeTime, c.now+drawStall(c.clientPauseInterval))
	c.payments.isPaused = c.now < c.resumeTime
}
