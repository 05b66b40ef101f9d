package sim

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// Later segments can end below one that no entry names, and a restore then reads neither it nor a deleted pack.
func TestPacksOfAMovedTenantStayUntilASegmentIsCommitted(t *testing.T) {
	runArchiveScript(t, func(s *script) {
		s.waitForArchive()
		s.moveTenantTo(targetGroupID)
		s.bucket.isDown = true
		s.store(s.newWrite(s.tenant, 1, objectBytes))
		s.advance(time.Second)
		for _, m := range s.machines {
			s.dropSelectedMessages(m, targetGroupID, func(message *replica.Message) bool { return len(message.Entries) > 0 })
		}
		s.bucket.isDown = false
		s.waitFor("the segment", func() bool { return len(s.listSegments(s.tenant)) > 0 })
		s.advance(20 * archiveInterval)
		s.assertTrue(s.getAppliedLog().GetArchive().Head.Sequence == 0, "an entry names the segment")
		s.assertTrue(len(s.listObjects("packs/1/")) > 0, "the source group has deleted its packs")
		s.healNetwork()
		s.waitFor("the deletion of the packs", func() bool { return len(s.listObjects("packs/1/")) == 0 })
	})
}
