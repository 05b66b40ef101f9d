package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// copyMissingObjects is an operator's copy of the objects below directory.
func copyMissingObjects(source, target *bucket, directory string) {
	objects := map[string][]byte{}
	readBucketObjects(source, directory, objects)
	putMissingObjects(&target.Memory, objects)
	target.hasUnsyncedCopy = true
}

// separateOldBucket gives originalURL a bucket of its own, and archives more in it. The shared bucket, which every other
// URL names and the audit reads, is then an outdated copy.
func (s *script) separateOldBucket() *bucket {
	s.archiveSegments(1)
	s.waitForArchive()
	for _, m := range s.machines {
		m.stopNode(false)
	}
	old := new(bucket)
	s.bucket.hasUnsyncedCopy = true
	copyMissingObjects(&s.bucket, old, "")
	s.bucket.copiesByURL, s.tenant.hasDamagedArchive = map[string]*bucket{originalURL: old}, true
	for _, m := range s.machines {
		m.restartNode()
	}
	s.archiveSegments(2)
	s.appendRecords(1)
	s.waitForArchive()
	return old
}

// isRefusedByRestores applies the check with which a restore starts.
func (s *script) isRefusedByRestores(b *bucket) bool {
	name, err := archive.Open(&b.Memory, s.metadata.GetArchiveID(), 1).FindAbandonment()
	mustSucceed(err)
	return name != ""
}

// expectNoUpload appends a segment's size, and requires that the shared bucket gets nothing and the replicas keep it.
func (s *script) expectNoUpload() {
	startOffset, segmentCount := s.tenant.endOffset, len(s.listSegments(s.tenant))
	s.store(s.newWrite(s.tenant, 1, objectBytes))
	s.advance(10 * time.Second)
	s.assertTrue(len(s.listSegments(s.tenant)) == segmentCount && s.getLocalStartOffset() <= startOffset,
		"%d segments and local start %d, expected %d and at most %d", len(s.listSegments(s.tenant)), s.getLocalStartOffset(), segmentCount, startOffset)
}

func (s *script) expectFinishedMove(old *bucket) {
	s.appendRecords(1)
	s.expectCompleteRestore()
	s.expectReadable(0, s.tenant.endOffset)
	s.assertTrue(!s.bucket.hasUnsyncedCopy, "the move has ended while the operator's copy is unsynced")
	s.assertTrue(s.isRefusedByRestores(old) && !s.isRefusedByRestores(&s.bucket), "a restore refuses the old bucket: %t, and the new one: %t, expected true and false",
		s.isRefusedByRestores(old), s.isRefusedByRestores(&s.bucket))
}

func (s *script) declareOldBucketLost() *answer {
	result, request := &answer{script: s}, &fairlogv1.UpdateClusterRequest{OldBucketLost: true}
	s.proposeCommand(&metadatapb.Command{Operation: &metadatapb.Command_UpdateCluster{UpdateCluster: request}}, result.setResult)
	return result
}

func TestMoveToAnOutdatedCopyNeedsNoSecondCopy(t *testing.T) {
	t.Parallel()
	for _, isRolling := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRolling=%t", isRolling), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				old := s.separateOldBucket()
				if isRolling {
					s.restartWithURL("copy", s.c)
					s.store(s.newWrite(s.tenant, 1, objectBytes))
					s.restartAllNodes()
				} else {
					s.restartWithURL("copy", s.machines...)
				}
				s.expectFinishedMove(old)
			})
		})
	}
}

func TestMoveSurvivesACrashOfTheCopyingNode(t *testing.T) {
	t.Parallel()
	for step := 1; step <= 21; step += 2 {
		t.Run(fmt.Sprint("step=", step), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				old := s.separateOldBucket()
				for _, m := range s.machines {
					m.stopNode(false)
				}
				old.triggerStep, old.trigger = old.stepCount+step, func(m *machine) { m.process.crash(true) }
				s.settings.archive.URL = "copy"
				for _, m := range s.machines {
					m.restartNode()
				}
				s.waitFor("the handover", func() bool {
					location := s.metadata.GetArchiveLocation()
					return location.Url == "copy" && !location.AwaitsHandover
				})
				s.assertTrue(old.trigger == nil && s.isRefusedByRestores(old), "the handover has preceded step %d or the record in the old bucket", step)
				old.isDown = true
				s.expectFinishedMove(old)
			})
		})
	}
}

