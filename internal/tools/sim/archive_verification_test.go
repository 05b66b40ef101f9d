package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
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

// simulateUpgrade restarts all nodes with the empty location that the raise to format version 3 leaves.
func (s *script) simulateUpgrade() {
	s.settings.archive.URL, s.bucket.isDown = "unannounced", true
	s.restartAllNodes()
	s.advance(time.Second)
	for _, m := range s.machines {
		cluster := m.process.metadata.Snapshot()
		cluster.ArchiveLocation = &metadatapb.ArchiveLocation{}
		m.process.metadata.Restore(cluster)
	}
	s.bucket.isDown = false
	s.waitFor("the first location", func() bool { return s.a.process.metadata.GetArchiveLocation().GetNonce() != 0 })
}

// getSegmentName returns the name of the tenant's segment at index, from the newest.
func (s *script) getSegmentName(index int) string {
	return fmt.Sprintf("%s/tenants/%d/%s", s.metadata.GetArchiveID(), s.tenant.id, s.listSegments(s.tenant)[index])
}

func TestUpgradeDownloadsNoEvictedSegment(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(5)
		repair := s.damageObject(s.getSegmentName(2), false) // Its download would fail.
		s.simulateUpgrade()
		s.advance(5 * time.Second)
		s.assertTrue(s.getArchiveLag() == 0, "lag = %v, expected 0", s.getArchiveLag())
		repair()
		s.expectCompleteRestore()
	})
}

func TestUpgradeCountsAMissingRecentSegmentAsLag(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(5)
		repair := s.damageObject(s.getSegmentName(2), true)
		s.simulateUpgrade()
		s.advance(5 * time.Second)
		s.assertTrue(s.getArchiveLag() > 0, "lag = 0 with a missing segment")
		repair()
		s.expectCompleteRestore()
	})
}

func TestUpgradeVerifiesTheSegmentsThatReplicasStore(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(2)
		s.archiveUnevictedSegments(3)
		s.settings.archive.LocalAge = time.Hour
		repair := s.damageObject(s.getSegmentName(2), false)
		s.simulateUpgrade()
		s.advance(5 * time.Second)
		s.assertTrue(s.getArchiveLag() > 0, "lag = 0 with a damaged segment")
		repair()
		s.expectCompleteRestore()
	})
}

func TestRecoveryDoesNotWaitForTheVerificationAfterAnUpgrade(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(2)
		s.archiveUnevictedSegments(3)
		repair := s.damageObject(s.getSegmentName(2), false) // Keeps the verification from ending.
		s.simulateUpgrade()
		s.advance(time.Second)
		s.loseAllButC()
		s.waitFor("the end of the recovery", func() bool { return s.metadata.GetGroup(scriptGroupID).Recovery == nil })
		s.assertTrue(s.metadata.GetArchiveLocation().GetFollowsUpgrade(), "location = {%v}, expected follows_upgrade", s.metadata.GetArchiveLocation())
		repair()
		s.appendRecords(1)
	})
}

func TestEndOfAVerificationChecksOnlyOneListing(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		const maxNameCount = 20
		s.archiveSegments(40)
		log := s.getAppliedLog()
		chain := archive.Chain{Archive: s.openBucketView().archive, TenantID: s.tenant.id, Head: log.GetArchive().Head}
		for index, expected := range map[int]error{maxNameCount - 1: objectstore.ErrNotFound, maxNameCount: nil} {
			repair := s.damageObject(s.getSegmentName(index), true)
			verification, err := chain.EndVerification(archive.Verification{}, log, maxNameCount)
			s.assertTrue(errors.Is(err, expected) && verification.IsComplete(log) == (err == nil), "without segment %d: error = %v, expected %v", index, err, expected)
			repair()
		}
	})
}

func TestRestartedNodeReportsTheVerificationOfANewURL(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveSegments(3)
		repair := s.continueInDamagedCopy(1, func(object []byte) []byte { return object[:1] })
		s.settings.archive.Interval = 15 * time.Second
		s.restartAllNodes()
		s.c.setIsolated(true) // Its replicas have no leader.
		s.advance(2 * time.Second)
		for _, m := range s.machines {
			s.expectProblem(m, "archive_lagging", "keep any earlier bucket")
		}
		repair()
		s.healNetwork()
		s.settings.archive.Interval = archiveInterval
		s.restartAllNodes()
		s.expectCompleteRestore()
		s.advance(time.Second)
		for _, m := range s.machines {
			problems := m.process.engine.GetReport().Problems
			s.assertTrue(len(problems) == 0, "problems of node %d = %v, expected none", m.id, problems)
		}
	})
}
