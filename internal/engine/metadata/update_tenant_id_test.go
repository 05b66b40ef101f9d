package metadata

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// An earlier release ignores the ID, so every replica must below format version 3.
func TestUpdateComparesTheTenantIDFromFormatVersion3(t *testing.T) {
	for formatVersion, expected := range map[uint32]fairlogv1.Reason{FormatVersion2: 0, FormatVersion3: fairlogv1.Reason_TENANT_NOT_FOUND} {
		s := newStateOfVersion(t, formatVersion)
		applyCommands(t, s, newCreate(&tenantRequest{Name: "updated"}))
		request := &fairlogv1.UpdateTenantRequest{Name: "updated", TenantId: s.GetTenantByName("updated").Id, Weight: new(uint32(2))}
		applyCommands(t, s, newUpdate(request))
		request.TenantId++
		if actual := applyAndCheck(t, s, newUpdate(request)); actual.GetReason() != expected {
			t.Errorf("failure at format version %d = %v, expected %v", formatVersion, actual, expected)
		}
	}
}
