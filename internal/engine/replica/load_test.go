package replica

import (
	"math"
	"testing"
)

// startLaggingCluster returns a leader whose follower 3 lacks payloads, which have left the cache.
func startLaggingCluster(t *testing.T, payloads ...string) (*testCluster, *Follower) {
	cluster := startLedCluster(t)
	leader := cluster.members[1]
	cluster.members[3].isolated, leader.uncached = true, true
	cluster.propose(1, payloads...)
	cluster.members[3].isolated = false
	cluster.tickReplica(1, 2*probeTicks)
	follower := leader.replica.GetFollower(3)
	leader.pendingReads, follower.loading = nil, false // The tests start the Loads.
	return cluster, follower
}

// startNextLoad returns the Load of the first unloaded entry of follower 3.
func (c *testCluster) startNextLoad() Load {
	c.t.Helper()
	leader := c.members[1].replica
	follower := leader.GetFollower(3)
	position := leader.GetLoadPosition(follower, math.MaxUint64)
	if !follower.CanStartLoad() || position == math.MaxUint64 {
		c.t.Fatalf("CanStartLoad = %t and GetLoadPosition = %d, expected true and a position", follower.CanStartLoad(), position)
	}
	return leader.StartLoad(follower, position+1)
}

func (c *testCluster) finishLoad(load Load) {
	load.SetRecords([][]byte{c.members[1].readRange(load.Locations[0])})
}

func TestOneLoadPrecedesTheEntriesThatAreBeingSent(t *testing.T) {
	cluster, follower := startLaggingCluster(t, "a", "b", "c")
	cluster.finishLoad(cluster.startNextLoad())
	second := cluster.startNextLoad()
	if follower.IsLoading() {
		t.Error("IsLoading with a loaded next entry = true, expected false")
	}
	if cluster.finishLoad(second); follower.CanStartLoad() {
		t.Fatal("CanStartLoad with two unsent Loads = true, expected false")
	}
	cluster.members[1].replica.SendEntries(follower, 1, false)
	third := cluster.startNextLoad()
	cluster.deliverAll()
	cluster.checkApplied(3, "a", "b")
	cluster.finishLoad(third)
	cluster.deliverAll()
	cluster.checkApplied(3, "a", "b", "c")
}

func TestLoadsAheadEndAtTheCache(t *testing.T) {
	cluster, follower := startLaggingCluster(t, "a", "b")
	cluster.finishLoad(cluster.startNextLoad())
	if actual := cluster.members[1].replica.GetLoadPosition(follower, 0); actual != math.MaxUint64 {
		t.Fatalf("GetLoadPosition of a cached entry = %d, expected math.MaxUint64", actual)
	}
}

func TestFailedLoadAheadCausesASnapshot(t *testing.T) {
	cluster, follower := startLaggingCluster(t, "a", "b")
	cluster.finishLoad(cluster.startNextLoad())
	if cluster.startNextLoad().SetRecords(nil); !follower.NeedsSnapshot() {
		t.Fatal("NeedsSnapshot = false, expected true")
	}
}
