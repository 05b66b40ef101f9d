package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// limitedDisks describes a cluster whose disks limit its catch-ups.
type limitedDisks struct {
	groupCount, shardCount int
	bandwidth              float64
	readsPerSecond         int // What the WAL leaves of the operations. 0 is no limit.
}

func (disks limitedDisks) makeSettings() settings {
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.shardCounts, sizes.diskBandwidth = disks.groupCount, []int{disks.shardCount}, disks.bandwidth
	if disks.readsPerSecond > 0 {
		sizes.diskReadTime = time.Second / time.Duration(disks.readsPerSecond)
	}
	sizes.storage.SegmentBytes, sizes.storage.CheckpointInterval, sizes.storage.Logs.CacheBytes = 4<<20, 0, 16<<20
	return sizes
}

// removeDiskLimits precedes the final checks, which read every record.
func (s *script) removeDiskLimits() { s.settings.diskReadTime, s.settings.diskBandwidth = 0, 1e9 }

func runLimitedDiskScript(t *testing.T, disks limitedDisks, body func(s *script)) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	runScriptWith(t, disks.makeSettings(), func(s *script) {
		s.workload.isRunning = true
		body(s)
		s.removeDiskLimits()
	})
}

// startSpreadPayments sends bytesPerSecond in appends of recordBytes to one new tenant of each group.
func (s *script) startSpreadPayments(bytesPerSecond float64, recordBytes int, retentionAge time.Duration) *load {
	l := &load{}
	var writers []*tenant
	for groupID := range uint32(s.settings.groupCount) {
		writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID + 1, RetentionAge: durationpb.New(retentionAge)}))
	}
	s.repeat(time.Duration(float64(recordBytes)/bytesPerSecond*float64(time.Second)), func() {
		if s.workload.isRunning && !l.isStopped {
			s.sendLoadWrite(l, s.newWrite(drawElement(s.random, writers...), 1, recordBytes), func() {})
		}
	})
	return l
}

// restartAfterOutage stops s.c for outageDuration.
func (s *script) restartAfterOutage(outageDuration time.Duration) {
	s.advance(2 * time.Second)
	s.c.stopNode(false)
	s.advance(outageDuration)
	s.c.restartNode()
}

// expectCatchUp checks that s.c becomes ready within timeout.
func (s *script) expectCatchUp(timeout time.Duration) {
	startTime := s.now
	for s.advance(time.Second); !s.c.process.engine.GetReport().Ready; s.advance(250 * time.Millisecond) {
		s.assertTrue(s.now-startTime < timeout, "the catch-up has not ended after %v, with %d snapshots", timeout, s.counts[copiedSnapshotLog])
	}
	s.t.Logf("catch-up time = %v, snapshot count = %d", s.now-startTime, s.counts[copiedSnapshotLog])
}

// measureOutages stops s.b, and returns for each of writers the time until it has stored an append.
func (s *script) measureOutages(writers []*tenant, timeout time.Duration) []time.Duration {
	s.b.stopNode(false)
	startTime, outages := s.now, make([]time.Duration, len(writers))
	for index, writer := range writers {
		s.sendLoadWrite(&load{}, s.newWrite(writer, 1, 100), func() { outages[index] = s.now - startTime })
	}
	for ; slices.Contains(outages, 0); s.advance(100 * time.Millisecond) {
		s.assertTrue(s.now-startTime < timeout, "outages = %v, expected each to end within %v", outages, timeout)
	}
	s.t.Logf("outages = %v", outages)
	return outages
}

func (s *script) addTenantToEachGroup() (writers []*tenant) {
	for groupID := range uint32(s.settings.groupCount) {
		writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID + 1}))
	}
	return writers
}

// A shard's entries are 60 KB apart on average, so a pass for each shard takes more reads than the disks have.
func TestShardsShareTheDiskReadsOfACatchUp(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 16, shardCount: 4, bandwidth: 40e6, readsPerSecond: 300}, func(s *script) {
		s.startSpreadPayments(4e6, 4000, 30*time.Second)
		s.restartAfterOutage(8 * time.Second)
		s.expectCatchUp(10 * time.Second)
	})
}

