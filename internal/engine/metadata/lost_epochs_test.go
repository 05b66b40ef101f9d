package metadata

import (
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestRepeatedRestoreOfAnInferredEndAdvisesNoDeletion(t *testing.T) {
	for _, test := range []struct {
		log       *metadatapb.LogState
		isRefused bool
	}{
		{&metadatapb.LogState{EndOffset: 10, LastTime: 7}, false},
		{&metadatapb.LogState{EndOffset: 12, LastTime: 9}, true},
		{&metadatapb.LogState{EndOffset: 10, LastTime: 9}, true}, // The archive can have grown by as many records.
	} {
		s := newTestState(t, 3, 2)
		applyAndReload(t, s, newStartRestore(newArchivedTenant(), 1))
		tenant := s.GetTenantByName("payments")
		s.replaceTenant(tenant, AddLostEpochs(tenant, InferRestoreEnd(tenant, s.GetNextID(), test.log)))
		if actual := GetEpochEndOffset(s.GetTenant(tenant.Id), FirstLogEpoch); actual != 0 {
			t.Errorf("log=%v: the archived epoch ends at offset %d, expected 0", test.log, actual)
		}
		failure := s.Apply(s.GetVersion()+1, newStartRestore(newArchivedTenant(), 1))
		if (failure != nil) != test.isRefused || strings.Contains(failure.GetMessage(), "delete") {
			t.Errorf("log=%v: failure = %v, expected isRefused=%t without the advice to delete", test.log, failure, test.isRefused)
		}
	}
}
