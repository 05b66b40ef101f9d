package tenantlimit

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
)

func TestAppendsReachTheShardOfTheirTenantsCurrentGroupInOrder(t *testing.T) {
	loops, state := []*eventloop.Manual{eventloop.NewManual(), eventloop.NewManual()}, metadata.NewState()
	shards := []*recordingEngine{{loop: loops[0]}, {loop: loops[1]}}
	l := New(Options{
		Shards: []nodeapi.Shard{shards[0], shards[1]}, GetShardIndex: func(groupID uint32) int { return int(groupID % 2) },
		Metadata: state, CoreCount: 4, ConnectionCount: 1, CallCount: 1, RequestBytes: 1 << 30,
	})
	groups := []*metadatapb.Group{{Id: 0}, {Id: 1}, {Id: 2}}
	// Tenant 3 does not exist.
	tenantIDs := []uint64{1, 2, 3, 1, 2, 1}
	for index, step := range []struct {
		groupIDs           [2]uint32   // Of tenants 1 and 2.
		expectedRequestIDs [2][]uint64 // By shard index.
	}{
		{[2]uint32{1, 2}, [2][]uint64{{1, 2, 4}, {0, 3, 5}}},
		{[2]uint32{2, 1}, [2][]uint64{{0, 2, 3, 5}, {1, 4}}},
	} {
		state.Restore(&metadatapb.Cluster{Version: uint64(index + 1), Groups: groups, Tenants: []*metadatapb.Tenant{
			{Id: 1, Name: "a", LogId: 1, GroupId: step.groupIDs[0], Weight: 1}, {Id: 2, Name: "b", LogId: 2, GroupId: step.groupIDs[1], Weight: 1},
		}})
		var requests []*Append
		for requestID, tenantID := range tenantIDs {
			request := &Append{Append: nodeapi.Append{TenantID: tenantID, RequestID: uint64(requestID)}}
			if failure := l.GetAccount(tenantID).AdmitAppend(request, 1000, ReadClock()); failure != nil {
				t.Fatal(failure)
			}
			requests = append(requests, request)
		}
		l.SubmitAppends(requests...)
		for shardIndex, shard := range shards {
			shard.rounds = nil
			loops[shardIndex].RunUntilIdle()
			var actual []uint64
			for _, request := range slices.Concat(shard.rounds...) {
				actual = append(actual, request.RequestID)
			}
			if expected := step.expectedRequestIDs[shardIndex]; !slices.Equal(actual, expected) {
				t.Errorf("step %d: requests of shard %d = %v, expected %v", index, shardIndex, actual, expected)
			}
		}
	}
}

// The tenant returns to its first shard, whose earlier Pipeline knows nothing of the append that went to the second.
func TestEachChangeOfTheShardStartsAPipeline(t *testing.T) {
	state, stream := metadata.NewState(), &StreamPipeline{HasOneClient: true}
	l := New(Options{
		Shards:        []nodeapi.Shard{&recordingEngine{loop: eventloop.NewManual()}, &recordingEngine{loop: eventloop.NewManual()}},
		GetShardIndex: func(groupID uint32) int { return int(groupID % 2) },
		Metadata:      state, CoreCount: 4, ConnectionCount: 1, CallCount: 1, RequestBytes: 1 << 30,
	})
	var pipelines []*nodeapi.Pipeline
	var firstUses []int
	for index, groupID := range []uint32{1, 1, 2, 1} {
		state.Restore(&metadatapb.Cluster{
			Version: uint64(index + 1), Groups: []*metadatapb.Group{{Id: 0}, {Id: 1}, {Id: 2}},
			Tenants: []*metadatapb.Tenant{{Id: 1, Name: "a", LogId: 1, GroupId: groupID, Weight: 1}},
		})
		request := &Append{Append: nodeapi.Append{TenantID: 1}}
		if failure := l.GetAccount(1).AdmitAppend(request, 1000, ReadClock()); failure != nil {
			t.Fatal(failure)
		}
		if request.SelectPipeline(stream); !request.Pipeline.HasOneClient {
			t.Errorf("append %d: HasOneClient = false, expected true", index)
		}
		pipelines = append(pipelines, request.Pipeline)
		firstUses = append(firstUses, slices.Index(pipelines, request.Pipeline))
	}
	if expected := []int{0, 0, 2, 3}; !slices.Equal(firstUses, expected) {
		t.Errorf("indexes of the first appends with the same Pipeline = %v, expected %v", firstUses, expected)
	}
}
