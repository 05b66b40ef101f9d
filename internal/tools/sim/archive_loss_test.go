package sim

import (
	"flag"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archiver"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

var lossSeedCount = flag.Int("loss-seeds", 12, "number of seeds of the simulations in which the bucket loses objects")

// runLossSeeds runs body as a script of each seed.
func runLossSeeds(t *testing.T, body func(s *script)) {
	t.Parallel()
	for seed := range uint64(*lossSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			sizes := makeScriptSettings()
			localAge := []time.Duration{0, 2 * time.Second, 8 * time.Second}[seed%3]
			sizes.groupCount, sizes.archive = 2, archiver.Options{Interval: archiveInterval, LocalAge: localAge, MemoryBytes: 8 * objectBytes}
			runScriptWith(t, sizes, func(s *script) {
				*s.random = *newRandom(seed)
				body(s)
			})
		})
	}
}

// changeLogRandomly makes up to maxCount changes of the tenant's log, and of its leader.
func (s *script) changeLogRandomly(maxCount int) {
	for range 1 + s.random.IntN(maxCount) {
		switch draw := s.random.IntN(40); {
		case draw < 20:
			s.store(s.newWrite(s.tenant, 1, objectBytes/(1+s.random.IntN(3))))
		case draw < 28:
			s.appendRecords(1)
		case draw < 32:
			result, m := &answer{script: s}, drawElement(s.random, s.machines...)
			s.sendKeyQuery(routeTo(m), s.tenant, s.newPayment().key, true, func(_ *fairlogv1.KeyResponse, failure *fairlogv1.Failure) { result.setResult(failure) })
			s.waitFor("the answer to a fence", func() bool { return result.isDone })
		case draw < 33:
			s.trimAt(s.getTenantLeader(), s.random.Uint64N(s.tenant.endOffset/2+1)).expectReason(
				fairlogv1.Reason_REASON_UNSPECIFIED, fairlogv1.Reason_THROTTLED, fairlogv1.Reason_FAILED_PRECONDITION)
		case draw < 34:
			s.restartAllNodes()
		case draw < 35:
			s.moveTenantTo(3 - s.metadata.GetTenant(s.tenant.id).GroupId)
		default:
			s.advance(s.drawDuration(0, 5*archiveInterval))
		}
	}
}

func (s *script) snapshotBucket() map[string][]byte {
	objects := map[string][]byte{}
	s.readAllObjects("", objects)
	return objects
}

// removeRandomObjects returns objects without some segments and packs, or without all from one of them on, as after
// an interrupted copy.
func (s *script) removeRandomObjects(objects map[string][]byte) map[string][]byte {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(objects)), func(name string) bool {
		return !strings.Contains(name, "/tenants/") && !strings.Contains(name, "/packs/")
	})
	remaining, chance, endIndex := maps.Clone(objects), drawElement(s.random, 0, 0.03, 0.3), len(names)
	if chance == 0 {
		endIndex = s.random.IntN(len(names) + 1)
	}
	for index, name := range names {
		if index >= endIndex || s.drawChance(chance) {
			delete(remaining, name)
		}
	}
	return remaining
}

// replaceBucket gives the bucket exactly objects. It returns those that it has lost.
func (s *script) replaceBucket(objects map[string][]byte) (lost map[string][]byte) {
	lost, s.tenant.hasDamagedArchive = s.snapshotBucket(), true // The audit would report the missing objects.
	mustSucceed(s.bucket.Delete(slices.Collect(maps.Keys(lost))...))
	putMissingObjects(&s.bucket.Memory, objects)
	maps.DeleteFunc(lost, func(name string, _ []byte) bool { return objects[name] != nil })
	return lost
}

// findRestoreError returns the error with which a restore refuses the tenant.
func (s *script) findRestoreError() error { return s.openBucketView().findRestoreError(s.tenant) }

func TestRestoreFromABucketThatLacksObjectsIsCompleteOrFails(t *testing.T) {
	runLossSeeds(t, func(s *script) {
		for range 3 {
			s.changeLogRandomly(20)
			s.waitForArchive()
			s.advance(3 * archiveInterval)
			complete := s.snapshotBucket()
			s.assertTrue(s.findRestoreError() == nil, "a restore from the complete bucket fails: %v", s.findRestoreError())
			expectedLog, expectedKeys := s.openBucketView().restoreTenant(s.tenant)
			for range 30 {
				if lost := s.replaceBucket(s.removeRandomObjects(complete)); s.findRestoreError() == nil {
					log, keys := s.openBucketView().restoreTenant(s.tenant)
					s.assertTrue(log.EndOffset == s.tenant.endOffset && log.Start.Offset <= expectedLog.Start.Offset && maps.Equal(keys, expectedKeys),
						"without %v a restore succeeds with %+v and %d keys, expected %+v and %d", slices.Sorted(maps.Keys(lost)), log, len(keys), expectedLog, len(expectedKeys))
				}
			}
			s.replaceBucket(complete)
			s.tenant.hasDamagedArchive = false
		}
	})
}

