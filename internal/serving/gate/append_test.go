package gate

import (
	"math"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestNewFloodsLeaveMemoryForATenantWithinItsShare(t *testing.T) {
	g := startScarceGate(1e6)
	g.pruneCount = math.MaxInt // The metadata has none of the tenants.
	for tenantID := range uint64(2000) {
		g.GetAccount(2000+tenantID).AdmitAppend(new(Append), 60_000, 0)
	}
	refusal := submitAppends(g, 1, 50, 0).Refusal
	knownissue.ExpectFailure(t, "floods-fill-append-pool", refusal != nil, "refusal of a burst of 50 ms at the share = %v, expected none", refusal)
}
