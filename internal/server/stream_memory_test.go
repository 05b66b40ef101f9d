package server

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// floodStream sends twice the AppendBytes capacity for the tenant "alpha", whose appends the engine must
// not answer, and checks the memory that they hold once the server has read them all.
func (f *fixture) floodStream(stream fairlogv1.LogService_AppendStreamClient) {
	f.Helper()
	const recordBytes, appendsPerBatch = 60000, 16
	batch := repeatAppend(newAppend("alpha", "held", strings.Repeat("x", recordBytes)), appendsPerBatch)
	for range 2 * f.leader.getCapacity(tenantlimit.AppendBytes) / (recordBytes * appendsPerBatch) {
		must(0, stream.Send(batch))
	}
	last := newAppend("alpha", "invalid")
	last.RequestId = 1
	must(0, stream.Send(repeatAppend(last, 1)))
	for isRead := false; !isRead; {
		results := must(stream.Recv()).Results
		isRead = results[len(results)-1].RequestId == last.RequestId
	}
	for _, resource := range []tenantlimit.Resource{tenantlimit.AppendBytes, tenantlimit.MessageBytes} {
		pool := f.leader.limiter.DescribePools()[resource]
		if limit := pool.Capacity/4 + maxRequestBytes; pool.Used == 0 || pool.Used > limit {
			f.Errorf("%s = %d, expected 1 to %d", pool.Name, pool.Used, limit)
		}
	}
}

func TestCanceledStreamHoldsItsMemoryUntilTheEngineAnswers(t *testing.T) {
	f := startFixture(t)
	release := f.holdAppends()
	ctx, cancel := context.WithCancel(f.withTenantToken("alpha"))
	defer cancel()
	f.floodStream(must(f.leader.log.AppendStream(ctx)))
	expected := f.leader.getUsed(tenantlimit.AppendBytes)
	cancel()
	f.waitUntil("the stream has ended", func() bool { return f.leader.getUsed(tenantlimit.Calls) == 0 })
	if actual := f.leader.getUsed(tenantlimit.AppendBytes); actual != expected {
		t.Errorf("append_bytes after the cancellation = %d, expected %d", actual, expected)
	}
	release()
	f.waitUntilReleased()
}

func TestBlockedEventLoopLeavesAStreamsMemoryBounded(t *testing.T) {
	f := startFixture(t)
	stream := must(f.leader.log.AppendStream(f.withTenantToken("alpha")))
	paused, resumed := make(chan struct{}), make(chan struct{})
	resumeLoop := sync.OnceFunc(func() { close(resumed) })
	defer resumeLoop()
	f.loop.Post(func() {
		close(paused)
		<-resumed
	})
	<-paused
	f.floodStream(stream)
	resumeLoop()
	must(0, stream.CloseSend())
	for getError(stream.Recv()) == nil {
		continue
	}
	f.waitUntilReleased()
}

func TestAppendsThatIgnoreTheRetryHintAreCharged(t *testing.T) {
	f := startFixture(t)
	stream, account := must(f.leader.log.AppendStream(f.withTenantToken("alpha"))), f.getLeaderAccount("alpha")
	for _, resource := range []tenantlimit.Resource{tenantlimit.AppendBytes, tenantlimit.KeyChecks} {
		account.TryAcquire(resource, f.leader.getCapacity(resource))
	}
	var appends []*fairlogv1.AppendRequest
	for range 1000 {
		appends = append(appends, newAppend("alpha", "key", "x"))
	}
	f.expectCharge("throttled appends", time.Duration(len(appends))*(tenantlimit.AppendWork+tenantlimit.RefusalWork), func() {
		for _, result := range sendBatch(stream, appends...) {
			f.expectFailure("an append", result.Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_THROTTLED)
		}
	})
}

func TestCanceledWaitForAPoolIsRefusedWithARetryHint(t *testing.T) {
	f := startFixture(t)
	account, capacity := f.getLeaderAccount("alpha"), f.leader.getCapacity(tenantlimit.BulkBytes)
	account.TryAcquire(tenantlimit.BulkBytes, capacity)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if failure := account.Acquire(ctx, tenantlimit.BulkBytes, 1); failure.GetRetryAfter() == nil {
		t.Errorf("failure = %v, expected a retry hint", failure)
	}
	account.Release(tenantlimit.BulkBytes, capacity)
	f.waitUntilReleased()
}
