package server

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestAppendOfAMissingTenantWaitsInsteadOfItsConnection(t *testing.T) {
	for _, isUnary := range []bool{false, true} {
		f := startFixture(t)
		stream, request := must(f.leader.log.AppendStream(f.admin)), newAppend("deleted", "key", "x")
		f.leader.limiter.GetUnattributedAccount().ChargeWork(time.Hour)
		if isUnary {
			go func() { _, _ = f.leader.log.Append(f.admin, request) }()
		} else {
			must(0, stream.Send(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{request}}))
		}
		f.waitUntil("the append waits", func() bool { return f.leader.limiter.GetDelayedCount() == 1 })
		if failure := sendBatch(stream, newAppend("alpha", "key", "x"))[0].Failure; failure != nil {
			t.Errorf("failure of another tenant's append on the connection = %v, expected none", failure)
		}
	}
}
