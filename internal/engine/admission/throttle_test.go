package admission_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

const minThrottleRate = 20e3

// throttleModel has tenants of weight 1, and background work that gets what they leave of capacity.
type throttleModel struct {
	admission.Throttle
	now                    time.Duration
	capacity, backlogBytes float64
	demands                []float64
	lastRate               float64
	throttledTime          time.Duration
}

func (m *throttleModel) runFor(duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += tickPeriod {
		rate, _ := m.GetRate()
		spareRate := m.capacity
		for _, demand := range m.demands {
			if rate > 0 {
				demand = min(demand, max(rate, minThrottleRate))
			}
			spareRate -= demand
		}
		if rate > 0 {
			m.lastRate, m.throttledTime = rate, m.throttledTime+tickPeriod
		}
		m.backlogBytes = max(m.backlogBytes-spareRate*tickPeriod.Seconds(), 0)
		backlog := admission.Backlog{IsStarved: m.backlogBytes > 0, SizeBytes: m.backlogBytes}
		m.Update(m.now, []admission.Backlog{{}, backlog}, 64e6, func() float64 { return minThrottleRate })
	}
}

func TestThrottleLimitsOnlyTheBusiestTenantsUntilTheBacklogHasEnded(t *testing.T) {
	const payerRate = 1e6
	m := &throttleModel{capacity: 20e6, demands: []float64{14e6, 10e6, payerRate, payerRate}}
	for m.runFor(time.Second); m.backlogBytes > 0; m.runFor(time.Second) {
		if rate, causeIndex := m.GetRate(); m.now > 2*time.Minute || rate > 0 && (rate < payerRate || causeIndex != 1) {
			t.Fatalf("rate = %.0f and causeIndex = %d at %v, expected at least %.0f and 1, and no backlog after 2 minutes", rate, causeIndex, m.now, payerRate)
		}
	}
	m.demands = m.demands[1:]
	m.runFor(10 * time.Second)
	if rate, _ := m.GetRate(); rate != 0 {
		t.Errorf("rate 10 s after the backlog = %.0f, expected 0", rate)
	}
}

func TestBacklogThatShrinksOrGrowsBrieflyStartsNoThrottle(t *testing.T) {
	m := &throttleModel{capacity: 20e6, backlogBytes: 1e9, demands: []float64{19.9e6}}
	m.runFor(time.Minute)
	m.backlogBytes, m.demands = 0, nil
	m.runFor(time.Minute)
	m.demands = []float64{30e6}
	if m.runFor(4 * time.Second); m.throttledTime > 0 {
		t.Errorf("throttledTime = %v, expected 0", m.throttledTime)
	}
}

func TestThrottleThatDoesNotHelpEnds(t *testing.T) {
	m := &throttleModel{capacity: minThrottleRate / 2, demands: []float64{1e6}}
	if m.runFor(5 * time.Minute); m.throttledTime > 2*time.Minute || m.lastRate != minThrottleRate {
		t.Errorf("throttledTime = %v down to a rate of %.0f, expected at most 2 minutes and %.0f", m.throttledTime, m.lastRate, minThrottleRate)
	}
}

func TestThrottleLimitsEstablishedTenantsByWeightAndPausesImports(t *testing.T) {
	runCases(t, map[string]time.Duration{"quiet path": 0, "noisy path": 150 * time.Millisecond}, func(t *testing.T, stallTime time.Duration) {
		const throttleRate, tenantCount = 1e6, 6
		c, payments := startPayments(hardware{flushLatency: time.Millisecond, bandwidth: 300e6})
		established := load{tenantCount: tenantCount, rate: 6000, skew: 0.001, cost: 5000, windowCount: 52, hasGrantedWindow: true}
		light := c.addPopulation(established)
		established.weight = 3
		heavy, imports := c.addPopulation(established), c.addPopulation(importLoad)
		c.runFor(3 * time.Second)
		for _, n := range c.nodes {
			n.disk.bucketsFullAt = c.now + stallTime
		}
		c.nodes[1].throttleRate, c.nodes[1].isBackgroundStarved = throttleRate, true
		c.runFor(2 * time.Second)
		c.runFor(2 * time.Second)
		payments.expectLatency(t, maxP99)
		light.expectGoodput(t, 0.9*tenantCount*throttleRate)
		light.expectMaxGoodput(t, 1.1*tenantCount*throttleRate)
		expectGoodputRatio(t, heavy, light, 3, 0.1)
		imports.expectMaxGoodput(t, 3e6)

		c.nodes[1].state = admission.Unreachable
		c.runFor(3 * time.Second)
		c.runFor(time.Second)
		light.expectGoodput(t, 0.95*light.rate*float64(light.cost))
	})
}

func TestLowestThrottleRefusesOnlyTenantsAboveTheirGuaranteedRates(t *testing.T) {
	const guaranteedRate = 100e3
	f := newFixture()
	f.members[2].Window.ThrottleRate = 1
	tenant := f.credits.AddTenant(admission.Share{GuaranteedRate: guaranteedRate, PointCapacity: 64e6})
	f.runRound()
	if refusal := tenant.CheckPoint(f.now, 5*guaranteedRate, 0); refusal.IsRefused() {
		t.Errorf("refusal of the backlog of 5 s = %+v, expected none", refusal)
	}
	f.enqueuePoints(tenant, f.manualGroup, 2000, 1000)
	f.runRounds(time.Second)
	if actual := float64(f.runRounds(time.Second)); actual < 0.98*guaranteedRate || actual > 1.02*guaranteedRate {
		t.Errorf("admitted cost in a second = %.0f, expected %.0f", actual, guaranteedRate)
	}
	if refusal := tenant.CheckPoint(f.now, guaranteedRate, 0); refusal.RetryAfter <= 0 || !strings.Contains(refusal.Message, "backlog_throttling") {
		t.Errorf("refusal = %+v, expected a RetryAfter and the name of the problem", refusal)
	}
}