// The lag spans 90 MB of the WAL, which is 2.3 s of a disk. Its 12,000 entries are 30 s of that disk's reads.
func TestCatchUpThatQuorumsWaitForTakesAboutTheTimeOfItsBytes(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 16, shardCount: 4, bandwidth: 40e6, readsPerSecond: 400}, func(s *script) {
		probes, payments := s.addTenantToEachGroup(), s.startSpreadPayments(5e6, 4000, time.Minute)
		s.restartAfterOutage(10 * time.Second)
		payments.isStopped = true
		s.advance(300 * time.Millisecond)
		s.measureOutages(probes, 4*time.Second)
	})
}

func TestShortCatchUpThatAQuorumWaitsForPrecedesALongOne(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 2, shardCount: 2, bandwidth: 30e6, readsPerSecond: 400}, func(s *script) {
		probes := s.addTenantToEachGroup()
		s.startPayments(200 * time.Millisecond)
		imports := s.startSteadyWrites(2, 0)
		s.restartAfterOutage(6 * time.Second)
		imports.isStopped = true
		s.advance(300 * time.Millisecond)
		outages := s.measureOutages(probes, 10*time.Second)
		s.assertTrue(outages[0] < outages[1]/3, "outage of the group with few entries = %v, expected under a third of %v", outages[0], outages[1])
	})
}

// One chunk in flight at each leader is more than the payments and their catch-up leave of a disk.
func TestImportsPauseUntilACatchUpGains(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 6, shardCount: 3, bandwidth: 30e6}, func(s *script) {
		s.startSpreadPayments(13e6, 16_000, 30*time.Second)
		var imports []*load
		for groupID := range uint32(s.settings.groupCount) {
			imports = append(imports, s.startGroupWriters(groupID+1, 1, 16, 64<<10))
		}
		s.restartAfterOutage(2 * time.Second)
		s.expectCatchUp(20 * time.Second)
		previousBytes := imports[0].storedBytes
		s.advance(3 * time.Second)
		s.assertTrue(imports[0].storedBytes > previousBytes, "the imports have not resumed")
	})
}

// The follower's disk is below the payments' rate, so its lag grows whatever the imports do.
func TestImportsDoNotPauseForAFollowerThatCannotKeepUp(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 1, shardCount: 1, bandwidth: 40e6}, func(s *script) {
		imports := s.startImports(2)
		s.startSpreadPayments(4e6, 16_000, time.Hour)
		s.restartAfterOutage(2 * time.Second)
		s.c.disk.isStalled = true
		s.advance(3 * time.Second)
		previousBytes := imports.storedBytes
		s.advance(2 * time.Second)
		actual := (imports.storedBytes - previousBytes) / 2
		s.assertTrue(actual > 10e6, "import rate = %d, expected over 10 MB/s", actual)
		s.c.disk.isStalled = false
	})
}

// The disks read less than the groups write, so a pass for all of them loses ground. Replays alone would take 25 s.
func TestCatchUpEndsOnDisksThatPaymentsMostlyUse(t *testing.T) {
	const groupCount = 12
	runLimitedDiskScript(t, limitedDisks{groupCount: groupCount, shardCount: 2, bandwidth: 20e6}, func(s *script) {
		s.startSpreadPayments(12.5e6, 16_000, 2*time.Second)
		s.restartAfterOutage(10 * time.Second)
		s.expectCatchUp(18 * time.Second)
		s.assertTrue(s.counts[copiedSnapshotLog] <= groupCount, "snapshot count = %d, expected at most one for each group", s.counts[copiedSnapshotLog])
	})
}

// A read that ends at each gap of over 16 KiB between the entries of a leader cannot keep up with their log.
func TestCatchUpReadsTheGapsBetweenEntriesOnDisksThatLackOperations(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 12, shardCount: 2, bandwidth: 40e6, readsPerSecond: 80}, func(s *script) {
		s.startSpreadPayments(4e6, 4000, 30*time.Second)
		s.restartAfterOutage(5 * time.Second)
		s.expectCatchUp(15 * time.Second)
	})
}