func TestMoveWaitsWhileTheOldBucketIsReadOnly(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		old := s.separateOldBucket()
		old.refusesPuts = true
		s.restartWithURL("copy", s.machines...)
		s.expectNoUpload()
		s.expectProblem(s.findLeader(0), "archive_failing", "permission denied")
		s.bucket.hasUnsyncedCopy = true // The operator has copied again since the sync of the announcement.
		old.refusesPuts = false
		s.expectFinishedMove(old)
	})
}

func TestMoveWithSeparateCredentialsWaitsForTheSecondCopy(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		old := s.separateOldBucket()
		s.bucket.hasSeparateCredentials = true
		s.restartWithURL("copy", s.a)
		s.restartAllNodes()
		s.expectNoUpload()
		s.expectProblem(s.b, "archive_failing", "copy the bucket again")
		copyMissingObjects(old, &s.bucket, "")
		s.expectFinishedMove(old)
	})
}

func TestSegmentThatArrivesAfterTheHandoverIsCopiedFromTheOldBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		old := s.separateOldBucket()
		s.bucket.hasSeparateCredentials = true
		s.restartWithURL("copy", s.a)
		s.restartAllNodes()
		copyMissingObjects(old, &s.bucket, s.metadata.GetArchiveID()+"/url-handovers/")
		s.advance(5 * time.Second)
		s.expectProblem(s.getTenantLeader(), "archive_failing", "copy the objects of the earlier --archive-url again")
		s.bucket.hasSeparateCredentials = false
		s.expectFinishedMove(old)
	})
}

func TestMoveFromALostBucketNeedsTheOperatorsStatement(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		old := s.separateOldBucket()
		copyMissingObjects(old, &s.bucket, "")
		s.declareOldBucketLost().expectReason(fairlogv1.Reason_FAILED_PRECONDITION)
		old.isDown = true
		s.restartWithURL("copy", s.machines...)
		s.expectNoUpload()
		s.expectProblem(s.a, "archive_failing", "fairlog archive finish-move --old-bucket-lost")
		s.declareOldBucketLost().expectSuccess()
		s.expectCompleteRestore()
		s.expectReadable(0, s.tenant.endOffset)
		s.assertTrue(!s.bucket.hasUnsyncedCopy, "the move has ended while the operator's copy is unsynced")
	})
}

func TestBucketThatWasWronglyDeclaredLostIsRefusedAfterItsReturn(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		old := s.separateOldBucket()
		copyMissingObjects(old, &s.bucket, "")
		old.isDown = true
		s.restartWithURL("copy", s.machines...)
		s.declareOldBucketLost().expectSuccess()
		s.appendRecords(1)
		s.expectCompleteRestore()
		s.restartAllNodes()
		old.isDown = false
		s.waitFor("the record in the old bucket", func() bool { return s.isRefusedByRestores(old) })
		s.waitFor("the end of the attempts", func() bool { return !s.metadata.GetArchiveLocation().IsHandoverWaived })
		s.appendRecords(1)
		s.expectCompleteRestore()
	})
}

func TestBucketThatWasDeclaredLostIsRefusedWhileNoNodeCanWriteIt(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		old := s.separateOldBucket()
		copyMissingObjects(old, &s.bucket, "")
		old.isDown = true
		s.restartWithURL("copy", s.machines...)
		s.declareOldBucketLost().expectSuccess()
		s.appendRecords(1)
		s.expectCompleteRestore()
		isRefused := s.isRefusedByRestores(old)
		knownissue.ExpectFailure(t, "bucket-declared-lost-is-restored", !isRefused, "a restore refuses the old bucket: %t, expected true", isRefused)
	})
}

