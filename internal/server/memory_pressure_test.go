package server

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestPoolsShrinkWithoutHeadroomAndRecover(t *testing.T) {
	f := startFixture(t)
	listCapacities := func(divisor int) (capacities []int) {
		for _, resource := range tenantlimit.ByteResources {
			capacities = append(capacities, f.leader.getCapacity(resource)/divisor)
		}
		return capacities
	}
	full, quarter := listCapacities(1), listCapacities(4)
	f.leader.checkMemory(-1 << 20)
	if actual := listCapacities(1); !slices.Equal(actual, quarter) {
		t.Errorf("capacities without headroom = %v, expected %v", actual, quarter)
	}
	// The append exceeds that quarter of BulkBytes.
	record := string(make([]byte, f.leader.getCapacity(tenantlimit.BulkBytes)/2+1))
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", record)))
	f.leader.checkMemory(1 << 40)
	if actual := listCapacities(1); !slices.Equal(actual, full) {
		t.Errorf("capacities with headroom = %v, expected %v", actual, full)
	}
}

// Idle tails of other tenants hold half of the pool.
func TestConnectionsAndCallsAreAdmittedBesideIdleOnesWithoutHeadroom(t *testing.T) {
	f := startFixture(t)
	idle, active := f.leader.limiter.GetAccount(1001), f.leader.limiter.GetAccount(1002)
	for _, resource := range []tenantlimit.Resource{tenantlimit.Connections, tenantlimit.Calls} {
		if failure := idle.TryAcquire(resource, f.leader.getCapacity(resource)/2); failure != nil {
			t.Fatal(failure)
		}
		f.leader.checkMemory(-1 << 20)
		for index := range 4 {
			if failure := active.TryAcquire(resource, 1); failure != nil {
				t.Errorf("reservation %d of resource %d = %v, expected no failure", index, resource, failure)
			}
		}
		f.leader.checkMemory(1 << 40)
	}
}

// mockProcess has headroom only without its peers' sockets.
type mockProcess struct{ peerBytes, socketBytes atomic.Int64 }

func (p *mockProcess) MeasurePeerSockets() int      { return int(p.peerBytes.Load()) }
func (*mockProcess) ReadHeadroomBytes() int         { return 1 << 29 }
func (p *mockProcess) SetSocketBytes(sizeBytes int) { p.socketBytes.Store(int64(sizeBytes)) }

func TestSocketsOfPeersLowerTheHeadroomAndTheRuntimeLimit(t *testing.T) {
	process := new(mockProcess)
	f := startFixture(t, func(options *Options) { options.Process = process })
	expected := f.leader.getCapacity(tenantlimit.BulkBytes) / 4
	process.peerBytes.Store(1 << 30)
	f.waitUntil("the sockets count against the runtime's limit", func() bool { return process.socketBytes.Load() >= 1<<30 })
	f.waitUntil("bulk_bytes has a quarter of its capacity", func() bool { return f.leader.getCapacity(tenantlimit.BulkBytes) == expected })
}

func TestExcessSocketsAreThoseOfTheLargestPayers(t *testing.T) {
	flooder, reader := new(tenantlimit.Account), new(tenantlimit.Account)
	for excessBytes, expected := range map[int][]int{1: {5}, 40: {5, 40}, 46: {5, 40, 60}, 106: {5, 40, 60, 30}} {
		var actual []int
		for _, socket := range selectExcessSockets([]measuredSocket{
			{payer: flooder, sizeBytes: 30, hasOwner: true}, {payer: reader, sizeBytes: 60, hasOwner: true}, {sizeBytes: 1},
			{payer: flooder, sizeBytes: 5}, {payer: flooder, sizeBytes: 40, hasOwner: true}, {payer: flooder, sizeBytes: 20, hasOwner: true},
		}, excessBytes) {
			actual = append(actual, socket.sizeBytes)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("sizes of the sockets for an excess of %d bytes = %v, expected %v", excessBytes, actual, expected)
		}
	}
}
