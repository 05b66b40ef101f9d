package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func (s *script) applyCommand(command *metadatapb.Command, isApplied func() bool) {
	s.proposeUntil(command, isApplied, nil)
	s.waitFor("the metadata command", isApplied)
}

// restoreTenantWithRetention restores a tenant without records, and gives it retentionBytes.
func (s *script) restoreTenantWithRetention(retentionBytes uint64) *tenant {
	const tenantID = 1 << 40
	name := s.restoreUnwrittenTenants(tenantID, 1)[0]
	update := &fairlogv1.UpdateTenantRequest{Name: name, RetentionBytes: &retentionBytes}
	s.applyCommand(&metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: update}},
		func() bool { return s.metadata.GetTenant(tenantID).RetentionBytes == retentionBytes })
	restored := s.model.tenantsByID[tenantID]
	restored.request.RetentionBytes = retentionBytes
	return restored
}

func TestSuspendedRetentionStopsOnlyItsTenantBeforeADiskIsLow(t *testing.T) {
	t.Parallel()
	for _, smallDiskCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("smallDiskCount=%d", smallDiskCount), func(t *testing.T) {
			runScript(t, func(s *script) {
				const freeBytes, recordBytes = 12 << 20, 50000
				bulk, restored := s.tenant, s.restoreTenantWithRetention(recordBytes)
				s.tenant = restored
				for _, m := range []*machine{s.c, s.b, s.a}[:smallDiskCount] {
					m.disk.setFreeBytes(freeBytes)
				}
				var failure *fairlogv1.Failure
				for index := 0; failure == nil && index < 2*freeBytes/recordBytes; index++ {
					result := s.submitTo(s.waitForLeader(), s.newWrite(restored, 1, recordBytes))
					s.advance(50 * time.Millisecond)
					result.expectReason(fairlogv1.Reason_REASON_UNSPECIFIED, fairlogv1.Reason_DISK_FULL)
					failure = result.failure
				}
				s.assertTrue(strings.Contains(failure.GetMessage(), "token accept-earlier"), "failure = %v, expected one that names token accept-earlier", failure)
				s.advance(3 * time.Second)
				s.readFrom(s.waitForLeader(), nodeapi.ReadRequest{Offset: 0, MaxBytes: 1}).expectSuccess()

				s.b.stopNode(false) // Each commit now needs the disk of c.
				s.submitTo(s.waitForLeader(s.b), s.newWrite(bulk, 4, recordBytes)).expectSuccess()
				s.b.restartNode()

				acceptance := &fairlogv1.UpdateClusterRequest{AcceptEarlierTokens: true}
				s.applyCommand(&metadatapb.Command{Operation: &metadatapb.Command_UpdateCluster{UpdateCluster: acceptance}},
					func() bool { return !s.metadata.HasTokenSuspension() })
				s.advance(3 * time.Second)
				s.submitTo(s.waitForLeader(), s.newWrite(restored, 1, recordBytes)).expectSuccess()
				s.tenant = bulk
			})
		})
	}
}
