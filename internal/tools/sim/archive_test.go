package sim

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/storage"
)

// With these options, an object is full at objectBytes.
const archiveInterval, objectBytes = 100 * time.Millisecond, 16 << 10

func runArchiveScript(t *testing.T, body func(s *script)) {
	t.Helper()
	sizes := makeScriptSettings()
	sizes.groupCount, sizes.archive = 2, archiver.Options{Interval: archiveInterval, MemoryBytes: 8 * objectBytes}
	runScriptWith(t, sizes, body)
}

func (s *script) getAppliedLog() *groupstate.Log {
	return s.listReplicaLogs(s.metadata.GetTenant(s.tenant.id))[0]
}

func (s *script) waitForEviction() {
	s.waitFor("the eviction", func() bool {
		logs := s.listReplicaLogs(s.metadata.GetTenant(s.tenant.id))
		for _, log := range logs {
			if log.GetLocalBytes() > 0 || log.EndOffset < s.tenant.endOffset {
				return false
			}
		}
		return len(logs) == len(s.machines)
	})
}

// archiveSegments stores segmentCount appends that each fill a segment, and waits until no replica has them.
func (s *script) archiveSegments(segmentCount int) {
	for range segmentCount {
		s.store(s.newWrite(s.tenant, 1, objectBytes))
	}
	s.waitForEviction()
}

func TestArchivingSurvivesAFaultAtEachStep(t *testing.T) {
	t.Parallel()
	// Two segments and a pack take fewer steps, with their verification and the pack's deletion.
	stepCount := 28
	if testing.Short() {
		stepCount = 2
	}
	for name, inject := range map[string]func(s *script, m *machine){
		"power loss":              func(_ *script, m *machine) { m.process.crash(true) },
		"power loss on all nodes": func(s *script, _ *machine) { s.crashAllNodes() },
		"pause":                   func(_ *script, m *machine) { m.process.isPaused = true },
		"leader transfer":         func(s *script, m *machine) { s.transferLeader(m, scriptGroupID, 0) },
		"move":                    func(s *script, _ *machine) { s.moveTenant(s.tenant, 2) },
		"bucket errors":           func(s *script, _ *machine) { s.bucket.faultChance = 0.7 },
	} {
		for step := range stepCount {
			t.Run(fmt.Sprint(name, "/", step), func(t *testing.T) {
				runArchiveScript(t, func(s *script) {
					s.advance(time.Second)
					s.bucket.triggerStep, s.bucket.trigger = s.bucket.stepCount+1+step, func(m *machine) { inject(s, m) }
					for _, sizeBytes := range []int{objectBytes, objectBytes, 10} {
						s.store(s.newWrite(s.tenant, 1, sizeBytes))
					}
					s.waitFor("the fault", func() bool { return s.bucket.trigger == nil })
					s.advance(time.Second)
					s.store(s.newWrite(s.tenant, 1, objectBytes))
					s.advance(time.Second)
					s.healFaults()
					s.archiveSegments(1)
					for offset := range s.tenant.endOffset {
						s.readFrom(s.getTenantLeader(), nodeapi.ReadRequest{Offset: offset, MaxBytes: 1}).expectSuccess()
					}
				})
			})
		}
	}
}

func TestStalledBucketDelaysNoCommit(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.bucket.isDown, s.bucket.extraDelay = true, 20*time.Second
		read := s.readFrom(s.getTenantLeader(), nodeapi.ReadRequest{MaxBytes: 1})
		s.expectLatency(s.startPayments(10*time.Millisecond), 10*time.Second)
		read.expectReason(fairlogv1.Reason_THROTTLED)
		report := s.findLeader(scriptGroupID).process.engine.GetReport().Archive
		s.assertTrue(report.LagSeconds > 9.5 && report.LagSeconds < 11, "report = {%v}, expected a lag of 10 s", report)
	})
}

