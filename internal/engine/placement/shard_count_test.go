package placement

import "testing"

func TestDefaultShardCountFollowsTheCoresAndTheMemory(t *testing.T) {
	for _, test := range []struct {
		coreCount   int
		memoryBytes uint64
		expected    int
	}{
		{1, 8 << 30, 1}, {3, 8 << 30, 1}, {4, 8 << 30, 2}, {6, 8 << 30, 3}, {7, 8 << 30, 5}, {10, 8 << 30, 6}, {192, 8 << 30, 9},
		{192, 1 << 30, 4}, {192, 256 << 20, 1}, {192, 1, 1},
	} {
		if actual := ComputeShardCount(test.coreCount, test.memoryBytes); actual != test.expected {
			t.Errorf("ComputeShardCount of %+v = %d", test, actual)
		}
	}
}
