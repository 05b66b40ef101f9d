package memorylimit

import (
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/cgroup"
)

func TestPartsFitTheLimitAndNeverShrinkWithMoreMemory(t *testing.T) {
	previous := make([]int, 6)
	for totalBytes := MinBytes; totalBytes < 1<<40; totalBytes += totalBytes / 3 {
		p := NewPlan(totalBytes)
		parts := []int{p.ConnectionBytes, p.CallBytes, p.RequestBytes, p.ReplicationBytes, p.CacheBytes, p.KeyIndexBytes}
		sum := 0
		for index, part := range parts {
			if sum += part; part < previous[index] {
				t.Errorf("part %d of %+v is below %d, its size at a lower limit", index, p, previous[index])
			}
		}
		if sum >= totalBytes/8*7 || slices.Min(parts) < 16<<20 {
			t.Errorf("plan = %+v, expected parts of at least 16 MiB whose sum is below the runtime's limit", p)
		}
		previous = parts
	}
}

func TestKeyIndexLendsWhatClientsUseBeyondTheirParts(t *testing.T) {
	for totalBytes, expected := range map[int]int{MinBytes: 32 << 20, 1 << 30: 128 << 20, 4 << 30: 1024 << 20} {
		p := NewPlan(totalBytes)
		if actual := p.GetMaxConnectionBytes(); actual != expected {
			t.Errorf("connections may use %d of %d bytes, expected %d", actual, totalBytes, expected)
		}
		lentBytes := p.ComputeLentBytes(p.GetMaxConnectionBytes(), p.GetMaxCallBytes(), 0)
		if lentBytes != p.GetMaxConnectionBytes()+p.GetMaxCallBytes()-p.ConnectionBytes-p.CallBytes || lentBytes > p.KeyIndexBytes/3*2 {
			t.Errorf("%+v lends %d bytes, expected what full pools use beyond their parts, and at most two thirds of the key index", p, lentBytes)
		}
		if actual := p.ComputeLentBytes(p.ConnectionBytes, 0, 0); actual != 0 {
			t.Errorf("%+v lends %d bytes to clients within their parts, expected 0", p, actual)
		}
	}
}

func TestKeyIndexLendsToTenantsBesideFullPools(t *testing.T) {
	tenantBytes := ComputeTenantBytes(100_000, 100_000)
	for totalBytes, expected := range map[int]int{MinBytes: 0, 1 << 30: 0, 2 << 30: (928-96)<<20 - (928-96)<<20/3*2, 4 << 30: tenantBytes} {
		p := NewPlan(totalBytes)
		if actual := p.ComputeLentBytes(p.GetMaxConnectionBytes(), p.GetMaxCallBytes(), tenantBytes) - p.LendableBytes; actual != expected {
			t.Errorf("a plan of %d bytes lends %d to tenants, expected %d", totalBytes, actual, expected)
		}
	}
}

func TestAvailableMemoryIsFound(t *testing.T) {
	if actual, err := FindAvailableBytes(); err != nil || actual < MinBytes {
		t.Errorf("FindAvailableBytes() = %d, %v, expected at least %d", actual, err, MinBytes)
	}
}

func TestAvailableMemoryBelowTheMinimumIsRefused(t *testing.T) {
	for highBytes, expected := range map[uint64]int{128 << 20: 0, MinBytes: MinBytes} {
		if actual, err := findAvailableBytes(cgroup.Limits{MemoryHighBytes: highBytes}); actual != expected || (err == nil) != (expected > 0) {
			t.Errorf("available bytes with memory.high %d = %d, error = %v, expected %d, and an error only with 0", highBytes, actual, err, expected)
		}
	}
}

func TestShardsLowerTheTenantLimit(t *testing.T) {
	for _, c := range []struct{ totalBytes, shardCount, expected int }{
		{MinBytes, 1, 8192}, {MinBytes, 16, 2432}, {MinBytes, 64, minTenantCount}, {1 << 30, 16, 100_736},
	} {
		if actual := NewPlan(c.totalBytes).GetMaxTenantCount(c.shardCount); actual != c.expected {
			t.Errorf("tenant limit of %d bytes with %d shards = %d, expected %d", c.totalBytes, c.shardCount, actual, c.expected)
		}
	}
}
