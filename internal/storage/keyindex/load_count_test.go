package keyindex

import (
	"sync/atomic"
	"testing"
)

func TestLookupsOfManyShardsStayWithinTwiceTheLimitOfTheNode(t *testing.T) {
	const shardCount = 16
	var loadCount atomic.Int64
	var fixtures []*fixture
	runningCount := 0
	for range shardCount {
		f := newFixture(t, Options{ShardCount: shardCount, LoadCount: &loadCount})
		for index := range uint64(100) {
			f.Load(index%4, makeTestKey(0), func(Value, bool, error) {})
		}
		fixtures, runningCount = append(fixtures, f), runningCount+f.loadQueues[Urgent].loadCount
	}
	if runningCount > 2*maxConcurrentLoads {
		t.Errorf("running lookups = %d, expected at most %d", runningCount, 2*maxConcurrentLoads)
	}
	for _, f := range fixtures {
		if f.manual.RunUntilIdle(); f.loadQueues[Urgent].queuedCount != 0 {
			t.Errorf("queuedCount = %d, expected 0", f.loadQueues[Urgent].queuedCount)
		}
	}
}
