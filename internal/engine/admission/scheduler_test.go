package admission

import (
	"cmp"
	"testing"
	"time"
)

const stepTime = 100 * time.Microsecond

// modelDisk syncs entries in group commits that take latency plus their size over bandwidth.
type modelDisk struct {
	window       *Window
	latency      time.Duration
	bandwidth    float64
	state        MemberState
	durableIndex int
	syncingIndex int
	syncEnd      time.Duration
}

type modelTenant struct {
	*Tenant
	isBulk      bool
	pointCost   int           // 1000 if 0.
	concurrency int           // Closed loop if above 0.
	period      time.Duration // Open loop otherwise.

	outstandingCount, committedBytes int
	maxLatency                       time.Duration
}

type modelRequest struct {
	item    Item
	tenant  *modelTenant
	startAt time.Duration
}

// modelGroup is a Source whose three replicas have modelDisks.
type modelGroup struct {
	now         time.Duration
	scheduler   *Scheduler
	group       *Group
	disks       []*modelDisk
	tenants     []*modelTenant
	entries     [][]*modelRequest // Entry i has index i+1.
	batch       []*modelRequest
	commitIndex int
	onAdmit     func() // May be nil.
}

func newModelGroup(policy Policy, latency time.Duration, bandwidth float64) *modelGroup {
	m := &modelGroup{scheduler: NewScheduler(policy)}
	for range 3 {
		m.disks = append(m.disks, &modelDisk{window: NewWindow(), latency: latency, bandwidth: bandwidth})
	}
	m.group = m.scheduler.AddGroup(m, 0)
	return m
}

func (m *modelGroup) addTenant(weight uint32, tenant modelTenant) *modelTenant {
	tenant.Tenant = m.group.AddTenant(Share{Weight: weight, GuaranteedRate: 50_000})
	m.tenants = append(m.tenants, &tenant)
	return &tenant
}

func (m *modelGroup) IsBlocked() bool { return false }

func (m *modelGroup) AppendMembers(members []Member) []Member {
	for _, disk := range m.disks {
		members = append(members, Member{Window: disk.window, State: disk.state, IsVoter: true, DurableIndex: uint64(disk.durableIndex)})
	}
	return members
}

func (m *modelGroup) PrefetchItems([]*Item) {}

func (m *modelGroup) Admit(item *Item) bool {
	m.batch = append(m.batch, item.Owner.(*modelRequest))
	if m.onAdmit != nil {
		m.onAdmit()
	}
	return true
}

func (m *modelGroup) submit(tenant *modelTenant) {
	request := &modelRequest{tenant: tenant, startAt: m.now, item: Item{Cost: cmp.Or(tenant.pointCost, 1000)}}
	request.item.Owner = request
	tenant.outstandingCount++
	if tenant.isBulk {
		request.item.Cost = 64 << 10
		tenant.EnqueueChunk(&request.item)
	} else {
		tenant.EnqueuePoint(m.now, &request.item)
	}
}

func (m *modelGroup) advanceDisk(disk *modelDisk) {
	if m.now < disk.syncEnd || disk.state != Current {
		return
	}
	m.group.RecordProgress(m.now, disk.window, uint64(disk.durableIndex), uint64(disk.syncingIndex))
	disk.durableIndex, disk.syncingIndex = disk.syncingIndex, len(m.entries)
	if disk.syncingIndex == disk.durableIndex {
		return
	}
	disk.syncEnd = m.now + disk.latency
	for _, entry := range m.entries[disk.durableIndex:] {
		for _, request := range entry {
			disk.syncEnd += time.Duration(float64(request.item.Cost) / disk.bandwidth * float64(time.Second))
		}
	}
}

