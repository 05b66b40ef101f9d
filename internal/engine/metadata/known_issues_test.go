package metadata

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestClustersOfFormatVersion2AllocateDifferentTenantIDs(t *testing.T) {
	var tenantIDs []uint64
	for _, entropy := range []uint64{1 << 20, 1 << 30} {
		s := newTestState(t, 3, 2)
		s.formatVersion.Store(FormatVersion2)
		tenantIDs = append(tenantIDs, createWithEntropy(t, s, "payments", entropy))
	}
	knownissue.ExpectFailure(t, "position-other-cluster", tenantIDs[0] == tenantIDs[1], "tenant IDs of two clusters = %v, expected different ones", tenantIDs)
}

func TestIntactLogOfALostFirstTenantIsServed(t *testing.T) {
	lost, survivor := newTestState(t, 3, 2), newTestState(t, 3, 2)
	tenantID := createWithEntropy(t, lost, "payments", 1<<30+1<<22)
	recoverTestGroup(t, survivor, GroupID)
	knownissue.ExpectFailure(t, "lost-creation-erases-intact-log", !survivor.IsLogOfLostTenant(tenantID, tenantID+1),
		"IsLogOfLostTenant(%d) = false, expected true", tenantID)
}
