package admission_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

var largeShare = admission.Share{GuaranteedRate: 10e6}

func TestCanceledItemsAreNeverDequeued(t *testing.T) {
	for _, isScheduled := range []bool{false, true} {
		f := newFixture()
		kept, emptied := f.credits.AddTenant(largeShare), f.credits.AddTenant(largeShare)
		items := make([]admission.Item, 6)
		for index := range items {
			items[index] = admission.Item{Cost: 1000, Owner: f.manualGroup}
		}
		for index := range 4 {
			kept.EnqueuePoint(&items[index])
		}
		emptied.EnqueuePoint(&items[4])
		emptied.EnqueueChunk(&items[5])
		if f.isBlocked = true; isScheduled && len(f.runRound()) > 0 {
			t.Fatal("a blocked group was served")
		}
		for _, index := range []int{0, 2, 4, 5, 5} {
			items[index].Cancel()
		}
		f.isBlocked = false
		if actual := f.runRound(); !slices.Equal(actual, []*admission.Item{&items[1], &items[3]}) || f.scheduler.HasQueuedItems() {
			t.Errorf("isScheduled=%t: dequeued %d items, expected items 1 and 3 and then empty queues", isScheduled, len(actual))
		}
	}
}

func TestChainOfSuccessorsIsAdmittedInOneRound(t *testing.T) {
	f := newFixture()
	writer := f.credits.AddTenant(admission.Share{GuaranteedRate: 40_000}) // Its bucket covers half of the chain.
	f.scheduler.StartRound(f.now)
	overShareCount := 0
	for index := range 20 {
		f.enqueuePoints(writer, f.manualGroup, 1, 1000)
		item := f.scheduler.DequeueItem()
		if item == nil {
			t.Fatalf("append %d of the chain waits for another round", index)
		}
		if f.credits.RecordAdmission(item); item.IsOverShare() {
			overShareCount++
		}
	}
	if overShareCount == 0 {
		t.Error("no append exceeded the share")
	}
}

func TestGroupThatDoesNotCommitIsBoundedAndStopsNoOther(t *testing.T) {
	f := newFixture()
	stalled := f.addGroup()
	stalledTenant, healthyTenant := stalled.credits.AddTenant(largeShare), f.credits.AddTenant(largeShare)
	f.enqueuePoints(stalledTenant, stalled, 1, 1000)
	f.enqueuePoints(healthyTenant, f.manualGroup, 1, 1000)
	f.runRounds(time.Second)
	stalled.credits.RecordCommit(f.now, stalled.lastIndex)
	for range 1000 { // At its share. The band admits it until the group counts as stalled.
		f.enqueuePoints(stalledTenant, stalled, 10, 1000)
		f.runRounds(time.Millisecond)
	}
	f.enqueuePoints(healthyTenant, f.manualGroup, 1000, 1000)
	admittedBytes := f.runRounds(time.Millisecond)
	if _, uncommittedBytes := f.scheduler.Audit(); admittedBytes < 100_000 || uncommittedBytes > 2.2e6 {
		t.Errorf("the healthy group admitted %d bytes and the stalled one holds %d, expected at least 100000 and at most 2200000",
			admittedBytes, uncommittedBytes)
	}
}

func TestSmallWindowIsSpentOnFewGroups(t *testing.T) {
	f := newFixture()
	for range 20 {
		g := f.addGroup()
		f.enqueuePoints(g.credits.AddTenant(admission.Share{}), g, 100, 1000)
	}
	items := f.runRound()[:20]
	if slices.ContainsFunc(items, func(item *admission.Item) bool { return item.Owner != items[0].Owner }) {
		t.Error("the first 20 appends belong to several groups, expected one")
	}
}

func TestBaselineIgnoresAStallInOneProbe(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(largeShare)
	for f.now < 4*time.Second {
		f.enqueuePoints(tenant, f.manualGroup, 1, 1000)
		f.runRound()
		delay := time.Millisecond
		if f.now > 3400*time.Millisecond { // This span holds exactly one probe.
			delay = 15 * time.Millisecond
		}
		f.commitAfter(delay)
	}
	if delay, baseline := f.members[0].Window.GetDelays(); delay != 15*time.Millisecond || baseline != time.Millisecond {
		t.Errorf("delay = %v and baseline = %v, expected 15ms and 1ms", delay, baseline)
	}
}

