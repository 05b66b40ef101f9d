package sim

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestLeaderWithStaleMetadataDoesNotServeADeletedTenant(t *testing.T) {
	runScript(t, func(s *script) {
		leader := s.withholdMetadataFromLeader()
		s.recreateTenant(s.tenant)
		s.waitFor("the deletion's commit", func() bool { return s.metadata.GetTenant(s.tenant.id) == nil })
		s.advance(8 * time.Second)
		// The read check fails this answer if the deletion was acknowledged, or the name is in use again.
		s.readFrom(leader, nodeapi.ReadRequest{}).expectSuccess()
		s.healNetwork()
		s.waitFor("the new tenant", func() bool { return len(s.model.tenants) == 2 })
		s.readFrom(leader, nodeapi.ReadRequest{}).expectReason(fairlogv1.Reason_TENANT_NOT_FOUND)
	})
}

func TestReplacedLeaderServesNoTailOfADeletedTenant(t *testing.T) {
	runScript(t, func(s *script) {
		s.a.setIsolated(true)
		s.a.process.isPaused = true
		s.waitForLeader(s.a)
		s.deleteTenant(s.tenant, nil)
		s.waitFor("the confirmed deletion", func() bool {
			return s.metadata.GetTenant(s.tenant.id) == nil && len(s.metadata.ListUnconfirmedDeletions(scriptGroupID)) == 0
		})
		s.a.process.resumeLoop()
		tail := s.readFrom(s.a, nodeapi.ReadRequest{MaxBytes: 1, Tailing: true})
		tail.expectReason(fairlogv1.Reason_NOT_LEADER, fairlogv1.Reason_LEADERSHIP_LOST)
	})
}

// The leader of group 2 has no replica of the metadata group, and last heard of the stopped leader.
func TestDeletionIsConfirmedJustAfterTheMetadataLeaderHasStopped(t *testing.T) {
	runTwoCellScript(t, func(s *script) {
		deleted := s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: 2})
		s.advance(2 * time.Second)
		synced, p := &answer{script: s}, s.findLeader(2).process
		p.Post(func() { p.engine.SyncMetadata(synced.setResult) })
		synced.expectSuccess()
		stopped := s.findLeader(metadata.GroupID)
		s.deleteTenant(deleted, nil)
		for p.metadata.GetTenant(deleted.id) != nil {
			s.advance(10 * time.Microsecond)
		}
		stopped.stopNode(false)
		s.advance(3 * time.Second)
		s.assertTrue(len(s.metadata.ListUnconfirmedDeletions(2)) == 0, "the deletion is not confirmed after 3s")
	})
}
