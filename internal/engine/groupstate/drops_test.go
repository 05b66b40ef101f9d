package groupstate

import "testing"

func expectDrop(t *testing.T, state *State, tenantID, version uint64, expected bool) {
	t.Helper()
	decoded, err := Decode(state.Encode())
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range []*State{state, decoded} {
		if actual := s.MayHaveDroppedLog(tenantID, version); actual != expected {
			t.Fatalf("MayHaveDroppedLog(%d, %d) = %t, expected %t", tenantID, version, actual, expected)
		}
	}
}

func TestForgottenDropCountsForEveryTenant(t *testing.T) {
	const otherTenantID = 1 << 20
	state := New()
	for id := uint64(1); id <= maxDropCount+2; id++ {
		applyBatch(state, 2, 100, Batch(nil).RecordDeletion(id).RequireMetadata(10*id))
	}
	expectDrop(t, state, 3, 29, true)
	expectDrop(t, state, 3, 30, false)
	expectDrop(t, state, otherTenantID, 19, true)
	expectDrop(t, state, otherTenantID, 20, false)
}

func TestEntryOfFormatVersion2MayHaveConfirmedAnyDeletion(t *testing.T) {
	const otherTenantID = 1 << 20
	state := New()
	applyBatch(state, 2, 100, Batch(nil).RequireMetadata(10))
	expectDrop(t, state, otherTenantID, 9, true)
	applyBatch(state, 2, 100, Batch(nil).RecordDeletion(0).RequireMetadata(20))
	applyBatch(state, 2, 100, Batch(nil).RequireMetadata(30))
	expectDrop(t, state, otherTenantID, 9, true)
	expectDrop(t, state, otherTenantID, 10, false)
}

func TestStateOfAnEarlierReleaseMayHaveDroppedAnyLog(t *testing.T) {
	const metadataVersion = 9
	state, err := Decode([]byte{0, metadataVersion, 0, 0, 0})
	if err != nil {
		t.Fatal(err)
	}
	applyBatch(state, 2, 100, Batch(nil).RecordDeletion(0).RequireMetadata(metadataVersion+1))
	expectDrop(t, state, 1, metadataVersion-1, true)
	expectDrop(t, state, 1, metadataVersion, false)
}
