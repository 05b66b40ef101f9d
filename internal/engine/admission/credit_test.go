package admission_test

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// flushOn reports that the replica at memberIndex has flushed all of the first group's entries.
func (f *fixture) flushOn(memberIndex int) {
	member := &f.members[memberIndex]
	f.credits.RecordProgress(f.now, member.Window, member.DurableIndex, f.lastIndex)
	member.DurableIndex = f.lastIndex
}

func (f *fixture) enqueueChunks(tenant *admission.Tenant, chunkCount int) {
	for range chunkCount {
		tenant.EnqueueChunk(&admission.Item{Cost: 64 << 10, Owner: f.manualGroup})
	}
}

func TestFlushesOfAMajorityRefillTheWindowWithoutACommit(t *testing.T) {
	f := newFixture()
	f.enqueueChunks(f.credits.AddTenant(largeShare), 100)
	f.runRound()
	f.now += time.Millisecond
	for memberIndex, expected := range []bool{false, true} {
		f.flushOn(memberIndex)
		if actual := len(f.runRound()) > 0; actual != expected {
			t.Errorf("chunks are admitted after the flushes of %d replicas = %v, expected %v", memberIndex+1, actual, expected)
		}
	}
}

func TestOnlyItsOwnFlushesRefillAHealthyDisksCredit(t *testing.T) {
	for name, test := range map[string]struct {
		flushingCount       int
		isSlow, isUnapplied bool
		expectedWaiting     bool
	}{
		"healthy disk":      {flushingCount: 2, expectedWaiting: true},
		"slow disk":         {flushingCount: 2, isSlow: true},
		"unapplied entries": {flushingCount: 3, isUnapplied: true, expectedWaiting: true},
	} {
		f := newFixture()
		f.enqueueChunks(f.credits.AddTenant(largeShare), 50_000)
		f.runRounds(250 * time.Millisecond) // The window grows.
		f.members[2].Window.Slow = test.isSlow
		admittedBytes := 0
		for range 30 {
			admittedBytes += len(f.runRound()) << 16
			f.now += time.Millisecond
			for memberIndex := range test.flushingCount {
				f.flushOn(memberIndex)
			}
			if !test.isUnapplied {
				f.credits.RecordCommit(f.now, f.lastIndex)
			}
		}
		if actual := len(f.runRound()) == 0 && admittedBytes < 25<<20; actual != test.expectedWaiting {
			t.Errorf("%s: the import waits = %v after %d bytes, expected %v", name, actual, admittedBytes, test.expectedWaiting)
		}
		if f.commitAfter(time.Millisecond); len(f.runRound()) == 0 {
			t.Errorf("%s: no chunk was admitted after every replica had flushed", name)
		}
	}
}

func TestImportsWaitForALaggingReplicaBeforeANewBacklog(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(admission.Share{GuaranteedRate: 1000})
	f.writeAtRate(f.credits.AddTenant(largeShare), 1e6, 0)
	f.runRounds(100 * time.Millisecond)
	f.propose(f.manualGroup)
	f.flushOn(0)
	f.flushOn(1)
	f.credits.RecordCommit(f.now, f.lastIndex)
	f.now += latencyTarget
	f.enqueueChunks(tenant, 1)
	if actual := len(f.runRound()); actual != 0 {
		t.Errorf("%d chunks were admitted at a lag of 20 ms, expected 0", actual)
	}
	f.now += 2 * latencyTarget
	f.enqueuePoints(tenant, f.manualGroup, 10, 1000)
	if len(f.runRound()) == 0 {
		t.Error("no append of a new backlog was admitted at a lag of 60 ms")
	}
}

func TestLateCommitHalvesTheBulkWindowOnAFastPath(t *testing.T) {
	f := newFixture()
	f.scheduler.Tick(f.now, 0) // It records that no tenant floods.
	f.enqueueChunks(f.credits.AddTenant(largeShare), 50_000)
	f.runRounds(100 * time.Millisecond)
	f.runRound()
	expected := f.members[0].Window.GetSize() * 2 / 3 // The round before the late commit lets it grow.
	f.commitAfter(latencyTarget)
	f.runRounds(5 * time.Millisecond)
	if actual := f.members[0].Window.GetSize(); actual > expected {
		t.Errorf("window size = %d, expected at most %d", actual, expected)
	}
}