// runFor resets the tenants' measurements, and simulates duration.
func (m *modelGroup) runFor(duration time.Duration) {
	for _, tenant := range m.tenants {
		tenant.committedBytes, tenant.maxLatency = 0, 0
	}
	for end := m.now + duration; m.now < end; m.now += stepTime {
		for _, disk := range m.disks {
			m.advanceDisk(disk)
		}
		a, b, c := m.disks[0].durableIndex, m.disks[1].durableIndex, m.disks[2].durableIndex
		for ; m.commitIndex < max(min(a, b), min(max(a, b), c)); m.commitIndex++ {
			for _, request := range m.entries[m.commitIndex] {
				request.tenant.outstandingCount--
				request.tenant.committedBytes += request.item.Cost
				request.tenant.maxLatency = max(request.tenant.maxLatency, m.now-request.startAt)
			}
		}
		m.group.RecordCommit(m.now, uint64(m.commitIndex))
		m.scheduler.Refresh(m.now)
		for _, tenant := range m.tenants {
			for tenant.outstandingCount < tenant.concurrency {
				m.submit(tenant)
			}
			if tenant.period > 0 && m.now%tenant.period == 0 {
				m.submit(tenant)
			}
		}
		if m.now%(50*time.Millisecond) == 0 {
			m.scheduler.Tick(m.now, 50*time.Millisecond)
		}
		if m.scheduler.Dispatch(m.now); len(m.batch) > 0 {
			m.entries, m.batch = append(m.entries, m.batch), nil
			m.group.RecordProposal(m.now, uint64(len(m.entries)))
		}
	}
}

func TestImportsUseSpareCapacityWithoutDelayingPayments(t *testing.T) {
	for _, disk := range []modelDisk{{latency: 200 * time.Microsecond, bandwidth: 1e9}, {latency: time.Millisecond, bandwidth: 125e6}, {latency: 4 * time.Millisecond, bandwidth: 400e6}} {
		m := newModelGroup(Fair, disk.latency, disk.bandwidth)
		payer := m.addTenant(1, modelTenant{period: time.Millisecond})
		importer := m.addTenant(1, modelTenant{isBulk: true, concurrency: 256})
		m.runFor(time.Second)
		m.runFor(20 * time.Second)
		if payer.maxLatency > 20*time.Millisecond {
			t.Errorf("disk %+v: payer's maximum latency = %v, expected at most 20ms", disk, payer.maxLatency)
		}
		if actual, expected := float64(importer.committedBytes)/20, 0.3*disk.bandwidth; actual < expected {
			t.Errorf("disk %+v: import rate = %.0f, expected at least %.0f", disk, actual, expected)
		}
	}
}

func TestPolicyNoneLetsImportsDelayPayments(t *testing.T) {
	m := newModelGroup(None, time.Millisecond, 125e6)
	payer := m.addTenant(1, modelTenant{period: time.Millisecond})
	m.addTenant(1, modelTenant{isBulk: true, concurrency: 256})
	m.runFor(time.Second)
	if payer.maxLatency < 100*time.Millisecond {
		t.Fatalf("payer's maximum latency = %v, expected at least 100ms", payer.maxLatency)
	}
}

func TestFloodersShareByWeightAndLeaveAFloorForImports(t *testing.T) {
	m := newModelGroup(Fair, time.Millisecond, 125e6)
	payer := m.addTenant(1, modelTenant{period: time.Millisecond})
	light, heavy := m.addTenant(1, modelTenant{concurrency: 2000}), m.addTenant(3, modelTenant{concurrency: 2000})
	importer := m.addTenant(1, modelTenant{isBulk: true, concurrency: 256})
	m.runFor(2 * time.Second)
	m.runFor(5 * time.Second)
	if ratio := float64(heavy.committedBytes) / float64(light.committedBytes); ratio < 2.7 || ratio > 3.3 {
		t.Errorf("ratio of heavy to light goodput = %.2f, expected 3", ratio)
	}
	if floodBytes := light.committedBytes + heavy.committedBytes; importer.committedBytes < floodBytes/8 || importer.committedBytes > floodBytes {
		t.Errorf("imported %d bytes beside %d of floods, expected between an eighth and as much", importer.committedBytes, floodBytes)
	}
	if payer.maxLatency > 20*time.Millisecond {
		t.Errorf("payer's maximum latency = %v, expected at most 20ms", payer.maxLatency)
	}
}

func TestManySmallClosedLoopsAreHeldInTheOverShareBand(t *testing.T) {
	m := newModelGroup(Fair, time.Millisecond, 125e6)
	payer := m.addTenant(4, modelTenant{period: 5 * time.Millisecond})
	for range 400 {
		m.addTenant(1, modelTenant{concurrency: 8})
	}
	m.runFor(time.Second)
	m.runFor(6 * time.Second)
	if payer.maxLatency > 20*time.Millisecond {
		t.Errorf("payer's maximum latency = %v, expected at most 20ms", payer.maxLatency)
	}
}

