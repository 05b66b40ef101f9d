package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// mostlyUsedDisks is an outage whose catch-up ends only with out-of-order entries. Its limit is 12 s.
var mostlyUsedDisks = catchUpCase{
	limitedDisks: limitedDisks{groupCount: 6, shardCount: 2, bandwidth: 10e6, readsPerSecond: 80},
	utilization:  0.75, recordBytes: 16_000, retentionAge: time.Minute, outageDuration: 4 * time.Second,
}

// The free space holds all that is written until the catch-up ends, but a quarter of it does not.
func TestCatchUpEndsAlthoughItsBufferExceedsAQuarterOfTheFreeSpace(t *testing.T) {
	c := mostlyUsedDisks
	runLimitedDiskScript(t, c.limitedDisks, func(s *script) {
		c.startLoad(s)
		s.restartAfterOutage(c.outageDuration)
		for _, m := range s.listMachines() {
			m.disk.setFreeBytes(300 << 20)
		}
		s.expectCatchUp(26 * time.Second)
		for _, m := range s.listMachines() {
			m.disk.setFreeBytes(diskBytes)
		}
	})
}

// With this checkpoint interval, an erasure is overdue after 15 s.
func TestOverdueErasureKeepsTheProgressOfACatchUp(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates saturated disks")
	}
	c := mostlyUsedDisks
	sizes := c.makeSettings()
	sizes.storage.CheckpointInterval, c.utilization = 75*time.Millisecond, 0.7
	runScriptWith(t, sizes, func(s *script) {
		s.workload.isRunning = true
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.store(s.newWrite(deleted, 1, 1000))
		payments, _ := c.startLoad(s)
		s.after(2500*time.Millisecond, func() { s.deleteTenant(deleted, func() {}) })
		s.restartAfterOutage(10 * time.Second)
		s.expectCatchUp(time.Minute)
		payments.isStopped = true
		s.removeDiskLimits()
	})
}

func TestRestartOfAFollowerKeepsItsBufferedEntries(t *testing.T) {
	c := mostlyUsedDisks
	runLimitedDiskScript(t, c.limitedDisks, func(s *script) {
		c.startLoad(s)
		s.restartAfterOutage(8 * time.Second)
		s.advance(20 * time.Second)
		previousBytes := s.measureLag()
		s.c.stopNode(true)
		s.c.restartNode()
		s.advance(2 * time.Second)
		actual, expected := s.measureLag(), previousBytes+uint64(6*c.utilization*c.bandwidth)
		s.assertTrue(actual < expected, "lag = %d bytes, expected under %d: the earlier one, and 6 s of the load", actual, expected)
		s.expectCatchUp(time.Minute)
	})
}

func TestCatchUpBetweenUpgradedNodesEndsBeforeTheFormatVersionIsRaised(t *testing.T) {
	c := mostlyUsedDisks
	runLimitedDiskScript(t, c.limitedDisks, func(s *script) {
		silent := s.addNode(s.a.zone) // It prevents the raise.
		s.waitFor("the registration", func() bool { return s.metadata.GetNode(silent.id).GetDiskId() != 0 })
		silent.stopNode(false)
		c.startLoad(s)
		s.a.setFormatVersion(metadata.FormatVersion4)
		s.b.setFormatVersion(metadata.FormatVersion4)
		s.restartAfterOutage(c.outageDuration)
		s.expectCatchUp(26 * time.Second)
		for _, m := range []*machine{s.a, s.b} {
			actual := m.process.metadata.GetFormatVersion()
			s.assertTrue(actual == metadata.FormatVersion4, "format version of node %d = %d, expected 4", m.id, actual)
			m.setFormatVersion(metadata.MaxFormatVersion)
		}
		silent.restartNode()
	})
}

// A summary has an append's headers. The follower's disk cannot write the entries and the summaries of all groups, and
// read as many summaries.
func TestDrainEndsAlthoughSummariesAreAsLargeAsTheirEntries(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 24, shardCount: 1, bandwidth: 5e6, readsPerSecond: 40}, func(s *script) {
		var writers []*tenant
		for groupID := range uint32(s.settings.groupCount) {
			writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: groupID + 1, RetentionAge: durationpb.New(time.Minute)}))
		}
		payments := &load{}
		s.repeat(2200*time.Microsecond, func() {
			if s.workload.isRunning && !payments.isStopped {
				w := s.newWrite(drawElement(s.random, writers...), 1, 100)
				w.headerBytes = 3500
				s.sendLoadWrite(payments, w, func() {})
			}
		})
		s.restartAfterOutage(10 * time.Second)
		s.expectCatchUp(time.Minute)
	})
}

func TestSuccessorKeepsTheEntriesOfALaggingFollowerDuringAnErasure(t *testing.T) {
	runScript(t, func(s *script) {
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.store(s.newWrite(deleted, 1, 1000))
		s.c.setIsolated(true)
		for range 8 {
			s.store(s.newWrite(s.tenant, 20, 60000))
		}
		s.deleteTenant(deleted, func() {})
		s.advance(15 * time.Second)
		s.moveLeader(s.b)
		s.c.setIsolated(false)
		s.waitForCatchUp(s.c)
		s.assertTrue(s.counts[copiedSnapshotLog] == 0, "snapshot count = %d, expected 0", s.counts[copiedSnapshotLog])
	})
}

// The follower has room for the retained records, but gets no entries out of order.
func TestCatchUpEndsOnAFollowerThatIsNearlyLowOnSpace(t *testing.T) {
	c := mostlyUsedDisks
	c.retentionAge = 4 * time.Second
	runLimitedDiskScript(t, c.limitedDisks, func(s *script) {
		c.startLoad(s)
		s.restartAfterOutage(c.outageDuration)
		s.repeat(50*time.Millisecond, func() { s.c.disk.setFreeBytes(max(s.c.disk.memory.GetUsedBytes()/4, 28<<20)) })
		s.advance(26 * time.Second)
		space, isReady := s.c.process.store.GetSpace(), s.c.process.engine.GetReport().Ready
		s.assertTrue(space.IsNearlyLow && space.Level == storage.SpaceAvailable, "space = %+v, expected it to be nearly low", space)
		knownissue.ExpectFailure(t, "catch-up-loses-its-progress", !isReady, "ready after 26 s = %t, expected true", isReady)
	})
}
