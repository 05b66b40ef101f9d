package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// archiveUnevictedSegments is archiveSegments without the eviction, which is due after the next restart.
func (s *script) archiveUnevictedSegments(segmentCount int) {
	localAge := s.settings.archive.LocalAge
	s.settings.archive.LocalAge = time.Hour
	s.restartAllNodes()
	leader := s.getTenantLeader()
	for range segmentCount {
		s.submitTo(leader, s.newWrite(s.tenant, 1, objectBytes)).expectSuccess()
		s.waitForArchive()
	}
	s.settings.archive.LocalAge = localAge
}

func (s *script) continueInSlowCopy(stepDelay time.Duration) {
	s.settings.archive.URL, s.bucket.fixedDelay = "copy", stepDelay
	s.restartAllNodes()
}

func TestEvictionsDoNotWaitForTheVerificationOfOtherTenantsEvictedSegments(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		const idleTenantCount, segmentCount = 40, 12
		for range idleTenantCount {
			idle := s.addTenant(&fairlogv1.CreateTenantRequest{})
			for range segmentCount {
				s.store(s.newWrite(idle, 1, objectBytes))
			}
		}
		s.advance(3 * time.Second)
		s.archiveUnevictedSegments(segmentCount)
		s.continueInSlowCopy(50 * time.Millisecond)
		s.advance(5 * time.Second)
		offset := s.getLocalStartOffset()
		s.assertTrue(offset == s.tenant.endOffset, "local start = %d, expected %d", offset, s.tenant.endOffset)
		s.assertTrue(s.getArchiveLag() > 0, "lag = 0 before the end of the verification")
		s.bucket.fixedDelay = 0
	})
}

func TestLowSpaceEvictsUnverifiedAppendsAndKeepsTheLag(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveUnevictedSegments(40)
		s.continueInSlowCopy(100 * time.Millisecond)
		s.assertTrue(s.getLocalStartOffset() < s.tenant.endOffset, "unverified appends are evicted although space is available")
		s.lowerSpace()
		offset := s.getLocalStartOffset()
		s.assertTrue(offset == s.tenant.endOffset, "local start = %d, expected %d", offset, s.tenant.endOffset)
		s.assertTrue(s.getArchiveLag() > 0, "lag = 0 before the end of the verification")
		s.bucket.fixedDelay = 0
	})
}

func TestLowSpaceKeepsTheAppendsOfASegmentThatIsKnownToBeDamaged(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(2)
		damagedOffset := s.tenant.endOffset
		s.archiveUnevictedSegments(3)
		repair := s.continueInDamagedCopy(2, func(object []byte) []byte { return object[:1] })
		s.lowerSpace()
		offset := s.getLocalStartOffset()
		s.assertTrue(offset <= damagedOffset, "local start = %d, expected at most %d", offset, damagedOffset)
		repair()
		s.expectCompleteRestore()
	})
}
