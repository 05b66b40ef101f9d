package server

import (
	"fmt"
	"testing"
	"time"

	grpcmetadata "google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/serving/auth"
	"github.com/hollowmere/fairlog/internal/serving/gate"
)

func TestTailThatCatchesUpLeavesItsTenantsBurstFree(t *testing.T) {
	const pageCount = 5
	refillTimes := make(chan time.Duration, pageCount)
	f := startFixtureWithReadHook(t, func(f *fixture, request nodeapi.ReadRequest, _ func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		if account := f.getLeaderAccount("alpha"); request.TenantID == f.leader.metadata.GetTenantByName("alpha").Id {
			if request.Offset > 0 {
				refillTimes <- account.GetRefillTime()
			}
			account.ChargeWork(100 * time.Millisecond)
		}
		return false
	})
	for index := range pageCount + 1 {
		must(f.leader.log.Append(f.admin, newAppend("alpha", fmt.Sprint(index), "record")))
	}
	must(f.leader.log.Tail(f.admin, &fairlogv1.TailRequest{MaxBytes: 1, Positions: []*fairlogv1.TailPosition{{Tenant: "alpha"}, {Tenant: "beta"}}}))
	for range pageCount {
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
