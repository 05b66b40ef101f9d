package metasync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

// mockCaller answers from the Cache of another node, which leads the metadata group.
type mockCaller struct {
	source    *Cache
	responses []*peerpb.Response // Of GET_METADATA.
	isSilent  bool
	// lostNodeID is a node whose requests time out.
	lostNodeID uint32
	leaderTerm uint64
}

func (m *mockCaller) Call(nodeID uint32, request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response)) {
	if nodeID == m.lostNodeID {
		m.source.loop.After(timeout, func() { done(&peerpb.Response{Failure: fairlogv1.NewUnknown(fairlogv1.Reason_TIMEOUT, "no response")}) })
		return
	}
	if m.isSilent {
		return
	}
	m.source.ServeFetch(request, func(response *peerpb.Response, _ *fairlogv1.Failure) {
		m.responses = append(m.responses, response)
		m.source.loop.Post(func() { done(response) })
	})
}

func (m *mockCaller) CallLeader(_ *peerpb.Request, _ time.Duration, done func(uint32, *peerpb.Response)) {
	done(m.source.nodeID, &peerpb.Response{Version: m.source.state.GetVersion(), VersionTerm: m.source.state.GetTerm(), LeaderTerm: m.leaderTerm})
}

func newCaches(t *testing.T) (*eventloop.Manual, *Cache, *mockCaller) {
	loop, caller := eventloop.NewManual(), &mockCaller{}
	cache := NewCache(2, loop, metadata.NewState(), caller)
	caller.source = NewCache(1, loop, metadata.NewState(), nil)
	caller.source.state.Restore(leadertest.NewCluster(t))
	return loop, cache, caller
}

func createTenant(cache *Cache, name string) {
	cache.ApplyCommand(cache.state.GetVersion()+1, 2, codec.MustMarshal(leadertest.MakeTenantCreation(name, 1)))
}

func TestCacheFetchesWholeMetadataAndThenOnlyChanges(t *testing.T) {
	loop, cache, caller := newCaches(t)
	cache.FetchIfNewer(1, caller.source.state.GetVersion())
	createTenant(caller.source, "a") // While the first fetch is in flight.
	cache.FetchIfNewer(1, caller.source.state.GetVersion())
	loop.RunUntilIdle()
	if cache.state.GetTenantByName("a") == nil {
		t.Fatal(`tenant "a" is missing`)
	}
	if responses := caller.responses; len(responses) != 2 || len(responses[1].Changes) != 1 || responses[1].Data != nil {
		t.Fatalf("responses = %v, expected the whole metadata and then one change", responses)
	}
}

// The timeout is a multiple of the statuses' period, so the first status after each failure is that of the same node.
func TestFailedFetchIsRepeatedAtAnotherNode(t *testing.T) {
	const statusPeriod = 100 * time.Millisecond
	for _, nodeIDs := range [][]uint32{{3, 1}, {3, 1, 3}} {
		loop, cache, caller := newCaches(t)
		caller.lostNodeID = 3
		expected := caller.source.state.GetVersion()
		for loop.Now() <= metadataFetchTimeout {
			for _, nodeID := range nodeIDs {
				cache.FetchIfNewer(nodeID, expected)
			}
			loop.Advance(statusPeriod)
		}
		if actual := cache.state.GetVersion(); actual != expected {
			t.Errorf("version after one timeout with statuses of nodes %v = %d, expected %d", nodeIDs, actual, expected)
		}
	}
}

func TestSyncFailsUnlessTheLeadersVersionArrives(t *testing.T) {
	for isSilent, expected := range map[bool]fairlogv1.Reason{false: 0, true: fairlogv1.Reason_TIMEOUT} {
		loop, cache, caller := newCaches(t)
		caller.isSilent = isSilent
		var reasons []fairlogv1.Reason
		cache.SyncMetadata(func(failure *fairlogv1.Failure) { reasons = append(reasons, failure.GetReason()) })
		loop.Advance(metadataSyncTimeout)
		cache.Tick(loop.Now())
		if !slices.Equal(reasons, []fairlogv1.Reason{expected}) {
			t.Errorf("isSilent=%t: reasons = %v, expected %v", isSilent, reasons, expected)
		}
	}
}

// The node has applied two commands of term 2. The leader has term 9.
func TestSyncRefusesMetadataOfALostHistory(t *testing.T) {
	for name, test := range map[string]struct {
		leaderCommandTerms []uint64
		leaderTerm         uint64
		hasDiverged        bool
	}{
		"higher version":           {nil, 9, true},
		"equal version":            {[]uint64{2, 9}, 9, true},
		"same history":             {[]uint64{2, 2}, 9, false},
		"applied after the answer": {[]uint64{2}, 2, false},
	} {
		_, cache, caller := newCaches(t)
		cache.state.Restore(caller.source.state.Snapshot())
		createTenant(cache, "a")
		createTenant(cache, "b")
		caller.leaderTerm = test.leaderTerm
		for index, term := range test.leaderCommandTerms {
			createTenant(caller.source, fmt.Sprint("leader-", index))
			caller.source.state.SetTerm(term)
		}
		var refusals []bool
		cache.SyncMetadata(func(failure *fairlogv1.Failure) {
			refusals = append(refusals, failure.GetReason() == fairlogv1.Reason_UNAVAILABLE)
		})
		if !slices.Equal(refusals, []bool{test.hasDiverged}) || cache.HasDiverged() != test.hasDiverged {
			t.Errorf("%s: refusals = %v, HasDiverged = %t, expected %t", name, refusals, cache.HasDiverged(), test.hasDiverged)
		}
	}
}
