package metadata

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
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

func TestEarlierTokenFromAClockThatIsAheadStaysSuspended(t *testing.T) {
	recoveryTime, s := time.Unix(1_800_000_000, 0), NewState()
	s.Restore(&metadatapb.Cluster{TokenSuspension: &metadatapb.TokenSuspension{IssuedBefore: recoveryTime.Unix()}})
	issueTime := recoveryTime.Add(time.Hour)
	isSuspended := s.IsTokenSuspended("earlier", issueTime, func() time.Time { return issueTime })
	knownissue.ExpectFailure(t, "recovery-revives-revoked-token", !isSuspended, "the token is accepted at its issue time, expected its suspension")
}
