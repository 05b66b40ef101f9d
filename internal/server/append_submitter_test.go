package server

import (
	"bytes"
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

// A tenant's reservation covers the buffer only while that is proportional to its append.
func TestReusedCopyIsUnderTwiceItsRequest(t *testing.T) {
	var reused streamAppend
	defer reused.freeCopy()
	for index, sizeBytes := range []int{1100, 2048, 1025, 1024, 10, 5000, 1500} {
		data := bytes.Repeat([]byte{byte(index)}, sizeBytes)
		if actual := reused.copyRequest(data); !bytes.Equal(actual, data) || cap(actual) >= 2*sizeBytes || &actual[0] == &data[0] {
			t.Errorf("the copy of %d bytes has %d and a capacity of %d, expected equal bytes in a buffer of its own", sizeBytes, len(actual), cap(actual))
		}
	}
}
