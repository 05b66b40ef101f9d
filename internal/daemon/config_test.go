package daemon

import "testing"

func TestKeyIndexLendsNoMemoryOfItsMemtablesOrStreamCaches(t *testing.T) {
	for _, c := range []struct{ limitMiB, shardCount, expectedMiB int }{
		{256, 1, 0}, {1024, 1, 0}, {1024, 16, 0},
		{2048, 1, 928 - 310 - 100}, {2048, 4, 928 - 310 - 100}, {2048, 16, 928 - 310 - 100},
		{4096, 1, 1824 - 608 - 100}, {4096, 8, 1824 - 608 - 100}, {8192, 8, 4256 - 1419 - 200},
	} {
		config := Config{MemoryLimitBytes: uint64(c.limitMiB << 20), ShardCount: c.shardCount}
		if actualMiB := config.PlanMemory().LendableBytes >> 20; actualMiB != c.expectedMiB {
			t.Errorf("a node of %d MiB with %d shards lends %d MiB, expected %d", c.limitMiB, c.shardCount, actualMiB, c.expectedMiB)
		}
	}
}