func TestRefillsAndMovesCopyOnlyLocalAppends(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(5)
		s.skipIdleTime(time.Hour)
		archived := s.tenant.appends
		for _, stored := range archived {
			stored.attempt.syncedNodes = 0
		}
		s.bucket.isDown = true
		s.appendRecords(2)
		s.moveTenant(s.tenant, 2)
		s.waitFor("the move", func() bool { return s.metadata.GetTenant(s.tenant.id).GroupId == 2 })
		s.waitForRest()
		s.assertTrue(s.wipeDisk(s.b), "the disk of node %d could not be wiped", s.b.id)
		s.advance(10 * time.Second)
		s.waitForRest()
		logs, logID := s.b.process.getGroupStore(2).Logs, s.metadata.GetTenant(s.tenant.id).LogId
		s.assertTrue(logs.GetEndOffset(logID)-logs.GetStartOffset(logID) == 2,
			"the refilled node has more than the 2 local records")
		for _, stored := range archived {
			s.assertTrue(stored.attempt.syncedNodes == 0, "the archived %v was written to a WAL again", stored)
		}
	})
}

func TestRetentionDeletesSegmentsOnceTheirKeysHaveExpired(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(time.Hour)})
		s.archiveSegments(20)
		s.skipIdleTime(2 * time.Hour)
		s.advance(30 * time.Second)
		s.assertTrue(s.getAppliedLog().Start.Offset == 20 && len(s.listSegments(s.tenant)) > 20,
			"after 2 hours, the log is %+v and has %d segments, expected all records trimmed and no segment deleted", s.getAppliedLog(), len(s.listSegments(s.tenant)))
		s.skipIdleTime(24 * time.Hour)
		s.advance(2 * 30 * time.Second) // One segment records the expiry, and a later pass deletes.
		s.assertTrue(len(s.listSegments(s.tenant)) == 1 && len(s.listObjects("packs/")) == 0,
			"after a day, the segments are %v and the packs %v, expected only the head", s.listSegments(s.tenant), s.listObjects("packs/"))
	})
}

func TestRetentionDoesNotPollTheBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(time.Hour)})
		s.archiveSegments(2)
		s.advance(30 * time.Second)
		getDownloadedBytes := func() uint64 { return s.getTenantLeader().process.engine.GetReport().Archive.DownloadedBytes }
		expected := getDownloadedBytes()
		s.skipIdleTime(time.Minute)
		s.advance(10 * time.Second)
		s.assertTrue(getDownloadedBytes() == expected, "downloaded bytes = %d, expected still %d", getDownloadedBytes(), expected)
	})
}

// finishRun checks that a restore has the keys, which fill several objects.
func TestKeysOfAppendsThatWereTrimmedBeforeTheirUploadAreArchived(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.bucket.isDown = true
		s.appendRecords(3 * objectBytes / 30)
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.bucket.isDown = false
		s.waitFor("the export", func() bool { return s.getAppliedLog().GetArchive().Chained.End.Offset == s.tenant.endOffset })
		s.assertTrue(len(s.listSegments(s.tenant)) >= 3, "segments = %v, expected at least 2 with keys", s.listSegments(s.tenant))
	})
}

func TestArchivedReadsOfOneTenantDoNotDelayAnother(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(200)
		flooder := s.tenant
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.archiveSegments(1)
		const maxStepDelay = 100 * time.Millisecond
		s.bucket.extraDelay = maxStepDelay - 5*time.Millisecond
		leader, answeredCount := s.getTenantLeader(), uint64(0)
		for offset := range flooder.endOffset {
			request := nodeapi.ReadRequest{Offset: offset, MaxBytes: 1 << 20}
			s.sendRead(routeTo(leader), flooder, request, func(nodeapi.ReadResult, *fairlogv1.Failure) { answeredCount++ })
		}
		s.advance(10 * time.Millisecond)
		startedAt := s.now
		s.readFrom(leader, nodeapi.ReadRequest{MaxBytes: 1}).expectSuccess()
		// One step reads the manifest, and two the block.
		s.assertTrue(s.now-startedAt < 3*maxStepDelay+10*time.Millisecond && answeredCount < flooder.endOffset/2,
			"the read took %v, in which %d of the other tenant's ended", s.now-startedAt, answeredCount)
	})
}