func TestImportsOfDifferentLeadersShareByWeight(t *testing.T) {
	type weights struct {
		machine      hardware
		light, heavy load
		hasFloods    bool
	}
	newImports := func(tenantCount, groupIndex int, weight uint32) load {
		return load{tenantCount: tenantCount, isBulk: true, concurrency: 128, isOneGroup: true, firstGroup: groupIndex, weight: weight}
	}
	largeDisk := hardware{flushLatency: time.Millisecond, bandwidth: 1e9, linkDelay: 100 * time.Microsecond}
	runCases(t, map[string]weights{
		"4 to 1":                {machine: smallDisk, light: newImports(1, 0, 1), heavy: newImports(1, 1, 4)},
		"20 to 1":               {machine: smallDisk, light: newImports(1, 0, 1), heavy: newImports(1, 1, 20)},
		"large disks":           {machine: largeDisk, light: newImports(1, 0, 1), heavy: newImports(1, 1, 20)},
		"slow flushes":          {machine: slowFlush, light: newImports(1, 0, 2), heavy: newImports(1, 1, 10)},
		"8 tenants to 1":        {machine: smallDisk, light: newImports(1, 0, 1), heavy: newImports(8, 1, 1)},
		"100 to 1":              {machine: smallDisk, light: newImports(1, 0, 1), heavy: newImports(1, 1, 100)},
		"20 to 1 beside floods": {machine: smallDisk, light: newImports(1, 0, 1), heavy: newImports(1, 1, 20), hasFloods: true},
		"beside floods":         {machine: smallDisk, light: newImports(1, 0, 1), heavy: newImports(1, 1, 4), hasFloods: true},
	}, func(t *testing.T, w weights) {
		c, payments := startPayments(w.machine)
		if w.hasFloods {
			c.addPopulation(largeFloodLoad)
		}
		light := c.addPopulation(w.light)
		c.runFor(time.Second)
		heavy := c.addPopulation(w.heavy)
		c.runFor(3 * time.Second)
		c.runFor(3 * time.Second)
		expectGoodputRatio(t, heavy, light, float64(w.heavy.tenantCount)*float64(w.heavy.weight)/float64(w.light.weight), 0.5)
		payments.expectLatency(t, maxP99)
		if !w.hasFloods {
			heavy.expectGoodput(t, 0.75*w.machine.bandwidth-light.getGoodput())
		}
	})
}

// A turn of all tenants then takes longer than the time over which the bulk rate is averaged.
func TestHundredsOfImportsKeepTheirPartOfTheCapacity(t *testing.T) {
	type scenario struct {
		importCount int
		flood       load
		minFraction float64
	}
	runCases(t, map[string]scenario{
		"244 beside floods": {244, largeFloodLoad, 0.25},
		"700 beside floods": {700, largeFloodLoad, 0.25},
		"700 alone":         {700, load{}, 0.9},
	}, func(t *testing.T, s scenario) {
		c, payments := startPayments(smallDisk)
		c.addPopulation(s.flood)
		imports := c.addPopulation(load{tenantCount: s.importCount, isBulk: true, concurrency: 2})
		c.runFor(6 * time.Second)
		c.runFor(4 * time.Second)
		imports.expectGoodput(t, s.minFraction*(smallDisk.bandwidth-payments.getGoodput()))
		payments.expectLatency(t, maxP99)
	})
}

func TestLightImportGetsWhatAHeavyOneLeaves(t *testing.T) {
	runCases(t, map[string]load{
		"limited by its client": {rate: 300},
		"one chunk at a time":   {concurrency: 1},
	}, func(t *testing.T, description load) {
		c, _ := startPayments(smallDisk)
		description.tenantCount, description.isBulk, description.weight, description.firstGroup = 1, true, 100, 1
		heavy, light := c.addPopulation(description), c.addPopulation(load{tenantCount: 1, isBulk: true, concurrency: 128})
		c.runFor(2 * time.Second)
		c.runFor(2 * time.Second)
		light.expectGoodput(t, 0.75*smallDisk.bandwidth-heavy.getGoodput())
	})
}
