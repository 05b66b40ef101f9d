package control

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/shard"
)

func newShardedNode(shardCount int) *Node {
	n := &Node{groupTable: groupTable{activeShardCount: shardCount}}
	for range shardCount {
		n.shards = append(n.shards, &shard.Shard{Indexes: &groupstate.Indexes{Retained: groupstate.RetainedLogs{}}})
	}
	return n
}

func TestNewGroupGoesToTheShardWithTheFewestGroups(t *testing.T) {
	n := newShardedNode(3)
	var actual []int
	for _, groupID := range []uint32{0, 1, 6, 8, 10, 15, 17} {
		actual = append(actual, n.chooseShard(groupID))
		n.shardIndexes[groupID].Store(int32(actual[len(actual)-1]))
		n.groups = append(n.groups, &group{Group: &shard.Group{ID: groupID}})
	}
	if expected := []int{0, 1, 2, 0, 1, 2, 0}; !slices.Equal(actual, expected) {
		t.Errorf("shards = %v, expected %v", actual, expected)
	}
}

func TestEveryThirdGroupReachesEveryShard(t *testing.T) {
	for shardCount := 1; shardCount <= 12; shardCount++ {
		n, counts := newShardedNode(shardCount), make([]int, shardCount)
		for step := range uint32(6 * shardCount) {
			counts[n.getPreferredShard(1+3*step)]++
		}
		if shardCount >= 5 {
			if counts[0] != 0 {
				t.Errorf("groups by shard = %v, expected none in the first", counts)
			}
			counts = counts[1:]
		}
		if slices.Max(counts) > 2*slices.Min(counts) {
			t.Errorf("groups by shard = %v, expected about 6 in each", counts)
		}
	}
}

func TestReturningGroupGoesToTheShardThatRetainsItsLogs(t *testing.T) {
	n := newShardedNode(3)
	indexes := n.shards[2].Indexes
	indexes.Retained[7] = &groupstate.DetachedLog{}
	if n.recordRetainingShard(1, 2); n.chooseShard(1) != 2 {
		t.Errorf("shard = %d, expected 2", n.chooseShard(1))
	}
	clear(indexes.Retained)
	if n.tickRetainedLogs(indexes); n.chooseShard(1) != 1 {
		t.Errorf("shard without retained logs = %d, expected 1", n.chooseShard(1))
	}
}
