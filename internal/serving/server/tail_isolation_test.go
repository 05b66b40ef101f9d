package server

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	grpcmetadata "google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/serving/auth"
	"github.com/hollowmere/fairlog/internal/serving/gate"
)

func TestTailThatCatchesUpLeavesItsTenantsBurstFree(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // A page then costs more than the tenant's burst.
	const pageCount, recordBytes = 5, 4 << 20
	refillTimes, lastOffset := make(chan time.Duration, pageCount+1), uint64(0)
	f := startFixtureWithReadHook(t, func(f *fixture, request nodeapi.ReadRequest, _ func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		if request.TenantID == f.leader.metadata.GetTenantByName("alpha").Id && request.Offset > lastOffset {
			lastOffset = request.Offset
			refillTimes <- f.getLeaderAccount("alpha").GetRefillTime(time.Hour)
		}
		return false
	})
	for index := range pageCount + 1 {
		must(f.leader.log.Append(f.admin, newAppend("alpha", fmt.Sprint(index), strings.Repeat("x", recordBytes))))
	}
	f.waitUntil("the appends are paid for", func() bool { return f.getLeaderAccount("alpha").GetRefillTime(time.Hour) == 0 })
	tail := must(f.leader.log.Tail(f.admin, &fairlogv1.TailRequest{MaxBytes: 1, Positions: []*fairlogv1.TailPosition{{Tenant: "alpha"}, {Tenant: "beta"}}}))
	for range pageCount {
		must(tail.Recv())
		if actual := <-refillTimes; actual != 0 {
			t.Errorf("refill time at the start of a page = %v, expected 0", actual)
		}
	}
}

func TestWatchesOfOtherNodesLeaveHalfOfTheCalls(t *testing.T) {
	f := startFixture(t)
	if failure := f.getLeaderAccount("beta").TryAcquire(gate.Calls, f.leader.getCapacity(gate.Calls)/2+1); failure != nil {
		t.Fatal(failure)
	}
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "x")))
	ctx := grpcmetadata.AppendToOutgoingContext(f.withToken(must(auth.MintNodeToken(f.leader.options.Key, 2))), watchOnlyHeader, "1")
	f.expectRefusal("watch", getError(openTail(ctx, f.leader.log, "alpha").Recv()), fairlogv1.Reason_THROTTLED)
}

func TestRefusedWatchIsNotRepeatedAtEachPoll(t *testing.T) {
	var readCount atomic.Int32
	f := startFixtureWithReadHook(t, func(*fixture, nodeapi.ReadRequest, func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		readCount.Add(1)
		return false
	})
	if failure := f.getLeaderAccount("beta").TryAcquire(gate.Calls, f.leader.getCapacity(gate.Calls)/2+1); failure != nil {
		t.Fatal(failure)
	}
	startTime := time.Now()
	openTail(f.admin, f.follower.log, "alpha")
	const pollCount = 6
	f.waitUntil("the tail has polled", func() bool { return readCount.Load() > 2*pollCount }) // Each node reads once in a poll.
	if actual, expected := time.Since(startTime), (pollCount-1)*tailPollInterval; actual < expected {
		t.Errorf("%d polls took %v, expected at least %v", pollCount, actual, expected)
	}
}
