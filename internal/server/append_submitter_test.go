package server

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestStreamForgetsOnlyIdleTenants(t *testing.T) {
	s := appendSubmitter{tenants: map[string]*streamTenant{"idle": {isUsed: true}, "active": {}, "unanswered": {}}}
	s.tenants["unanswered"].unansweredBytes.Store(1)
	for period, expected := range [][]string{{"active", "idle", "unanswered"}, {"active", "unanswered"}} {
		_, _ = s.findTenant(&encodedAppend{appendSummary: appendSummary{tenantName: []byte("active")}}, 0)
		for range 2 {
			s.evictIdleTenants(time.Duration(period) * tenantEvictionPeriod)
		}
		if actual := slices.Sorted(maps.Keys(s.tenants)); !slices.Equal(actual, expected) {
			t.Fatalf("tenants after period %d = %v, expected %v", period, actual, expected)
		}
	}
}
