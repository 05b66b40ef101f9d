package tenantlimit

import (
	"math"
	"testing"
	"time"
)

func TestNewFloodsLeaveMemoryForATenantWithinItsShare(t *testing.T) {
	l := startScarceGate(1e6)
	l.pruneCount = math.MaxInt // The metadata has none of the tenants.
	for tenantID := range uint64(2000) {
		l.GetAccount(2000+tenantID).AdmitAppend(new(Append), 60_000, 0)
	}
	if refusal := submitAppends(l, 1, 50, 0).Refusal; refusal != nil {
		t.Errorf("refusal of a burst of 50 ms at the share = %v, expected none", refusal)
	}
}

func TestNewLeaderAdmitsABurstOfTheAnnouncedShare(t *testing.T) {
	l := startScarceGate(0)
	l.options.Shards[0].(*recordingEngine).announcedRates = map[uint64]uint64{1: 1e6}
	if refusal := submitAppends(l, 1, 150, 0).Refusal; refusal != nil {
		t.Errorf("refusal of a burst of 150 ms at the announced share = %v, expected none", refusal)
	}
	if submitAppends(l, 1, 150, 0).Refusal == nil {
		t.Error("a burst of 300 ms at the announced share was admitted, expected a refusal")
	}
}

// The payer's append exceeds 250 ms of its guaranteed rate.
func TestNewFloodsLeaveMemoryForASmallerFirstAppend(t *testing.T) {
	for _, floodBytes := range []int{60_000, 8000, 2000} {
		if refusal := submitAppends(startFloodedGate(floodBytes), 1, 1, 0).Refusal; refusal != nil {
			t.Errorf("refusal of a first append of 1000 bytes beside floods of %d bytes = %v, expected none", floodBytes, refusal)
		}
	}
}

// startFloodedGate admits one append of floodBytes for each new tenant, until one is refused.
func startFloodedGate(floodBytes int) *Limiter {
	l := startScarceGate(0)
	l.pruneCount = math.MaxInt // The metadata has none of the tenants.
	floodID := uint64(2000)
	for request := new(Append); request.Refusal == nil; floodID++ {
		l.GetAccount(floodID).AdmitAppend(request, floodBytes, 0)
	}
	return l
}

func TestFloodsOfLargeAppendsLeaveMemoryForOverlappingSmallOnes(t *testing.T) {
	if refusal := submitAppends(startFloodedGate(30_000), 1, 5, 0).Refusal; refusal != nil {
		t.Errorf("refusal of the fifth append of 1000 bytes = %v, expected none", refusal)
	}
}

func TestFloodsOfLargeAppendsLeaveMemoryForABurstOfSmallOnes(t *testing.T) {
	l := startFloodedGate(30_000)
	if refusal := submitAppends(l, 1, 20, 0).Refusal; refusal != nil {
		t.Errorf("refusal of the 20th append of 1000 bytes = %v, expected none", refusal)
	}
	if submitAppends(l, 1, 2, 0).Refusal == nil {
		t.Error("a burst above the share and above one append of a flood was admitted, expected a refusal")
	}
}

func TestOneShortBurstDoesNotExcludeATenantFromTheLastEighth(t *testing.T) {
	for appendCount, expected := range map[int]bool{5: false, 50: true} {
		l := startFloodedGate(30_000)
		for range appendCount {
			request := submitAppends(l, 1, 1, 0)
			request.ShareRate, request.IsOverShare = 20_000, false
			request.Finish(nil, 0)
		}
		last := submitAppends(l, 1, 1, 0)
		last.ShareRate, last.IsOverShare = 20_000, true
		last.Finish(nil, 0)
		if actual := submitAppends(l, 1, 1, 900*time.Millisecond).Refusal != nil; actual != expected {
			t.Errorf("refused 900 ms after %d appends = %t, expected %t", appendCount+1, actual, expected)
		}
	}
}

func TestWindowFitsTheQueueOfALimitedTenant(t *testing.T) {
	for limitRate, expected := range map[uint64]uint32{0: 0, 100_000: 50_000, 10_000_000: 0} {
		l, _, _ := newTestGate()
		request := submitAppends(l, 1, 1, 0)
		request.account.limitRate.Store(limitRate)
		if actual := request.ComputeWindow(request.accountBytes, 0, time.Millisecond); actual != 0 {
			t.Errorf("window below a limit_rate of %d = %d, expected the initial one", limitRate, actual)
		}
		request.ComputeWindow(request.accountBytes, minBacklogTime, time.Millisecond)
		if actual := request.ComputeWindow(request.accountBytes, 0, time.Millisecond); actual != expected {
			t.Errorf("window at a limit_rate of %d = %d, expected %d", limitRate, actual, expected)
		}
	}
}

// At a round trip of 200 ms to its client, a tenant of 5 MB/s has 1 MB in transit and 25 KB at the node.
func TestWindowCoversABurstOfTheShareUnlessTheTenantExceedsIt(t *testing.T) {
	for _, c := range []struct {
		shareRate   uint64
		isOverShare bool
		queueTime   time.Duration
		expected    uint32
	}{
		{10e6, false, 0, 2_500_000}, {10e6, false, minBacklogTime, 2_500_000}, {10e6, true, 0, 0}, {1e6, false, 0, 0},
	} {
		l, _, _ := newTestGate()
		request := submitAppends(l, 1, 1, 0)
		request.ShareRate, request.IsOverShare = c.shareRate, c.isOverShare
		if actual := request.ComputeWindow(request.accountBytes, c.queueTime, c.queueTime+time.Millisecond); actual != c.expected {
			t.Errorf("%+v: window = %d", c, actual)
		}
	}
}
