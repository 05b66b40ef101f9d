package server

import (
	"context"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
)

func TestReadThatWaitsForTheArchiveIsRefusedBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(options *Options) {
		options.Shards[0] = readHookEngine{options.Shards[0], func(request nodeapi.ReadRequest, done func(nodeapi.ReadResult, *fairlogv1.Failure)) bool {
			if options.NodeID == 1 && request.SkipsArchive {
				done(nodeapi.ReadResult{}, nodeapi.ArchiveSkipped)
			}
			return options.NodeID == 1
		}}
	})
	for role, service := range map[string]fairlogv1.LogServiceClient{"leader": f.leader.log, "follower": f.follower.log} {
		var err error
		// A pause of the process can outlast the last tenth of a short timeout.
		for timeout := 250 * time.Millisecond; timeout < 20*time.Second && sdk.GetFailure(err).GetReason() != fairlogv1.Reason_THROTTLED; timeout *= 2 {
			ctx, cancel := context.WithTimeout(f.admin, timeout)
			_, err = service.Read(ctx, &fairlogv1.ReadRequest{Tenant: "alpha"})
			cancel()
		}
		if sdk.GetFailure(err).GetReason() != fairlogv1.Reason_THROTTLED {
			t.Errorf("error at the %s = %v, expected THROTTLED", role, err)
		}
	}
}
