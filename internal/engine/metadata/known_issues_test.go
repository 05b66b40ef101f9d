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
