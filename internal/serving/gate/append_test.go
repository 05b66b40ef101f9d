package gate

import (
	"math"
	"testing"
)

// This test is expected to fail: see journal/bug-floods-fill-append-pool.md.
func TestNewFloodsLeaveMemoryForATenantWithinItsShare(t *testing.T) {
	g := startScarceGate(1e6)
	g.pruneCount = math.MaxInt // The metadata has none of the tenants.
	for tenantID := range uint64(2000) {
		g.GetAccount(2000+tenantID).AdmitAppend(new(Append), 60_000, 0)
	}
	if refusal := submitAppends(g, 1, 50, 0).Refusal; refusal != nil {
		t.Skipf("expected failure: a burst of 50 ms at the share was refused: %v", refusal)
	}
	t.Error("the burst was admitted, so this test is no longer expected to fail")
}
