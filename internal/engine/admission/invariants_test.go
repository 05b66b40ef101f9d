package admission_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// Each test draws its hardware and load from the flag -seed.

// drawDisk returns a FIFO or a throttled disk of 100 to 250 MB/s.
func drawDisk(random *rand.Rand) hardware {
	return hardware{
		flushLatency: time.Duration(200+random.IntN(1800)) * time.Microsecond, bandwidth: 100e6 + 150e6*random.Float64(),
		refillTime: time.Duration(random.IntN(2)) * 100 * time.Millisecond, linkDelay: 100 * time.Microsecond,
	}
}

// floodedCluster has payers beside floods of the weights 1 and 3, and imports.
type floodedCluster struct {
	*cluster
	machine                         hardware
	payments, light, heavy, imports *population
}

// startFloodedCluster returns the cluster as its floods start.
func startFloodedCluster(seed uint64) floodedCluster {
	random := rand.New(rand.NewPCG(seed, 4))
	machine, depth := drawDisk(random), 32<<random.IntN(4)
	c := newSeededCluster(seed, admission.Fair, machine)
	payments := c.addPopulation(load{tenantCount: 625, weight: 10, rate: 15_000})
	c.runFor(5 * time.Second)
	return floodedCluster{
		cluster: c, machine: machine, payments: payments,
		light:   c.addPopulation(load{tenantCount: 32, concurrency: depth}),
		heavy:   c.addPopulation(load{tenantCount: 32, concurrency: depth, weight: 3}),
		imports: c.addPopulation(load{tenantCount: 3, isBulk: true, concurrency: 16}),
	}
}

func (p *population) expectTailUnder(t *testing.T, maxLatency time.Duration) {
	t.Helper()
	if actual := p.getFractionAbove(maxLatency); !(actual < 0.01) || p.measured.refusalCount > 0 {
		t.Errorf("%.2f%% of the appends took over %v and %d were refused, expected under 1%% and none", 100*actual, maxLatency, p.measured.refusalCount)
	}
}

func TestFloodsAndImportsGiveWayToThePayersTailAndShareByWeight(t *testing.T) {
	t.Parallel()
	c := startFloodedCluster(*seed)
	c.runFor(24 * time.Second)
	c.payments.expectTailUnder(t, latencyTarget)
	expectGoodputRatio(t, c.heavy, c.light, 3, 0.15)
	spareRate := c.machine.bandwidth - c.payments.getGoodput()
	c.imports.expectGoodput(t, 0.15*spareRate)
	c.heavy.expectGoodput(t, 0.7*spareRate-c.light.getGoodput()-c.imports.getGoodput())
}

func TestPayersRecoverWithinTwoSecondsWhenTheDisksLoseBandwidth(t *testing.T) {
	t.Parallel()
	c := startFloodedCluster(*seed)
	c.runFor(3 * time.Second)
	c.changeHardware(func(machine *hardware) { machine.bandwidth *= 0.4 })
	c.runFor(2 * time.Second)
	c.runFor(10 * time.Second)
	c.payments.expectTailUnder(t, latencyTarget)
}

func TestDemotionOfAPayerEndsBesideFloods(t *testing.T) {
	t.Parallel()
	c := startFloodedCluster(*seed)
	payer := c.addPopulation(load{tenantCount: 1, weight: 4, rate: 400, windowCount: 200})
	c.runFor(3 * time.Second)
	payer.isPaused = true
	c.runFor(time.Second)
	c.transferLeader(0, c.nodes[1])
	payer.isPaused = false
	c.runFor(2 * time.Second)
	c.runFor(5 * time.Second)
	payer.expectTailUnder(t, latencyTarget)
}

func TestPayersAloneAreNoSlowerThanWithoutAdmission(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(*seed, 5))
	machine := drawDisk(random)
	machine.jitter, machine.stealFraction = time.Duration(random.IntN(1000))*time.Microsecond, 0.1*random.Float64()
	description := load{tenantCount: 700, weight: 4, cost: 5000, rate: (0.3 + 0.4*random.Float64()) * machine.bandwidth / 5000}
	run := func(policy admission.Policy) *population {
		c := newCluster(policy, machine)
		payments := c.addPopulation(description)
		c.runFor(8 * time.Second)
		return payments
	}
	run(admission.Fair).expectLatency(t, run(admission.None).getWorstP99()*5/4+time.Millisecond)
}
