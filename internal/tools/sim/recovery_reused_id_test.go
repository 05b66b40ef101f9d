package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// c replicates the log of the later tenant, but receives nothing of the metadata.
func TestLogOfAnotherTenantDoesNotConfirmAnUncommittedCreation(t *testing.T) {
	runScript(t, func(s *script) {
		s.leaveEntriesOnFollower(func() { s.proposeAt(s.a, makeCreation("uncommitted")) })
		s.dropGroupMessages(s.c, metadata.GroupID)
		s.dropPeerRequests(s.c)
		s.c.setIsolated(false)
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{})
		s.appendRecords(3)
		s.advance(time.Second)
		s.assertTrue(s.c.process.engine.GetReport().MaxLogId > s.tenant.id, "node C lacks the log of the later tenant")
		s.a.stopForGood()
		s.b.stopForGood()
		s.healNetwork()
		s.loseAllButC()
		actual := s.metadata.GetTenantByName("uncommitted").GetId()
		s.assertTrue(actual > s.tenant.id, "ID of the uncommitted tenant = %d, expected more than %d", actual, s.tenant.id)
		s.expectRecoveredTenant()
	})
}
