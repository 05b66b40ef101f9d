package sim

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// removePacksOf deletes the packs that objects has from the bucket.
func (s *script) removePacksOf(objects map[string][]byte) {
	remaining := s.snapshotBucket()
	maps.DeleteFunc(remaining, func(name string, _ []byte) bool { return strings.Contains(name, "/packs/") && objects[name] != nil })
	s.replaceBucket(remaining)
}

func TestSegmentReplacesALostPackThatTheLeaderHasNotListed(t *testing.T) {
	t.Parallel()
	for _, isMoved := range []bool{false, true} {
		t.Run(fmt.Sprint("isMoved=", isMoved), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.waitForArchive()
				earlier := s.snapshotBucket()
				if isMoved {
					s.moveTenantTo(targetGroupID)
				}
				s.appendRecords(1)
				s.waitForArchive()
				if s.removePacksOf(earlier); !isMoved {
					s.restartAllNodes()
				}
				s.advance(12 * archiveInterval)
				s.assertTrue(s.findRestoreError() == nil, "a restore fails after 12 intervals: %v", s.findRestoreError())
				s.expectCompleteRestore()
			})
		})
	}
}

func TestNewLeaderUploadsNoSegmentForIntactPacks(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		for range 3 {
			s.appendRecords(1)
			s.waitForArchive()
		}
		s.restartAllNodes()
		s.advance(12 * archiveInterval)
		s.assertTrue(len(s.listSegments(s.tenant)) == 0, "segments = %v, expected none", s.listSegments(s.tenant))
	})
}

func TestArchiveContinuesInAnEmptyBucketWithTheOperatorsObjects(t *testing.T) {
	t.Parallel()
	for _, hasNewURL := range []bool{false, true} {
		t.Run(fmt.Sprint("hasNewURL=", hasNewURL), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(2)
				s.waitForEviction()
				if hasNewURL {
					s.separateOldBucket().isDown = true
				}
				root := s.getArchiveID() + "/"
				location := fmt.Sprintf("%slocations/%016x", root, s.metadata.GetArchiveLocation().Nonce)
				s.replaceBucket(map[string][]byte{root + "marker": {1}, location: {1}})
				if !hasNewURL {
					s.restartAllNodes()
				} else {
					s.restartWithURL("copy", s.machines...)
					s.waitFor("the new location", func() bool { return s.metadata.GetArchiveLocation().GetAwaitsHandover() })
					s.declareOldBucketLost().expectSuccess()
				}
				s.expectOnlyLostOffsets(s.findLostOffsets())
				s.trimReportedGaps()
				s.expectCompleteRestore()
			})
		})
	}
}

func TestEmptyBucketAtTheSameURLRestoresNoEmptyLog(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		locationDelay time.Duration
		restartsNodes bool
	}{{0, false}, {10 * archiveInterval, false}, {0, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(2)
				s.advance(12 * archiveInterval) // The leader then accesses the bucket only in its audits.
				root := s.getArchiveID() + "/"
				location := fmt.Sprintf("%slocations/%016x", root, s.metadata.GetArchiveLocation().Nonce)
				s.replaceBucket(map[string][]byte{root + "marker": {1}})
				s.advance(c.locationDelay)
				if mustSucceed(s.bucket.Memory.Put(location, []byte{1})); c.restartsNodes {
					s.restartAllNodes()
				}
				s.waitFor("a catalog", func() bool { return len(s.listObjects("catalogs/")) > 0 })
				v := s.openBucketView()
				catalog, err := v.archive.ReadCatalog()
				mustSucceed(err)
				evidence, err := v.archive.ReadCopyEvidence(catalog.Location)
				mustSucceed(err)
				s.assertTrue(s.findRestoreError() != nil || !evidence.CoversHistory(v.findHistory(s.tenant), true), "a restore returns an empty log")
				s.advance(8 * archiveInterval)
				s.expectProblem(s.getTenantLeader(), "archive_failing", "trim it to offset")
				s.trimReportedGaps()
				s.expectCompleteRestore()
			})
		})
	}
}

func TestAdvisedTrimHasTheLogEpochOfARecovery(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(2)
		s.recoverFromC()
		s.archiveSegments(1)
		record := s.metadata.GetTenant(s.tenant.id)
		s.assertTrue(metadata.GetClientLogEpoch(record) != metadata.FirstLogEpoch, "the recovery has started no log epoch")
		objects := s.snapshotBucket()
		maps.DeleteFunc(objects, func(name string, _ []byte) bool { return strings.Contains(name, "/tenants/") })
		s.replaceBucket(objects)
		s.advance(2 * archiveAuditPeriod)
		s.expectProblem(s.getTenantLeader(), "archive_failing",
			fmt.Sprintf("'fairlog trim %s %d:%d:%d'", record.Name, record.Id, metadata.GetClientLogEpoch(record), s.tenant.endOffset))
		s.trimReportedGaps()
		s.expectCompleteRestore()
	})
}

// The upload of a catalog that was running during the rollback has arrived after it.
func TestRollbackOfTheBucketBeneathANewCatalogRepeatsTheErasures(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.waitForArchive()
		outdated := s.snapshotBucket()
		s.deleteTenant(s.tenant, nil)
		s.waitFor("the erasure", func() bool { return len(s.listSegments(s.tenant)) == 0 && !s.metadata.IsErasurePending(s.tenant.id) })
		s.advance(20 * archiveInterval)
		for name, content := range s.snapshotBucket() {
			if strings.Contains(name, "/catalogs/") {
				outdated[name] = content
			}
		}
		s.replaceBucket(outdated)
		s.advance(20 * archiveInterval)
		s.assertTrue(len(s.listSegments(s.tenant)) == 0, "segments = %v, expected none", s.listSegments(s.tenant))
	})
}
