package server

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/memorylimit"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestConnectionsBeyondTheirPartBorrowFromTheKeyIndex(t *testing.T) {
	const ownCount, addedCount = 20, 50
	var borrowedBytes atomic.Uint64
	f := startFixture(t, func(options *Options) {
		options.Memory = memorylimit.NewPlan(1 << 30)
		options.Memory.ConnectionBytes, options.Memory.LendableBytes = ownCount*connectionBytes, 150*connectionBytes
		options.BorrowKeyMemory = func(sizeBytes uint64) {
			if sizeBytes > 0 { // The other nodes report 0.
				borrowedBytes.Store(sizeBytes)
			}
		}
	})
	if actual, expected := f.leader.getCapacity(tenantlimit.Connections), (ownCount+100)*4/5; actual != expected {
		t.Errorf("connection limit = %d, expected %d", actual, expected)
	}
	for range addedCount {
		socket := must(net.Dial("tcp", f.leader.grpcAddress))
		t.Cleanup(func() { _ = socket.Close() })
	}
	f.waitUntil("the borrowed memory", func() bool {
		count := f.leader.connections.getCount()
		return count >= addedCount && int(borrowedBytes.Load()) == (count-ownCount)*connectionBytes
	})
}
