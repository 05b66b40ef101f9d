package sim

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// The survivor's copy has skipped the evicted appends, and the bucket lacks the newest of their segments.
func TestRecoveryFromAPartialCopyCountsNoArchivedRecordAsTrimmed(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{false, true} {
		t.Run(fmt.Sprintf("returns=%t", returns), func(t *testing.T) {
			runArchiveScript(t, func(s *script) {
				s.archiveSegments(3)
				s.advance(10 * archiveInterval) // The packs are deleted.
				evictedOffset := s.tenant.endOffset
				s.c.eraseDisk()
				s.bucket.isDown = true
				for range 4 {
					s.store(s.newWrite(s.tenant, 12, 60000))
				}
				s.interruptRefillAfterSkip()
				s.a.stopNode(false)
				s.b.stopNode(false)
				repair := s.damageObject(s.getSegmentName(0), true)
				s.bucket.isDown = false
				s.recoverFromC()
				s.expectStartOffset(0)
				gapEndOffset := s.expectOnlyLostOffsets(map[uint64]bool{evictedOffset - 1: true})
				s.assertTrue(gapEndOffset == evictedOffset, "the gap ends at offset %d, expected %d", gapEndOffset, evictedOffset)
				if returns {
					repair()
					s.advance(time.Minute)
					s.expectReadable(0, evictedOffset)
				}
				s.trimReportedGaps()
			})
		})
	}
}

// The survivor has freed the appends that a snapshot has evicted, and its own chain ends with a missing segment.
func TestRecoveryCountsNoFreedRecordAsTrimmedBesideAMissingHead(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.archiveUnevictedSegments(3)
		s.waitForRest()
		logID, other := s.metadata.GetTenant(s.tenant.id).LogId, s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.advance(3 * time.Second)
		s.c.setIsolated(true)
		s.store(s.newWrite(other, 1, 10))
		s.compactLogs(s.a, s.b) // They restart without a local age.
		s.waitFor("the eviction", func() bool { return s.a.process.getStartOffset(logID) > 0 })
		s.compactLogs(s.a, s.b)
		s.dropPeerRequests(s.c)
		s.c.setIsolated(false)
		s.waitFor("the offer", func() bool { return s.c.process.getStartOffset(logID) > 0 })
		s.a.stopNode(false)
		s.b.stopNode(false)
		s.healNetwork()
		repair := s.damageObject(s.getSegmentName(0), true)
		s.loseAllButC()
		s.expectStartOffset(0)
		repair()
	})
}
