package sim

import (
	"testing"
	"time"
)

// c has the trim, and misses only the expiry of its keys.
func TestRecoveryAdoptsAKeyHorizonWhoseAppendsHaveBeenRedacted(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		startOffset := s.archiveAppendsOfTwoAges()
		s.trimAt(s.getTenantLeader(), startOffset).expectSuccess()
		s.waitForRest()
		s.c.setIsolated(true)
		s.advance(2 * time.Second)
		s.skipIdleTime(26 * time.Hour)
		s.advance(500 * archiveInterval)
		s.assertTrue(s.findFirstArchivedOffset() > 0, "no append has been redacted")
		s.c.stopNode(false) // Its elapsed clock then omits the 26 hours.
		s.c.restartNode()
		s.recoverFromC()
		s.expectCompleteRestore()
	})
}
