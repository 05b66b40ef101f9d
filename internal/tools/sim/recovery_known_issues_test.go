package sim

import (
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/node/peerpb"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// The tenant's group keeps its quorum, and has required a metadata version that is lost.
func TestRecoveryOfTheMetadataListsNoTenantThatWasNeverWritten(t *testing.T) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	runBareScript(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: targetGroupID})
		s.waitForRest()
		members := s.listMemberMachines(metadata.GroupID)
		s.a, s.b, s.c = members[0], members[1], members[2]
		leader := s.findLeader(targetGroupID)
		followers := slices.DeleteFunc(s.listMemberMachines(targetGroupID), func(m *machine) bool { return m == leader })
		s.c.setIsolated(true)
		s.dropRequests(followers, peerpb.Request_GET_METADATA)
		s.advance(3 * time.Second)
		s.updateTenantAt(s.a, &fairlogv1.UpdateTenantRequest{RetentionBytes: new(uint64(1 << 30))}).expectSuccess()
		s.advance(time.Second)
		leader.eraseDisk()
		s.a.stopForGood()
		s.b.stopForGood()
		s.advance(time.Second)
		s.healNetwork()
		s.advance(3 * time.Second)
		s.metadata = s.c.process.metadata
		s.recoverLostGroups()
		s.appendRecords(1)
		epochs := s.metadata.GetTenant(s.tenant.id).Epochs
		knownissue.ExpectFailure(t, "recovery-serves-dropped-source", len(epochs) > 0, "epochs = %v, expected none", epochs)
	})
}
