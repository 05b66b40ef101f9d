package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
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
		engine := s.c.process.engine
		actual := engine.SalvageMetadata(engine.GetReport().MaxLogId).GetTenantByName("uncommitted").GetId()
		knownissue.ExpectFailure(t, "recovery-applies-followers-uncommitted-deletion", actual == s.tenant.id,
			"ID of the uncommitted tenant = %d, expected another than that of %q", actual, s.tenant.request.Name)
	})
}