// startSteadyLoad returns a function that enqueues one append of each of 300 tenants of 21 groups, and commits a round.
// With isBacklogged, each tenant is over its share and keeps further appends queued.
func startSteadyLoad(isBacklogged bool) (runRound func()) {
	const tenantCount = 300
	f := newFixture()
	groups := []*manualGroup{f.manualGroup}
	for range 20 {
		groups = append(groups, f.addGroup())
	}
	var tenants []*admission.Tenant
	var idle []*admission.Item
	share, itemsPerTenant := admission.Share{GuaranteedRate: 500e3, PointCapacity: 64e6}, 1
	if isBacklogged {
		share, itemsPerTenant = admission.Share{}, 4
	}
	for index := range tenantCount {
		tenants = append(tenants, groups[index%len(groups)].credits.AddTenant(share))
		for range itemsPerTenant {
			idle = append(idle, &admission.Item{Cost: paymentCost, Owner: index})
		}
	}
	runRound = func() {
		for _, item := range idle {
			item.ArrivedAt = f.now
			tenants[item.Owner.(int)].EnqueuePoint(item)
		}
		f.scheduler.StartRound(f.now)
		for idle = idle[:0]; len(idle) < tenantCount; {
			item := f.scheduler.DequeueItem()
			if item == nil {
				panic("a window is full although nothing is outstanding")
			}
			idle = append(idle, item)
		}
		f.now += time.Millisecond
	}
	for range 2000 {
		runRound()
	}
	return runRound
}

func TestAdmissionDoesNotAllocate(t *testing.T) {
	for _, isBacklogged := range []bool{false, true} {
		if actual := testing.AllocsPerRun(100, startSteadyLoad(isBacklogged)); actual != 0 {
			t.Errorf("isBacklogged=%t: %v allocations per round, expected 0", isBacklogged, actual)
		}
	}
}

func BenchmarkAdmission(b *testing.B) {
	for name, isBacklogged := range map[string]bool{"in-share": false, "backlogged": true} {
		b.Run(name, func(b *testing.B) {
			runRound := startSteadyLoad(isBacklogged)
			for b.Loop() {
				runRound()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(300*b.N), "ns/append")
		})
	}
}

func TestWorkBeyondTheSharesYieldsToAReplicaThatIsBehind(t *testing.T) {
	measureQueueBytes := func(state admission.MemberState, enqueue func(*admission.Tenant, *admission.Item)) int {
		const cost, roundCount = 16 << 10, 3000
		f := newFixture()
		other := f.addGroup()
		copy(other.members, f.members)
		other.members[2].State = state
		tenant, admittedCount, totalCount := f.credits.AddTenant(admission.Share{}), 1000, 0
		for range roundCount {
			for range admittedCount {
				enqueue(tenant, &admission.Item{Cost: cost, ArrivedAt: f.now, Owner: f.manualGroup})
			}
			admittedCount = len(f.runRound())
			totalCount += admittedCount
			f.commitAfter(time.Millisecond + time.Duration(admittedCount*cost)) // The disks write 1 GB/s.
		}
		return totalCount * cost / roundCount
	}
	for class, enqueue := range map[string]func(*admission.Tenant, *admission.Item){
		"point": (*admission.Tenant).EnqueuePoint, "bulk": (*admission.Tenant).EnqueueChunk,
	} {
		actual, usual := measureQueueBytes(admission.Behind, enqueue), measureQueueBytes(admission.Current, enqueue)
		if actual > usual*3/4 {
			t.Errorf("%s bytes per round trip = %d, expected at most 75%% of the usual %d", class, actual, usual)
		}
	}
}

func TestImportsKeepTheLeastWindowWhileTheLeadersSlowDiskIsBehind(t *testing.T) {
	f := newFixture()
	f.members[0].State, f.members[0].Window.Slow = admission.Behind, true
	tenant := f.credits.AddTenant(largeShare)
	for range 100 {
		tenant.EnqueueChunk(&admission.Item{Cost: 16 << 10, Owner: f.manualGroup})
	}
	if actual := len(f.runRound()); actual != 1 {
		t.Errorf("%d chunks of 16 KiB were admitted, expected 1", actual)
	}
}
