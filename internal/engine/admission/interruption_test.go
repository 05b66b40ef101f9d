package admission_test

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// startPayerBesideFloods returns a payer of group 0 whose rate is 3 times its guaranteed and its fair rate.
func startPayerBesideFloods() (*cluster, *population) {
	return startSeededPayerBesideFloods(*seed)
}

func startSeededPayerBesideFloods(seed uint64) (*cluster, *population) {
	c := newSeededCluster(seed, admission.Fair, smallDisk)
	payer := c.addPopulation(load{tenantCount: 1, rate: 400, reservedRate: 170_000, windowCount: 50})
	c.runFor(2 * time.Second)
	c.addPopulation(load{tenantCount: 720, concurrency: 4, cost: 8000})
	c.runFor(2 * time.Second)
	return c, payer
}

func TestSteadyPayerKeepsItsShareAfterAnInterruption(t *testing.T) {
	elect := func(duration time.Duration) func(*cluster, *population) {
		return func(c *cluster, payer *population) {
			payer.isPaused = true
			c.runFor(duration)
			c.transferLeader(0, c.nodes[1])
		}
	}
	runCases(t, map[string]func(*cluster, *population){
		"election":       elect(time.Second),
		"loss of quorum": elect(6 * time.Second),
		"paused client": func(c *cluster, payer *population) {
			payer.isPaused = true
			c.runFor(2 * time.Second)
		},
		"paused leader": func(c *cluster, _ *population) {
			c.nodes[0].spendTime(900 * time.Millisecond)
			c.runFor(900 * time.Millisecond)
		},
		"blocked group": func(c *cluster, _ *population) {
			c.groups[0].isBlocked = true
			c.runFor(2 * time.Second)
			c.groups[0].isBlocked = false
		},
		"blocked group, then a handoff": func(c *cluster, _ *population) {
			c.groups[0].isBlocked = true
			c.runFor(3 * time.Second)
			c.transferLeader(0, c.nodes[1])
		},
	}, func(t *testing.T, interrupt func(*cluster, *population)) {
		c, payer := startPayerBesideFloods()
		startTime := c.now
		interrupt(c, payer)
		payer.isPaused = false
		c.runFor(2*(c.now-startTime) + time.Second)
		c.runFor(time.Second)
		payer.expectLatency(t, maxP99)
	})
}

// At these seeds, the last announcement of the share is almost a second after the payer's last append.
func TestShareOutlastsAnElectionThatEndsJustAfterAnAnnouncement(t *testing.T) {
	runSeeds(t, []uint64{102, 112, 113}, func(t *testing.T, seed uint64) {
		c, payer := startSeededPayerBesideFloods(seed)
		payer.isPaused = true
		c.runFor(time.Second)
		c.transferLeader(0, c.nodes[1])
		payer.isPaused = false
		c.runFor(3 * time.Second)
		c.runFor(time.Second)
		payer.expectLatency(t, maxP99)
	})
}

func TestBurstAfterAnIdleTimeIsWithinTheEarlierShare(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(admission.Share{GuaranteedRate: 100e3, PointCapacity: 64e6})
	f.writeAtRate(tenant, 4e6, 0)
	for range 40 {
		f.now += tickPeriod
		f.scheduler.Tick(f.now, 0)
	}
	f.enqueuePoints(tenant, f.manualGroup, 480, 1000)
	if f.runRound(); tenant.IsBacklogged() {
		t.Error("the tenant is backlogged by 60 ms of its earlier share, expected it to be within its share")
	}
}

// No commit takes long enough to count as a stall.
func TestSteadyPayerKeepsItsShareAfterASlowLeader(t *testing.T) {
	type slowdown struct {
		duration time.Duration
		begin    func(*cluster)
	}
	runCases(t, map[string]slowdown{
		"busy processor": {time.Second, func(c *cluster) { c.nodes[0].entryTime = time.Millisecond }},
		"steal time":     {4 * time.Second, func(c *cluster) { c.nodes[0].stealFraction = 0.8 }},
		"slow flushes":   {4 * time.Second, func(c *cluster) { c.changeHardware(func(m *hardware) { m.flushLatency = 150 * time.Millisecond }) }},
	}, func(t *testing.T, s slowdown) {
		c, payer := startPayerBesideFloods()
		s.begin(c)
		c.runFor(s.duration)
		c.changeHardware(func(machine *hardware) { *machine = smallDisk })
		c.runFor(2*s.duration + 3*time.Second)
		c.runFor(time.Second)
		payer.expectLatency(t, maxP99)
	})
}