func TestOneImpairedReplicaThrottlesNeitherClass(t *testing.T) {
	for name, impair := range map[string]func(*modelDisk){
		"slow":           func(disk *modelDisk) { disk.latency, disk.window.Slow = 150*time.Millisecond, true },
		"never advances": func(disk *modelDisk) { disk.syncEnd = time.Hour },
		"unreachable":    func(disk *modelDisk) { disk.state = Unreachable },
	} {
		m := newModelGroup(Fair, time.Millisecond, 400e6)
		payer := m.addTenant(1, modelTenant{period: stepTime})
		importer := m.addTenant(1, modelTenant{isBulk: true, concurrency: 256})
		m.runFor(3 * time.Second)
		healthyBytes := importer.committedBytes
		impair(m.disks[0])
		m.runFor(3 * time.Second)
		if payer.maxLatency > 20*time.Millisecond || importer.committedBytes < healthyBytes*8/10 {
			t.Errorf("%s: payer's maximum latency = %v, imported %d bytes, expected at most 20ms and about %d",
				name, payer.maxLatency, importer.committedBytes, healthyBytes)
		}
	}
}

func TestIdleGroupHasNothingOutstanding(t *testing.T) {
	m := newModelGroup(Fair, time.Millisecond, 125e6)
	flooder, importer := m.addTenant(1, modelTenant{concurrency: 2000}), m.addTenant(1, modelTenant{isBulk: true, concurrency: 64})
	m.runFor(time.Second)
	if m.disks[0].window.outstanding == [bandCount]int{} {
		t.Fatal("a loaded group has nothing outstanding")
	}
	flooder.concurrency, importer.concurrency = 0, 0
	m.runFor(2 * time.Second)
	for index, disk := range m.disks {
		if disk.window.outstanding != [bandCount]int{} || m.scheduler.HasQueuedItems() {
			t.Errorf("disk %d: outstanding = %v, queued = %t, expected nothing", index, disk.window.outstanding, m.scheduler.HasQueuedItems())
		}
	}
}

func TestLimitRateRefusesWithTheTimeUntilItAdmits(t *testing.T) {
	tenant := newModelGroup(Fair, 0, 1).group.AddTenant(Share{LimitRate: 1000})
	if delay := tenant.ChargeLimit(0, 1250, false); delay != 0 {
		t.Fatalf("first delay = %v, expected 0", delay)
	}
	delay := tenant.ChargeLimit(0, 1, false)
	if delay.Round(time.Millisecond) != time.Second || tenant.ChargeLimit(0, 1, true) != 0 || tenant.ChargeLimit(delay, 1, false) != 0 {
		t.Fatalf("second delay = %v, expected 1s, with bulk and a later retry admitted", delay)
	}
}

func TestBulkIsPacedWithinTheWindow(t *testing.T) {
	m := newModelGroup(Fair, time.Hour, 1e9)
	for _, disk := range m.disks {
		disk.window.sizeBytes, disk.window.delay = 22<<16, 11*time.Millisecond // 2.2 chunks per millisecond.
	}
	m.addTenant(1, modelTenant{isBulk: true, concurrency: 256})
	for _, expectedChunkCount := range []int{9, 18, 22} {
		m.runFor(4 * time.Millisecond)
		if actual := m.group.countUncommitted(Bulk) >> 16; actual != expectedChunkCount {
			t.Fatalf("%d chunks are admitted after %v, expected %d", actual, m.now, expectedChunkCount)
		}
	}
}

// measureLatencyAfterStep returns the longest latency of 40 MB/s of payments, from 1 s after their disks'
// latency has risen from 3 ms. If isThrottled, the step comes with a stall that finds the tenants over their shares.
func measureLatencyAfterStep(latency time.Duration, thirdReplica MemberState, isThrottled bool) time.Duration {
	m := newModelGroup(Fair, 3*time.Millisecond, 2e9)
	for range 4 {
		m.addTenant(1, modelTenant{period: stepTime})
	}
	m.runFor(5 * time.Second)
	m.disks[2].state = thirdReplica
	for _, disk := range m.disks {
		disk.latency = latency
	}
	if isThrottled {
		for _, tenant := range m.tenants {
			tenant.uncontendedRate = Rate{}
		}
		for _, disk := range m.disks {
			disk.syncEnd += 100 * time.Millisecond
		}
	}
	m.runFor(time.Second)
	m.runFor(2 * time.Second)
	return m.tenants[0].maxLatency
}