// measureSnapshotOutages returns the outages of groups whose quorums wait for snapshots. The 12,000 retained records are
// never sorted, and are 40 s of a disk's reads.
func (s *script) measureSnapshotOutages(timeout time.Duration) []time.Duration {
	probes, payments := s.addTenantToEachGroup(), s.startSpreadPayments(500e3, 1000, 24*time.Second)
	deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
	s.store(s.newWrite(deleted, 1, 1000))
	s.after(3*time.Second, func() { s.deleteTenant(deleted, func() {}) }) // Its erasure frees the WAL of an absent follower.
	s.restartAfterOutage(36 * time.Second)
	payments.isStopped = true
	s.advance(300 * time.Millisecond)
	outages := s.measureOutages(probes, timeout)
	s.assertTrue(s.counts[copiedSnapshotLog] >= len(probes), "snapshot count = %d, expected one for each group", s.counts[copiedSnapshotLog])
	return outages
}

func TestSnapshotsThatQuorumsWaitForShareTheirDiskReads(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 16, shardCount: 2, bandwidth: 60e6, readsPerSecond: 300}, func(s *script) {
		s.measureSnapshotOutages(12 * time.Second)
	})
}

// A pass over the WAL for each shard would take 30 s.
func TestSnapshotsThatQuorumsWaitForShareTheirDiskReadsAmongShards(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 16, shardCount: 9, bandwidth: 60e6, readsPerSecond: 300}, func(s *script) {
		actual := slices.Max(s.measureSnapshotOutages(time.Minute))
		s.assertTrue(actual <= 12*time.Second, "longest outage = %v, expected at most 12 s", actual)
	})
}

// The WAL takes over 60% of a disk, and the entries of one group take three times its reads. No payment gives way.
func TestCatchUpGainsOnDisksThatLackBandwidthAndOperations(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 12, shardCount: 1, bandwidth: 20e6, readsPerSecond: 20}, func(s *script) {
		s.startSpreadPayments(12e6, 16_000, 30*time.Second)
		s.restartAfterOutage(5 * time.Second)
		s.advance(5 * time.Second)
		previousBytes := s.measureLag()
		s.advance(10 * time.Second)
		actual := s.measureLag()
		s.assertTrue(actual < previousBytes, "lag = %d bytes, expected under %d", actual, previousBytes)
	})
}

// The catch-up cannot gain, so imports get only the probes. The last round has 32 chunks.
func TestLastRoundOfAMoveDoesNotPauseForACatchUp(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 12, shardCount: 1, bandwidth: 20e6, readsPerSecond: 20}, func(s *script) {
		moved := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.startSpreadPayments(12e6, 16_000, 30*time.Second)
		s.restartAfterOutage(5 * time.Second)
		s.advance(3 * time.Second)
		for range 32 {
			s.store(s.newWrite(moved, 1, 60_000))
		}
		s.moveTenant(moved, 2)
		s.waitFor("the start of the move", func() bool { return s.metadata.GetTenant(moved.id).TargetLogId != 0 })
		update := &metadatapb.UpdateMove{TargetLogId: s.metadata.GetTenant(moved.id).TargetLogId, Change: &metadatapb.UpdateMove_Commit{Commit: true}}
		s.proposeCommand(&metadatapb.Command{Operation: &metadatapb.Command_UpdateMove{UpdateMove: update}}, func(*fairlogv1.Failure) {})
		startTime := s.now
		s.waitFor("the move", func() bool { return s.metadata.GetTenant(moved.id).GroupId == 2 })
		s.assertTrue(s.now-startTime < 10*time.Second, "duration of the last round = %v, expected under 10 s", s.now-startTime)
	})
}

// The 12,000 retained records are 0.2 s of a disk's bandwidth, and unsorted. A read for each would take a minute.
func TestRefillOfUnsortedAppendsSharesItsDiskReads(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 16, shardCount: 2, bandwidth: 60e6, readsPerSecond: 100}, func(s *script) {
		s.startSpreadPayments(500e3, 1000, 24*time.Second)
		s.advance(36 * time.Second)
		s.c.eraseDisk()
		s.c.restartNode()
		s.advance(20 * time.Second)
		s.assertTrue(s.c.process.engine.GetReport().Ready, "the refill has not ended after 20 s")
	})
}
