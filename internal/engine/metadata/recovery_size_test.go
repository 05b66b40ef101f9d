package metadata

import (
	"fmt"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestRecoveryOfAllGroupsAddsBoundedMetadataPerTenant(t *testing.T) {
	const groupCount, maxAddedBytes = 256, 32
	s := newTestState(t, 3, groupCount)
	s.formatVersion.Store(FormatVersion3)
	request := &metadatapb.RecoverGroups{NodeId: 1}
	for _, group := range s.GetGroups() {
		applyCommands(t, s, newCreate(&tenantRequest{Name: fmt.Sprintf("tenant-%d", group.Id)}))
		request.Groups = append(request.Groups, &metadatapb.RecoverGroups_LostGroup{Id: group.Id, MemberReplicas: group.MemberReplicas})
	}
	previousTenants := s.Snapshot().Tenants
	applyAndReload(t, s, &metadatapb.Command{Operation: &metadatapb.Command_RecoverGroups{RecoverGroups: request}})
	for _, previous := range previousTenants {
		if addedBytes := s.GetTenant(previous.Id).SizeVT() - previous.SizeVT(); addedBytes > maxAddedBytes {
			t.Fatalf("the recovery added %d bytes to tenant %q, expected at most %d", addedBytes, previous.Name, maxAddedBytes)
		}
	}
}