// listUnusedSegments returns the base names of the segments that no read uses: those of failed uploads, and those that a repair has superseded.
func (s *script) listUnusedSegments() []string {
	names, log := s.listSegments(s.tenant), s.getAppliedLog()
	chain := archive.Chain{Archive: s.openBucketView().archive, TenantID: s.tenant.id, Head: log.GetArchive().Head}
	for offset := log.Start.Offset; offset < log.GetArchive().Chained.End.Offset; offset++ {
		location, err := chain.FindBlocks(logstore.BoundaryLimit{Offset: offset})
		mustSucceed(err)
		names = slices.DeleteFunc(names, func(name string) bool { return name == path.Base(location.Blocks[0].ObjectName) })
	}
	return names
}

// findLostOffsets returns the offsets that neither the replicas nor any segment outside unusedNames have.
func (s *script) findLostOffsets(unusedNames ...string) map[uint64]bool {
	isLost, a := map[uint64]bool{}, s.openBucketView().archive
	for _, log := range s.listReplicaLogs(s.metadata.GetTenant(s.tenant.id)) {
		for offset := range log.GetLocalStart().Offset {
			isLost[offset] = true
		}
	}
	for _, name := range s.listSegments(s.tenant) {
		if slices.Contains(unusedNames, name) {
			continue
		}
		parts, err := a.ReadParts(fmt.Sprintf("tenants/%d/%s", s.tenant.id, name))
		mustSucceed(err)
		for _, block := range parts[0].AppendBlocks {
			for offset := block.Start.GetOffset(); offset < block.End.GetOffset(); offset++ {
				delete(isLost, offset)
			}
		}
	}
	return isLost
}

// readUntilFinal repeats a read of offset while it is throttled.
func (s *script) readUntilFinal(offset uint64) *fairlogv1.Failure {
	for deadline := s.now + stepTimeout; ; s.advance(archiveInterval) {
		result := s.readFrom(s.findLeader(s.metadata.GetTenant(s.tenant.id).GroupId), nodeapi.ReadRequest{Offset: offset, MaxBytes: 1})
		s.waitFor("the answer to a read", func() bool { return result.isDone })
		if result.failure.GetReason() != fairlogv1.Reason_THROTTLED || s.now > deadline {
			return result.failure
		}
	}
}

// expectOnlyLostOffsets waits for the eviction of the whole log. Each record that isLost omits must then be readable, and
// each other one must get a final error that names it. It returns the end of the last gap, or 0.
func (s *script) expectOnlyLostOffsets(isLost map[uint64]bool) (gapEndOffset uint64) {
	s.store(s.newWrite(s.tenant, 1, objectBytes))
	s.advance(s.settings.archive.LocalAge + 2*240*archiveInterval) // Each log gets a segment and an audit within 240 intervals.
	s.waitForEviction()
	for offset := s.getAppliedLog().Start.Offset; offset < s.tenant.endOffset; offset++ {
		failure := s.readUntilFinal(offset)
		if failure == nil {
			continue
		}
		s.assertTrue(isLost[offset], "offset %d had a copy after the loss, and a read gets %v", offset, failure)
		s.assertTrue(failure.Reason == fairlogv1.Reason_FAILED_PRECONDITION && failure.FirstOffset <= offset && offset < failure.EndOffset,
			"a read of the lost offset %d gets %v, expected a final error with that offset", offset, failure)
		for named := failure.FirstOffset; named < failure.EndOffset; named++ {
			s.assertTrue(isLost[named], "%v names offset %d, which had a copy", failure, named)
		}
		gapEndOffset = failure.EndOffset
	}
	if gapEndOffset != 0 {
		s.expectProblem(s.getTenantLeader(), "archive_failing", "the bucket lacks ")
		s.assertTrue(s.findRestoreError() != nil, "a restore succeeds with a gap below offset %d", gapEndOffset)
	}
	return gapEndOffset
}

// trimReportedGaps follows the advice of the status until it has none.
func (s *script) trimReportedGaps() {
	for previousOffset := ""; ; {
		leader := s.getTenantLeader()
		match := regexp.MustCompile(`trim it to offset (\d+)`).FindStringSubmatch(leader.process.engine.GetReport().Archive.Error)
		if match == nil {
			return
		}
		offset, err := strconv.ParseUint(match[1], 10, 64)
		s.assertTrue(err == nil && match[1] != previousOffset, "the status advises a trim to offset %s again", match[1])
		s.trimAt(leader, offset).expectSuccess()
		previousOffset = match[1]
	}
}

