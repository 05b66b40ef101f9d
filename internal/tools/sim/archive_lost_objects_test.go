package sim

import (
	"fmt"
	"maps"
	"strings"
	"testing"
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
