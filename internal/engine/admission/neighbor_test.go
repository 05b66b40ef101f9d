package admission

import (
	"testing"
	"time"
)

func TestOnlyALastingBacklogPublishesAFairRate(t *testing.T) {
	m := newModelGroup(Fair, time.Millisecond, 125e6)
	flooder := m.addTenant(2, modelTenant{concurrency: 20000})
	if m.runFor(lastingBacklogTime / 2); m.scheduler.GetFairRate(m.now) != 0 {
		t.Fatalf("fair rate of a new backlog = %.0f, expected 0", m.scheduler.GetFairRate(m.now))
	}
	m.runFor(3 * time.Second)
	m.runFor(time.Second)
	if actual, expected := m.scheduler.GetFairRate(m.now), float64(flooder.committedBytes)/2; actual < 0.8*expected || actual > 1.2*expected {
		t.Fatalf("fair rate = %.0f, expected about %.0f", actual, expected)
	}
	flooder.concurrency = 0
	if m.runFor(time.Second); m.scheduler.GetFairRate(m.now) != 0 {
		t.Fatalf("fair rate after the backlog = %.0f, expected 0", m.scheduler.GetFairRate(m.now))
	}
}

func TestTenantsFarAheadOfANeighborsBacklogLeaveTheInShareBand(t *testing.T) {
	const neighborFairRate = 200e3
	for name, test := range map[string]struct {
		period              time.Duration
		neighborFairRate    float64
		isExpectedOverShare bool
	}{
		"five times the fair rate": {time.Millisecond, neighborFairRate, true},
		"at the fair rate":         {5 * time.Millisecond, neighborFairRate, false},
		"no backlogged neighbor":   {time.Millisecond, 0, false},
		"at the guaranteed rate":   {25 * time.Millisecond, 1, false},
	} {
		m := newModelGroup(Fair, time.Millisecond, 125e6)
		m.scheduler.NeighborFairRate = test.neighborFairRate
		tenant := m.addTenant(1, modelTenant{period: test.period})
		m.runFor(2 * time.Second)
		if actual := m.group.cumulative[OverShare] > 0; actual != test.isExpectedOverShare || tenant.maxLatency > 5*time.Millisecond {
			t.Errorf("%s: used the over-share band = %t with a maximum latency of %v, expected %t and at most 5ms",
				name, actual, tenant.maxLatency, test.isExpectedOverShare)
		}
	}
}
