package sim

import (
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
)

func TestRecoveryOfTheMetadataListsNoTenantThatWasNeverWritten(t *testing.T) {
	t.Parallel()
	t.Run("settings", func(t *testing.T) {
		runLostMetadataChange(t, 0, func(s *script) {
			s.updateTenantAt(s.a, &fairlogv1.UpdateTenantRequest{RetentionBytes: new(uint64(1 << 30))}).expectSuccess()
		})
	})
	t.Run("deletion of another tenant", func(t *testing.T) {
		runLostMetadataChange(t, 0, func(s *script) { s.deleteTenantAt(s.a, s.model.tenants[1]).expectSuccess() })
	})
}

// A reader can have an offset of a lost tenant of the same name.
func TestRecoveryOfTheMetadataListsAnUnwrittenTenantWhoseDeletionIsLost(t *testing.T) {
	runLostMetadataChange(t, 1, func(s *script) { s.deleteTenantAt(s.a, s.tenant).expectSuccess() })
}

// runLostMetadataChange loses the metadata version of changeMetadata, which the group of two unwritten tenants has
// required. That group keeps its quorum.
func runLostMetadataChange(t *testing.T, expectedEpochCount int, changeMetadata func(s *script)) {
	sizes := makeScriptSettings()
	sizes.nodeCount, sizes.groupCount = 6, 2
	runBareScript(t, sizes, func(s *script) {
		s.tenant = s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: targetGroupID})
		s.addTenant(&fairlogv1.CreateTenantRequest{GroupId: targetGroupID})
		s.waitFor("a leader of the tenants' group", func() bool { return s.findLeader(targetGroupID) != nil })
		s.waitForRest()
		members := s.listMemberMachines(metadata.GroupID)
		s.a, s.b, s.c = members[0], members[1], members[2]
		leader := s.findLeader(targetGroupID)
		followers := slices.DeleteFunc(s.listMemberMachines(targetGroupID), func(m *machine) bool { return m == leader })
		s.c.setIsolated(true)
		s.dropRequests(followers, peerpb.Request_GET_METADATA)
		s.advance(3 * time.Second)
		changeMetadata(s)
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
		s.assertTrue(len(epochs) == expectedEpochCount, "epochs = %v, expected %d", epochs, expectedEpochCount)
	})
}

// deleteTenantAt leaves t in the model.
func (s *script) deleteTenantAt(m *machine, t *tenant) *answer {
	result, p := &answer{script: s}, m.process
	p.Post(func() { p.engine.ProposeMetadata(makeDeletion(t), result.setResult) })
	return result
}