func TestPayerThatTurnsIntoAFloodFallsToTheFairRate(t *testing.T) {
	runCases(t, map[string]time.Duration{"at once": 0, "after a pause": 300 * time.Millisecond}, func(t *testing.T, pause time.Duration) {
		c, payer := startPayerBesideFloods()
		payer.isPaused = true
		c.runFor(pause)
		payer.isPaused, payer.rate = false, 2000
		c.runFor(4 * time.Second)
		c.runFor(time.Second)
		payer.expectMaxGoodput(t, 200_000)
	})
}

// A successor is queued only once its predecessor is admitted, as with after_key.
func TestBackloggedChainGetsItsShare(t *testing.T) {
	f := newFixture()
	writer, flood := f.credits.AddTenant(admission.Share{GuaranteedRate: 5e6}), f.credits.AddTenant(admission.Share{Weight: 10_000})
	f.enqueuePoints(flood, f.manualGroup, 40_000, 1001)
	f.enqueuePoints(writer, f.manualGroup, 1, 1000)
	admittedCount := 0
	for round := range 3000 {
		f.now += time.Millisecond
		f.scheduler.StartRound(f.now)
		for range 10 {
			if f.scheduler.DequeueItem().Cost == 1000 {
				f.enqueuePoints(writer, f.manualGroup, 1, 1000)
				admittedCount += round / 2000
			}
		}
	}
	if admittedCount < 4900 || admittedCount > 5100 {
		t.Errorf("the chain got %d appends in the third second, expected 5000", admittedCount)
	}
}

func TestStalledGroupDoesNotStopTheSharesOfOtherBacklogs(t *testing.T) {
	f := newFixture()
	stalled := f.addGroup()
	f.propose(stalled)
	f.now += time.Second
	f.enqueuePoints(stalled.credits.AddTenant(admission.Share{GuaranteedRate: 1e6}), stalled, 1000, 1000)
	f.enqueuePoints(f.credits.AddTenant(admission.Share{GuaranteedRate: 500e3}), f.manualGroup, 2000, 1001)
	f.enqueuePoints(f.credits.AddTenant(admission.Share{Weight: 10_000}), f.manualGroup, 2000, 1000)
	if actual := f.countServices(time.Second)[1001]; actual < 490 {
		t.Errorf("the healthy group's tenant got %d appends in a second, expected 500", actual)
	}
}

// The payers exceed point_capacity, a zone is slow, and the one fast follower pauses, which also sets its slow flag.
func TestBacklogOfAnOutageDrainsBesideTheFloodsOfAnotherLeader(t *testing.T) {
	runSeeds(t, nil, func(t *testing.T, seed uint64) {
		c := newSeededCluster(seed, admission.Fair, hardware{
			flushLatency: 2 * time.Millisecond, bandwidth: 170e6, linkDelay: 2 * time.Millisecond, jitter: time.Millisecond, stealFraction: 0.1,
		})
		delayCauses["slow replica"](c)
		payments := c.addPopulation(load{tenantCount: 200, weight: 4, rate: 20_000, skew: 0.75, cost: 5000, windowCount: 50})
		c.runFor(4 * time.Second)
		c.addPopulation(load{tenantCount: 25, concurrency: 32, cost: 8000, isOneGroup: true, firstGroup: 1})
		for range 4 {
			c.nodes[1].spendTime(400 * time.Millisecond)
			c.nodes[1].isSlow = true
			c.runFor(3 * time.Second)
			payments.expectLatency(t, admission.MaxQueueTime)
			c.nodes[1].isSlow = false
			c.runFor(time.Second)
		}
		payments.expectLatency(t, 5*latencyTarget)
	})
}
