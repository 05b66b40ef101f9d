package admission

import (
	"testing"
	"time"
)

// newPaymentModel returns a small disk with one payer whose rate is established.
func newPaymentModel() (m *modelGroup, payer *modelTenant) {
	m = newModelGroup(Fair, time.Millisecond, 125e6)
	payer = m.addTenant(4, modelTenant{period: 2 * time.Millisecond})
	m.runFor(2 * time.Second)
	return m, payer
}

func TestPaymentsStayFastWhenManyFloodsStartAtOnce(t *testing.T) {
	for _, flooder := range []modelTenant{{concurrency: 64}, {concurrency: 8, pointCost: 60000}} {
		m, payer := newPaymentModel()
		largePayer := m.addTenant(1, modelTenant{pointCost: 30000})
		m.submit(largePayer)
		m.runFor(300 * time.Millisecond)
		for range 70 {
			m.addTenant(1, flooder)
		}
		m.runFor(stepTime)
		m.submit(largePayer)
		m.runFor(time.Second)
		if actual := max(payer.maxLatency, largePayer.maxLatency); actual > 20*time.Millisecond {
			t.Errorf("concurrency %d: payers' maximum latency = %v, expected at most 20ms", flooder.concurrency, actual)
		}
	}
}

func TestFloodThatGrowsSlowlyIsThrottled(t *testing.T) {
	m, payer := newPaymentModel()
	flooder := m.addTenant(1, modelTenant{})
	for range 30 {
		flooder.concurrency += 150
		m.runFor(time.Second)
	}
	if !flooder.IsBacklogged() || payer.maxLatency > 20*time.Millisecond {
		t.Fatalf("flooder is backlogged = %t and payer's maximum latency = %v, expected true and at most 20ms", flooder.IsBacklogged(), payer.maxLatency)
	}
}

func TestSurgeLimitsBurstsAfterTheQueueHasDrained(t *testing.T) {
	m, _ := newPaymentModel()
	first, second := m.addTenant(1, modelTenant{}), m.addTenant(1, modelTenant{})
	for m.scheduler.surgeUntil == 0 && first.outstandingCount < 1000 {
		m.submit(first)
	}
	m.runFor(overShareMemory / 2)
	for range 2 * burstBytes / 1000 {
		m.submit(second)
	}
	if first.outstandingCount > 0 || !second.IsBacklogged() {
		t.Fatalf("%d writes of the surge are outstanding and the next burst is backlogged = %t, expected 0 and true", first.outstandingCount, second.IsBacklogged())
	}
}

// startBusyTenantAtNewLeader returns a tenant with 20 MB/s whose writes of the last 50 ms arrive at once.
// Other leaders' work holds the windows at their floor, which carries less than that rate.
func startBusyTenantAtNewLeader(inheritedRate float64) (*modelGroup, *modelTenant) {
	m := newModelGroup(Fair, 4*time.Millisecond, 2e9)
	for _, disk := range m.disks {
		disk.window.baseline, disk.window.periodEnd, disk.window.Headroom = 2500*time.Microsecond, time.Hour, 0.4
	}
	tenant := m.addTenant(1, modelTenant{period: stepTime, pointCost: 2000})
	tenant.InheritRate(m.now, inheritedRate)
	for range 500 {
		m.submit(tenant)
	}
	return m, tenant
}

func TestBusyTenantLeavesTheOverShareBandAfterALeaderChange(t *testing.T) {
	m, tenant := startBusyTenantAtNewLeader(20e6)
	if !tenant.IsBacklogged() {
		t.Fatal("the burst left no backlog")
	}
	m.runFor(300 * time.Millisecond)
	m.runFor(time.Second)
	if tenant.maxLatency > 20*time.Millisecond {
		t.Fatalf("maximum latency = %v, expected at most 20ms", tenant.maxLatency)
	}
}

func TestFloodDoesNotInheritItsRate(t *testing.T) {
	m, _ := newPaymentModel()
	m.scheduler.NeighborFairRate = 1e6
	for pointRate, expected := range map[float64]float64{1e6: 1e6, 3e6: 0} {
		tenant := m.addTenant(3, modelTenant{})
		if tenant.InheritRate(m.now, pointRate); tenant.uncontendedRate.Get(m.now) != expected {
			t.Errorf("inherited %.0f of pointRate=%.0f, expected %.0f", tenant.uncontendedRate.Get(m.now), pointRate, expected)
		}
	}
}

func TestDrainTimeOfANewBacklogIsNotOverestimated(t *testing.T) {
	m, tenant := startBusyTenantAtNewLeader(0)
	for tenant.period = 0; tenant.outstandingCount < 2000; {
		m.submit(tenant)
	}
	var longestEstimate time.Duration
	for tenant.IsBacklogged() {
		longestEstimate = max(longestEstimate, m.now+tenant.EstimateDrainTime(m.now, tenant.overShare.queuedBytes))
		m.runFor(stepTime)
	}
	if longestEstimate > m.now*3/2 {
		t.Fatalf("latest estimate of the backlog's end = %v, expected about %v", longestEstimate, m.now)
	}
}

func TestReplicaBelowTheSlowThresholdDoesNotStarveImports(t *testing.T) {
	m, payer := newPaymentModel()
	importer := m.addTenant(1, modelTenant{isBulk: true, concurrency: 256})
	m.runFor(time.Second)
	m.disks[0].latency = 12 * time.Millisecond
	m.runFor(time.Second)
	m.runFor(time.Second)
	if floorBytes := minWindowBytes * int(time.Second/m.disks[0].latency); importer.committedBytes < 3*floorBytes || payer.maxLatency > 20*time.Millisecond {
		t.Fatalf("imported %d bytes and payer's maximum latency = %v, expected at least %d and at most 20ms", importer.committedBytes, payer.maxLatency, 3*floorBytes)
	}
}
