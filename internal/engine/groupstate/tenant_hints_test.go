package groupstate

import "testing"

func TestTenantHintsPredictIDsOfAnySize(t *testing.T) {
	const tenantID = 0x1234_5678_9abc
	hints := &tenantHints{}
	// These first logs share one slot.
	for _, firstLogID := range []uint64{tenantID + 1, tenantID + 1 + uint64(len(hints.slots))} {
		if actual, expected := hints.predictTenantID(firstLogID), firstLogID-1; actual != expected {
			t.Errorf("tenant ID of the first log %#x = %#x, expected %#x", firstLogID, actual, expected)
		}
	}
	for _, laterLogID := range []uint64{7, tenantID + 1000, tenantID << 8} {
		hints.recordTenantID(laterLogID, tenantID)
		if actual := hints.predictTenantID(laterLogID); actual != tenantID {
			t.Errorf("tenant ID of log %#x = %#x, expected %#x", laterLogID, actual, tenantID)
		}
	}
}
