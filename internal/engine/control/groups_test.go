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
	for _, groupID := range []uint32{0, 1, 4, 7, 8, 11, 14} {
		actual = append(actual, n.chooseShard(groupID))
		n.shardIndexes[groupID].Store(int32(actual[len(actual)-1]))
		n.groups = append(n.groups, &group{Group: &shard.Group{ID: groupID}})
	}
	if expected := []int{0, 1, 2, 0, 2, 0, 1}; !slices.Equal(actual, expected) {
		t.Errorf("shards = %v, expected %v", actual, expected)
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
