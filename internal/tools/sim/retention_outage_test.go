package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestAgesIncludeAnOutageThatOneReplicaOutlasts(t *testing.T) {
	runScript(t, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{RetentionAge: durationpb.New(110 * time.Second)})
		s.appendRecords(1)
		s.advance(2 * time.Second)
		s.b.stopNode(false)
		s.c.stopNode(false)
		s.advance(90 * time.Second)
		s.a.setIsolated(true) // A restarted replica wins the election.
		s.b.restartNode()
		s.c.restartNode()
		s.advance(3 * time.Second)
		s.a.setIsolated(false)
		s.expectStartOffset(0)
		s.advance(25 * time.Second)
		record := s.metadata.GetTenant(s.tenant.id)
		startOffset := s.getTenantLeader().findLog(record.GroupId, record.LogId).Start.Offset
		knownissue.ExpectFailure(t, "uncommitted-clock-delays-retention", startOffset == 0, "start offset = %d, expected 1", startOffset)
	})
}
