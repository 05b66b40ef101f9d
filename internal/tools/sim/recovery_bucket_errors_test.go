package sim

import (
	"testing"
	"time"
)

// An attempt that has to read every manifest without one failure would not succeed in this time.
func TestRecoveryEndsWhileSomeRequestsToTheBucketFail(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.isolateWithUncommittedAppends(s.c, 0)
		for range 40 {
			s.store(s.newWrite(s.tenant, 1, 1))
			s.advance(3 * archiveInterval)
		}
		packCount := len(s.listObjects("packs/1/"))
		s.assertTrue(packCount >= 30, "packCount = %d, expected at least 30", packCount)
		expected := s.tenant.endOffset
		for _, m := range []*machine{s.a, s.b} {
			m.stopForGood()
		}
		s.c.setIsolated(false)
		s.advance(2 * time.Second)
		s.metadata = s.c.process.metadata
		s.recoverLostGroups()
		s.bucket.lossChance = 0.25
		s.waitFor("the end of the recovery", func() bool { return s.metadata.GetGroup(scriptGroupID).Recovery == nil })
		s.bucket.lossChance = 0
		s.expectEpochStart(expected)
	})
}
