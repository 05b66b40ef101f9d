package sim

import (
	"fmt"
	"testing"
	"time"
)

// continueInCopy restarts all nodes with another URL, whose bucket lacks the object with name. It returns that object.
func (s *script) continueInCopy(name string) []byte {
	for _, m := range s.machines {
		m.stopNode(false)
	}
	object, err := s.bucket.GetSuffix(name, 1<<20)
	mustSucceed(err)
	mustSucceed(s.bucket.Delete(name))
	s.settings.archive.URL, s.tenant.hasLostAppends = "copy", true // The audit would report the missing object.
	for _, m := range s.machines {
		m.restartNode()
	}
	s.advance(5 * time.Second)
	return object
}

func (s *script) expectCompleteRestore() {
	s.waitForArchive()
	s.tenant.hasLostAppends = false
	restored, _ := s.openBucketView().restoreTenant(s.tenant)
	s.assertTrue(restored.EndOffset == s.tenant.endOffset, "a restore at lag 0 ends at offset %d, expected %d", restored.EndOffset, s.tenant.endOffset)
}

func TestPackThatACopyOfTheBucketLacksIsUploadedAgain(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		s.appendRecords(1)
		s.waitForArchive()
		parts := s.openBucketView().packed[s.tenant.id]
		for _, part := range parts {
			if part.EndOffset == s.tenant.endOffset {
				s.continueInCopy(s.metadata.GetArchiveID() + "/" + part.ObjectName)
			}
		}
		s.assertTrue(s.settings.archive.URL != "", "no pack has the last append")
		s.expectCompleteRestore()
	})
}

func TestSegmentThatACopyOfTheBucketLacksCountsAsLag(t *testing.T) {
	for description, index := range map[string]int{"head": 0, "middle": 20} {
		t.Run(description, func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				for range 40 {
					s.archiveSegments(1)
				}
				s.waitForArchive()
				archivedAt := s.now
				name := fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, s.listSegments(s.tenant)[index])
				object := s.continueInCopy(name)
				s.assertTrue(s.getArchiveLag() >= s.now-archivedAt, "lag = %v, expected at least %v", s.getArchiveLag(), s.now-archivedAt)
				mustSucceed(s.bucket.Memory.Put(name, object))
				s.expectCompleteRestore()
				segmentCount := len(s.listSegments(s.tenant))
				s.restartAllNodes()
				s.assertTrue(len(s.listSegments(s.tenant)) == segmentCount && s.getArchiveLag() == 0,
					"%d segments and lag %v after a restart, expected %d and 0", len(s.listSegments(s.tenant)), s.getArchiveLag(), segmentCount)
			})
		})
	}
}

func TestSegmentThatACopyOfTheBucketLacksStopsUploadsOnlyUntilItsExpiry(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(1)
		oldestNames := s.listSegments(s.tenant)
		s.skipIdleTime(2 * time.Hour)
		s.archiveSegments(2)
		s.waitForArchive()
		s.continueInCopy(fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, oldestNames[0]))
		s.trimAt(s.getTenantLeader(), s.tenant.endOffset).expectSuccess()
		s.skipIdleTime(26 * time.Hour)
		s.appendRecords(1)
		s.expectCompleteRestore()
	})
}