func TestBucketThatLosesObjectsCostsNoRecordWithAnotherCopy(t *testing.T) {
	runLossSeeds(t, func(s *script) {
		for range 2 {
			s.changeLogRandomly(30)
			s.waitForArchive()
			remaining := s.snapshotBucket()
			s.changeLogRandomly(30)
			if s.drawChance(0.5) {
				remaining = s.removeRandomObjects(s.snapshotBucket())
			}
			unusedNames := s.listUnusedSegments()
			lost := s.replaceBucket(remaining)
			s.advance(archiveInterval / 2) // An eviction can follow a confirmation that preceded the loss.
			isLost := s.findLostOffsets(unusedNames...)
			s.bucket.faultChance = drawElement(s.random, 0, 0.1)
			s.changeLogRandomly(10)
			s.bucket.faultChance = 0
			if s.expectOnlyLostOffsets(isLost); s.drawChance(0.5) {
				putMissingObjects(&s.bucket.Memory, lost)
			} else {
				s.trimReportedGaps()
			}
			s.expectCompleteRestore()
			s.compareArchive()
			s.expectReadable(s.getAppliedLog().Start.Offset, s.tenant.endOffset)
		}
	})
}

func TestReplicasUploadTheirAppendsAgainAfterARollbackOfTheBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveUnevictedSegments(3)
		outdated := s.snapshotBucket()
		s.archiveUnevictedSegments(3)
		s.replaceBucket(outdated)
		s.restartAllNodes()
		s.waitForEviction()
		s.expectCompleteRestore()
		s.expectReadable(0, s.tenant.endOffset)
	})
}

func TestSegmentsReplaceThePacksThatARollbackOfTheBucketHasLost(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.waitForArchive()
				outdated := s.snapshotBucket()
				s.appendRecords(1)
				s.waitForArchive()
				if s.replaceBucket(outdated); isRestarted {
					s.restartAllNodes()
				}
				s.advance(12 * archiveInterval)
				s.expectCompleteRestore()
			})
		})
	}
}

func TestRecoveryKeepsTheRecordsAroundAGap(t *testing.T) {
	runLossSeeds(t, func(s *script) {
		for range 5 + s.random.IntN(30) {
			s.store(s.newWrite(s.tenant, 1, objectBytes))
		}
		s.waitForArchive()
		unusedNames := s.listUnusedSegments()
		lost := s.replaceBucket(s.removeRandomObjects(s.snapshotBucket()))
		s.advance(archiveInterval / 2)
		isLost := s.findLostOffsets(unusedNames...)
		s.store(s.newWrite(s.tenant, 1, objectBytes))
		s.advance(s.drawDuration(0, 10*archiveInterval))
		s.waitForRest()
		endOffset := s.tenant.endOffset
		s.loseAllButC()
		s.expectOnlyLostOffsets(isLost)
		putMissingObjects(&s.bucket.Memory, lost)
		s.expectCompleteRestore()
		s.expectReadable(0, endOffset)
	})
}

func TestArchiveContinuesInAnOutdatedCopyOfALostBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		old := s.separateOldBucket()
		old.isDown = true
		s.restartWithURL("copy", s.machines...)
		s.declareOldBucketLost().expectSuccess()
		gapEndOffset := s.expectOnlyLostOffsets(s.findLostOffsets())
		s.assertTrue(gapEndOffset != 0 && s.getArchiveLag() > 0, "end of the gap = %d and lag = %v, expected both", gapEndOffset, s.getArchiveLag())
		s.trimAt(s.getTenantLeader(), gapEndOffset).expectSuccess()
		s.expectCompleteRestore()
	})
}

func TestRecoveryFromASurvivorWhoseHeadIsMissingContinuesTheArchive(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(2)
		s.archiveUnevictedSegments(1)
		s.waitForRest()
		s.damageObject(s.getSegmentName(0), true)
		s.loseAllButC()
		s.store(s.newWrite(s.tenant, 1, objectBytes))
		s.expectCompleteRestore()
		s.expectReadable(0, s.tenant.endOffset)
	})
}

func TestTenantThatARollbackOfTheBucketBringsBackIsErasedAgain(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.waitForArchive()
		outdated := s.snapshotBucket()
		s.deleteTenant(s.tenant, nil)
		s.waitFor("the erasure", func() bool { return len(s.listSegments(s.tenant)) == 0 && !s.metadata.IsErasurePending(s.tenant.id) })
		s.replaceBucket(outdated)
		s.advance(20 * archiveInterval)
		catalog, err := s.openBucketView().archive.ReadCatalog()
		s.assertTrue(err == nil && len(catalog.Tenants) == 0 && len(s.listSegments(s.tenant)) == 0,
			"catalog = {%v}, error = %v, segments = %v, expected no tenant and no segment", catalog, err, s.listSegments(s.tenant))
	})
}

