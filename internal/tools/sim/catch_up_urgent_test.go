package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// The snapshot has 60 MB. The link window starts from its minimum after the follower's outage.
func TestSnapshotThatAQuorumWaitsForIsNotLimitedByTheLinkWindow(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.networkDelay, sizes.diskBandwidth, sizes.linkBandwidth = 4*time.Millisecond, 500e6, 200e6
	sizes.storage.SegmentBytes, sizes.storage.CheckpointInterval, sizes.storage.Logs.CacheBytes = 4<<20, 0, 32<<20
	runScriptWith(t, sizes, func(s *script) {
		s.workload.isRunning = true
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.store(s.newWrite(deleted, 1, 1000))
		for _, m := range s.listMachines() {
			s.repeatRandomly(100*time.Millisecond, func() { s.delayLinks(m, s.drawExponential(4*time.Millisecond)) })
		}
		s.c.stopNode(false)
		for range 200 {
			s.store(s.newWrite(s.tenant, 5, 60000))
		}
		s.deleteTenant(deleted, func() {}) // Its erasure frees the WAL of an absent follower.
		s.advance(35 * time.Second)
		s.c.restartNode()
		s.advance(300 * time.Millisecond)
		s.measureOutages([]*tenant{s.tenant}, 1700*time.Millisecond)
		s.assertTrue(s.counts[copiedSnapshotLog] > 0, "snapshot count = 0, expected at least 1")
	})
}

// One shard has three times the copies that a source otherwise serves, and those that the lost node had offered start late.
func TestSnapshotsOfManyGroupsThatQuorumsWaitForShareOnePass(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 48, shardCount: 1, bandwidth: 15e6, readsPerSecond: 360}, func(s *script) {
		s.measureSnapshotOutages(9300 * time.Millisecond)
		s.advance(20 * time.Second) // Until all records have expired, some group always has a trim in flight.
	})
}

func TestSnapshotOfAGroupWithManyLogsTakesOnePass(t *testing.T) {
	runLimitedDiskScript(t, limitedDisks{groupCount: 1, shardCount: 1, bandwidth: 20e6, readsPerSecond: 480}, func(s *script) {
		var writers []*tenant
		for range 2 * logstore.MaxRangeCount {
			writers = append(writers, s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(20 * time.Second)}))
		}
		payments, deleted := &load{}, s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.repeat(4*time.Millisecond, func() {
			if !payments.isStopped {
				s.sendLoadWrite(payments, s.newWrite(drawElement(s.random, writers...), 1, 4000), func() {})
			}
		})
		s.store(s.newWrite(deleted, 1, 1000))
		s.after(3*time.Second, func() { s.deleteTenant(deleted, func() {}) }) // Its erasure frees the WAL of an absent follower.
		s.restartAfterOutage(36 * time.Second)
		payments.isStopped = true
		previousBytes := s.a.disk.transferredBytes
		s.measureOutages([]*tenant{s.tenant}, time.Minute)
		actual, expected := s.a.disk.transferredBytes-previousBytes, 60_000_000 // It is 43 MB with 500 logs.
		s.assertTrue(s.counts[copiedSnapshotLog] > 0, "snapshot count = 0, expected at least 1")
		s.advance(20 * time.Second) // Until all records have expired.
		knownissue.ExpectFailure(t, "urgent-snapshots-take-several-passes", actual > expected, "source's transfers = %d bytes, expected at most %d", actual, expected)
	})
}