func TestDelayWithAReplicaOutThrottlesNobody(t *testing.T) {
	if actual := measureLatencyAfterStep(9500*time.Microsecond, Unreachable, false); actual > 20*time.Millisecond {
		t.Fatalf("payer's maximum latency = %v, expected at most 20ms", actual)
	}
}

// A write waits for up to two flushes, so any more is a wait for admission.
func TestDelayAtTheUsualLoadThrottlesNobody(t *testing.T) {
	for _, latency := range []time.Duration{9500 * time.Microsecond, 10 * time.Millisecond} {
		if actual, expected := measureLatencyAfterStep(latency, Current, false), 2*latency+time.Millisecond; actual > expected {
			t.Errorf("disk latency %v: payer's maximum latency = %v, expected at most %v", latency, actual, expected)
		}
	}
}

// The stall moves the tenants to the over-share band, whose windows the new latency holds at their floor.
// Their queues must stay below the 750 ms that is refused.
func TestDelayThatThrottlingDoesNotCureKeepsThroughput(t *testing.T) {
	if actual := measureLatencyAfterStep(10*time.Millisecond, Current, true); actual > 500*time.Millisecond {
		t.Fatalf("payer's maximum latency = %v, expected at most 500ms", actual)
	}
}

func TestOverShareFloorDoesNotWaitForTheSlowestReplica(t *testing.T) {
	m := newModelGroup(Fair, time.Millisecond, 1e9)
	m.disks[2].latency = 15 * time.Millisecond
	flooder := m.addTenant(1, modelTenant{concurrency: 20000})
	m.runFor(300 * time.Millisecond)
	m.disks[2].syncEnd = m.now + stallDelay/2
	m.runFor(stallDelay / 2)
	// The fast disks take a floor in at most two flushes.
	if expected := minOverShareBytes * 40; flooder.committedBytes < expected {
		t.Fatalf("%d bytes committed while one replica acknowledged nothing, expected at least %d", flooder.committedBytes, expected)
	}
}

func TestHeadroomLowersFloodRateAndPaymentLatency(t *testing.T) {
	var floodBytes []int
	var maxLatencies []time.Duration
	for _, headroom := range []float64{0, 0.4} {
		m := newModelGroup(Fair, time.Millisecond, 400e6)
		for _, disk := range m.disks {
			disk.window.Headroom = headroom
		}
		payer, flooder := m.addTenant(1, modelTenant{period: time.Millisecond}), m.addTenant(1, modelTenant{concurrency: 20000})
		m.runFor(2 * time.Second)
		m.runFor(2 * time.Second)
		floodBytes, maxLatencies = append(floodBytes, flooder.committedBytes), append(maxLatencies, payer.maxLatency)
	}
	if maxLatencies[1] >= maxLatencies[0] || floodBytes[1] >= floodBytes[0] || floodBytes[1] < floodBytes[0]/3 {
		t.Errorf("flood bytes = %v and payer's maximum latency = %v without and with headroom, expected both to fall, and a third of the bytes to remain",
			floodBytes, maxLatencies)
	}
}

func TestOrderedChainIsNotLimitedToOneBandChangePerDispatch(t *testing.T) {
	m := newModelGroup(Fair, time.Millisecond, 1e9)
	writer := m.addTenant(1, modelTenant{})
	const chainLength = 20
	m.onAdmit = func() {
		if writer.outstandingCount < chainLength {
			m.scheduler.pointBytes = writer.outstandingCount % 2 * 2 * m.scheduler.pointLimit // Every other write finds the node overloaded.
			m.scheduler.surgeUntil = 0
			m.submit(writer)
		}
	}
	writer.shareBucket.spent = 1 << 30
	m.submit(writer)
	m.scheduler.Dispatch(0)
	if len(m.batch) != chainLength || m.group.cumulative[OverShare] != m.group.cumulative[InShare] {
		t.Fatalf("%d writes admitted with the costs %v by band, expected %d, half of them over the share", len(m.batch), m.group.cumulative, chainLength)
	}
}