func TestCancelledMoveDoesNotNeedTheUnusedBucket(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		unused, locations := new(bucket), s.metadata.GetArchiveID()+"/locations/"
		copyMissingObjects(&s.bucket, unused, "")
		s.bucket.copiesByURL, s.bucket.hasSeparateCredentials = map[string]*bucket{"copy": unused}, true
		s.restartWithURL("copy", s.a)
		s.assertTrue(s.isRefusedByRestores(&s.bucket), "a restore accepts the old bucket during the move")
		copyMissingObjects(unused, &s.bucket, locations)
		unused.isDown = true
		s.restartWithURL("", s.a)
		s.appendRecords(1)
		s.expectCompleteRestore()
		a := archive.Open(&unused.Memory, s.metadata.GetArchiveID(), 1)
		catalog, err := a.ReadCatalog()
		mustSucceed(err)
		evidence, err := a.ReadCopyEvidence(catalog.Location)
		mustSucceed(err)
		s.assertTrue(evidence.HasOutdatedCatalog && !s.isRefusedByRestores(&s.bucket), "a restore refuses the unused bucket: %t, and the current one: %t, expected true and false",
			evidence.HasOutdatedCatalog, s.isRefusedByRestores(&s.bucket))
	})
}

func TestMoveToAnotherEndpointOfTheSameBucketNeedsNoCopy(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.bucket.hasSeparateCredentials = true
		s.restartWithURL("endpoint", s.a)
		s.restartAllNodes()
		s.appendRecords(1)
		s.expectCompleteRestore()
	})
}

func TestRecoveryWaitsAfterASimultaneousChangeOfTheURLThatTheSurvivorHasMissed(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.separateOldBucket()
		s.isolateWithUncommittedAppends(s.c, 0)
		s.restartWithURL("copy", s.a, s.b)
		s.store(s.newWrite(s.tenant, 1, objectBytes))
		s.waitForChainWithoutC()
		archivedOffset := s.tenant.endOffset
		s.loseAllButC()
		s.advance(10 * time.Second)
		problems := fmt.Sprint(s.c.process.engine.GetReport().Problems)
		s.assertTrue(s.metadata.GetGroup(scriptGroupID).Recovery != nil && strings.Contains(problems, "give this node the new --archive-url"),
			"problems = %s, expected a recovery that waits for the new URL", problems)
		s.c.stopNode(false)
		s.c.restartNode()
		s.confirmCopy()
		s.appendRecords(1)
		s.expectReadable(0, archivedOffset+1)
	})
}

// recordMoveOfAClusterCopy returns the name of the record that a copy of the cluster stores in the shared bucket.
func (s *script) recordMoveOfAClusterCopy() string {
	s.archiveSegments(1)
	a, location := archive.Open(&s.bucket.Memory, s.metadata.GetArchiveID(), 1), s.metadata.GetArchiveLocation()
	mustSucceed(a.RecordHandover(&metadatapb.ArchiveLocation{Nonce: 7, NextId: s.metadata.GetNextID(), Previous: location}))
	name, err := a.FindAbandonment()
	mustSucceed(err)
	s.advance(10 * archiveInterval)
	return name
}

func TestRestoreAcceptsABucketThatACopyOfItsClusterHasLeft(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.recordMoveOfAClusterCopy()
		isRefused := s.isRefusedByRestores(&s.bucket)
		knownissue.ExpectFailure(t, "cluster-copy-marks-original-bucket", isRefused, "a restore refuses the bucket: %t, expected false", isRefused)
	})
}

func TestOriginalClusterReportsThatItsCopyHasMarkedTheBucketAsLeft(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		name := s.recordMoveOfAClusterCopy()
		s.expectProblem(s.findLeader(metadata.GroupID), "archive_failing", name+", delete that object")
		mustSucceed(s.bucket.Delete(name))
		s.advance(10 * archiveInterval)
		problems := s.findLeader(metadata.GroupID).process.engine.GetReport().Problems
		s.assertTrue(len(problems) == 0, "problems = %v, expected none", problems)
		s.appendRecords(1)
		s.expectCompleteRestore()
	})
}
