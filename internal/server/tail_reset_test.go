package server

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
)

func TestForwardedTailRepeatsAReadThatTheLeaderHasReset(t *testing.T) {
	isReset := false
	f := startFixtureWithReadHook(t, func(_ *fixture, request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
		if isForwarded := request.QueueTime == 0; isReset || !isForwarded {
			return false
		}
		isReset = true
		done(nodeapi.ReadResult{}, sdk.GetFailure(status.Error(codes.Internal, "stream terminated by RST_STREAM with error code: INTERNAL_ERROR")))
		return true
	})
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "a")))
	if response := must(openTail(f.admin, f.follower.log, "alpha").Recv()); len(response.Records) != 1 {
		t.Errorf("response = %v, expected one record", response)
	}
	f.runOnLoop(func() {
		if !isReset {
			t.Error("isReset = false, expected a forwarded read")
		}
	})
}