func TestDamagedChainStopsOnlyItsOwnTenant(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		damaged, healthy := s.tenant, s.addTenant(&fairlogv1.CreateTenantRequest{})
		name := fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), damaged.id, s.listSegments(s.tenant)[0])
		original, err := s.bucket.GetSuffix(name, 2*objectBytes)
		mustSucceed(err)
		s.advance(archiveAuditPeriod - s.now%archiveAuditPeriod) // The next audit must find the object again.
		mustSucceed(s.bucket.Memory.Put(name, original[:1]))
		s.store(s.newWrite(damaged, 1, objectBytes))
		s.tenant = healthy
		s.archiveSegments(10)
		s.tenant = damaged
		report := s.findLeader(scriptGroupID).process.engine.GetReport().Archive
		s.assertTrue(report.ErrorCount > 0 && s.getAppliedLog().GetLocalBytes() > objectBytes,
			"report = {%v}, expected errors and no eviction", report)
		mustSucceed(s.bucket.Memory.Put(name, original))
	})
}

func TestDisksThatFillDuringAnOutageEmptyAfterIt(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.archive = archiver.Options{Interval: time.Second, LocalAge: time.Hour}
	runScriptWith(t, sizes, func(s *script) {
		s.bucket.isDown = true
		for _, m := range s.machines {
			m.disk.setFreeBytes(24 << 20)
		}
		isFull := func(m *machine) bool { return m.process.store.GetSpace().Level == storage.SpaceFull }
		large := s.addTenant(&fairlogv1.CreateTenantRequest{})
		for range 150 {
			s.store(s.newWrite(large, 1, 60000))
			s.store(s.newPayment())
		}
		s.waitFor("full disks", func() bool {
			for _, m := range s.machines {
				m.disk.setFreeBytes(0)
			}
			s.advance(2 * time.Second)
			return isFull(s.a) && isFull(s.b) && isFull(s.c)
		})
		s.submitTo(s.getTenantLeader(), s.newPayment()).expectReason(fairlogv1.Reason_DISK_FULL)
		s.bucket.isDown = false
		s.waitForEviction()
		s.store(s.newPayment())
	})
}

func TestFirstUploadsOfManyLogsShareACheckpoint(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.archive, sizes.storage.CheckpointInterval = archiver.Options{Interval: time.Second, MemoryBytes: 8 * objectBytes}, time.Hour
	runScriptWith(t, sizes, func(s *script) {
		s.waitForArchive()
		s.bucket.isDown = true
		for range 60 {
			s.store(s.newWrite(s.addTenant(&fairlogv1.CreateTenantRequest{}), 1, objectBytes))
		}
		store := s.getTenantLeader().process.store
		previousCount := store.GetCheckpointCount()
		s.bucket.isDown = false
		s.waitForArchive()
		actual := store.GetCheckpointCount() - previousCount
		s.assertTrue(actual <= 4, "the uploads of 60 logs took %d checkpoints, expected at most 4", actual)
	})
}

func TestBacklogOfAnOutageIsUploadedOnceAndEvenly(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.archive = archiver.Options{Interval: time.Second}
	runScriptWith(t, sizes, func(s *script) {
		const appendCount, appendBytes = 16, 16 * 60000
		getUploadedBytes := func() uint64 { return s.getTenantLeader().process.engine.GetReport().Archive.UploadedBytes }
		s.waitForArchive()
		s.bucket.isDown = true
		s.appendRecords(1)
		s.advance(3 * time.Second) // A pack is queued.
		for range appendCount {
			s.store(s.newWrite(s.tenant, 16, appendBytes/16))
			s.advance(time.Second)
		}
		s.bucket.isDown = false
		s.waitFor("the first segment", func() bool { return getUploadedBytes() > appendBytes })
		s.advance(300 * time.Millisecond)
		s.assertTrue(getUploadedBytes() < appendCount*appendBytes, "the rest of the backlog took under 300 ms, expected 16 MB/s")
		s.waitForEviction()
		actual := getUploadedBytes()
		s.assertTrue(actual < (appendCount+1)*appendBytes, "uploaded bytes = %d, expected about %d", actual, appendCount*appendBytes)
	})
}
