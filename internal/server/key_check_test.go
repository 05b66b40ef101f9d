package server

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// openStreamWithoutKeyChecks stores the key "stored" with the token of alpha, throttles alpha, and takes all of its key checks.
func (f *fixture) openStreamWithoutKeyChecks(waitTime time.Duration) (stream fairlogv1.LogService_AppendStreamClient, release func()) {
	f.runOnLoop(func() { f.leader.limiter.MaxThrottleTime, f.leader.limiter.MaxStreamWaitTime = time.Hour, waitTime })
	stream = must(f.leader.log.AppendStream(f.withTenantToken("alpha")))
	sendBatch(stream, newAppend("alpha", "stored", "x"))
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		f.cluster.intercept = nil
		failAppend(request, newThrottled("over its share").WithRetryAfter(time.Hour))
		return true
	})
	sendBatch(stream, newAppend("alpha", "starts the throttle", "x"))
	holder, heldCount := f.getLeaderAccount("alpha").GetHolder(tenantlimit.KeyChecks), 0
	for holder.TryAcquire(1) {
		heldCount++
	}
	return stream, func() { holder.Release(heldCount) }
}

func TestStreamOfOneTenantWaitsForAKeyCheck(t *testing.T) {
	f := startFixture(t)
	stream, release := f.openStreamWithoutKeyChecks(time.Hour)
	const retryCount = 2000
	must(0, stream.Send(repeatAppend(newAppend("alpha", "stored", "x"), retryCount)))
	f.waitUntil("the stream waits for a key check", f.getLeaderAccount("alpha").GetHolder(tenantlimit.KeyChecks).IsDelayingOthers)
	release()
	for resultCount := 0; resultCount < retryCount; {
		for _, result := range must(stream.Recv()).Results {
			if resultCount++; !result.Duplicate {
				t.Fatalf("result of a retry = %v, expected a duplicate", result)
			}
		}
	}
	f.waitUntilReleased()
}

func TestWaitOfAStreamForAKeyCheckIsBounded(t *testing.T) {
	f := startFixture(t)
	stream, release := f.openStreamWithoutKeyChecks(time.Millisecond)
	results := sendBatch(stream, newAppend("alpha", "new", "x"))
	f.expectFailure("a new key", results[0].Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_THROTTLED)
	release()
	f.waitUntilReleased()
}