func TestExpiredSegmentsThatALateUploadBringsBackLeaveTheBucketWithinADay(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(3)
		name := s.getSegmentName(2)
		late := map[string][]byte{name: s.snapshotBucket()[name]}
		s.trimAndExpireKeys(s.tenant.endOffset)
		s.assertTrue(putMissingObjects(&s.bucket.Memory, late) == 1, "segment %s has not expired", name)
		s.advance(25 * 240 * archiveInterval)
		s.assertTrue(s.snapshotBucket()[name] == nil, "the bucket has the expired segment %s", name)
	})
}

func TestKeysAreExportedOnceMoreForAChainFromBeforeFormatVersion3(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		fenced := s.newPayment()
		s.sendKeyQuery(routeTo(s.a), s.tenant, fenced.key, true,
			func(response *fairlogv1.KeyResponse, _ *fairlogv1.Failure) {
				fenced.fenceToken = response.GetFenceToken()
			})
		s.waitFor("the fence", func() bool { return fenced.fenceToken != 0 })
		s.advance(2 * time.Second)
		s.archiveSegments(2)
		s.advance(260 * archiveInterval)
		a := s.openBucketView().archive
		for _, baseName := range s.listSegments(s.tenant) { // As 77f9a9b could store them.
			manifest, err := a.ReadManifest(fmt.Sprintf("tenants/%d/%s", s.tenant.id, baseName))
			mustSucceed(err)
			var builder archive.Builder
			part := manifest.Parts[0]
			blocks := archive.Part{Part: part, ObjectName: manifest.Name}.ListAppendBlocks()
			part.PreviousKeyTime, part.KeyBlocks, part.AppendBlocks = nil, nil, nil
			for _, block := range blocks {
				data, _, err := a.ReadAppends(block)
				mustSucceed(err)
				_, err = builder.AddAppends(part, archive.DecodeBoundary(block.Start), data)
				mustSucceed(err)
			}
			builder.FlushAppends(part)
			_, err = a.PutObject(&builder, manifest)
			mustSucceed(err)
		}
		hasFence := func() bool {
			_, keys := s.openBucketView().restoreTenant(s.tenant)
			return keys[s.tenant.hashKey(fenced.key)].CommitTime != 0
		}
		s.assertTrue(!hasFence(), "the rewritten archive has the fence")
		s.advance(260 * archiveInterval)
		segmentCount := len(s.listSegments(s.tenant))
		s.restartAllNodes()
		s.advance(260 * archiveInterval)
		s.assertTrue(hasFence() && len(s.listSegments(s.tenant)) == segmentCount,
			"a restore has the fence: %t, and there are %d segments, expected true and %d", hasFence(), len(s.listSegments(s.tenant)), segmentCount)
	})
}

func TestLowSpaceKeepsTheAppendsOfATruncatedSegmentThatIsNotYetVerified(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveUnevictedSegments(40)
		repair := s.damageObject(s.getSegmentName(39), false)
		s.continueInSlowCopy(100 * time.Millisecond)
		s.lowerSpace()
		offset := s.getLocalStartOffset()
		s.assertTrue(offset == 0, "local start = %d, expected 0", offset)
		s.bucket.fixedDelay = 0
		repair()
		s.expectCompleteRestore()
	})
}

// syncRecorder is a bucket that records the arguments of Sync.
type syncRecorder struct {
	objectstore.Bucket
	isSynced map[string]bool
}

func (r syncRecorder) Sync(name string) error {
	r.isSynced[name] = true
	return nil
}

func TestVerificationsAndConfirmationsSyncEachSegment(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(3)
		recorder, log := syncRecorder{&s.bucket.Memory, map[string]bool{}}, s.getAppliedLog()
		a := archive.Open(recorder, s.getArchiveID(), 1)
		expectSyncs := func(operation string, err error) {
			for index := range s.listSegments(s.tenant) {
				s.assertTrue(err == nil && recorder.isSynced[s.getSegmentName(index)], "the %s has not synced segment %d, error = %v", operation, index, err)
			}
			clear(recorder.isSynced)
		}
		var verification archive.Verification
		var err error
		for err == nil && !verification.IsComplete(log) {
			verification, err = archive.Chain{Archive: a, TenantID: s.tenant.id, Head: log.Archive.Head}.VerifyNextSegment(verification)
		}
		expectSyncs("verification", err)
		_, err = archive.LogChain{Archive: a, Log: log}.ConfirmChain(&archivepb.SequenceRange{First: 1, Last: log.Archive.Head.Sequence})
		expectSyncs("confirmation", err)
	})
}
