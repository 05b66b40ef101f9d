package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func (f *fixture) withTenantToken(tenant string) context.Context {
	return f.withToken(f.createToken(tenant, "append", "read").Token)
}

// holdAppends keeps the admitted appends with the key "held" unanswered until release is called.
func (f *fixture) holdAppends() (release func()) {
	var held []*nodeapi.Append
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		isHeld := string(request.Key) == "held" && request.Refusal == nil
		if isHeld {
			held = append(held, request)
		}
		return isHeld
	})
	return func() {
		f.runOnLoop(func() {
			f.cluster.intercept = nil
			for _, request := range held {
				failAppend(request, newTimeoutRefusal())
			}
		})
	}
}

func repeatAppend(request *fairlogv1.AppendRequest, count int) *fairlogv1.AppendBatch {
	return &fairlogv1.AppendBatch{Appends: slices.Repeat([]*fairlogv1.AppendRequest{request}, count)}
}

func TestAllStreamsOfATenantShareOneMemoryLimit(t *testing.T) {
	f := startFixture(t)
	release := f.holdAppends()
	const streamCount, appendsPerStream, recordBytes = 100, 8, 60000
	batch := repeatAppend(newAppend("alpha", "held", strings.Repeat("x", recordBytes)), appendsPerStream)
	var refusedCount atomic.Int64
	contexts := []context.Context{f.admin, f.withTenantToken("alpha")}
	for index := range streamCount {
		stream := must(f.leader.log.AppendStream(contexts[index%2]))
		must(0, stream.Send(batch))
		go func() {
			for results, err := stream.Recv(); err == nil; results, err = stream.Recv() {
				for _, result := range results.Results {
					if result.Failure.GetReason() == fairlogv1.Reason_THROTTLED && result.Failure.RetryAfter != nil {
						refusedCount.Add(1)
					}
				}
			}
		}()
	}
	maxHeldCount := f.leader.getCapacity(tenantlimit.AppendBytes) * 3 / 10 / recordBytes
	f.waitUntil("the excess is refused", func() bool { return int(refusedCount.Load()) >= streamCount*appendsPerStream-maxHeldCount })
	results := sendBatch(must(f.leader.log.AppendStream(f.admin)), batch.Appends[0].CloneVT(), newAppend("beta", "key", "x"))
	f.expectFailure("the full tenant", results[0].Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_THROTTLED)
	if results[1].Failure != nil {
		t.Errorf("another tenant's append in the same message failed: %v", results[1].Failure)
	}
	release()
	f.waitUntilReleased()
}

func TestMessageWithoutAReservationIsReadInPieces(t *testing.T) {
	f := startFixture(t)
	f.leader.limiter.GetAccount(0).TryAcquire(tenantlimit.MessageBytes, f.leader.getCapacity(tenantlimit.MessageBytes))
	var appends []*fairlogv1.AppendRequest
	for index := range 40 {
		appends = append(appends, newAppend("alpha", fmt.Sprint(index), strings.Repeat(string(rune('A'+index)), index*index*37)))
	}
	sendBatch(must(f.leader.log.AppendStream(f.admin)), appends...)
	records := must(f.leader.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha"})).Records
	if !slices.EqualFunc(records, appends, func(actual *fairlogv1.Record, expected *fairlogv1.AppendRequest) bool {
		return slices.Equal(actual.Data, expected.Records[0])
	}) {
		t.Errorf("the log has %d records, which differ from the %d that were sent", len(records), len(appends))
	}
}

func TestThrottledTenantIsRefusedOffTheLoopButFindsItsStoredKeys(t *testing.T) {
	f := startFixture(t)
	f.runOnLoop(func() { f.leader.limiter.MaxThrottleTime = time.Hour }) // The test can take longer than the default.
	stream := must(f.leader.log.AppendStream(f.admin))
	sendBatch(stream, newAppend("alpha", "stored", "x"))
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		f.cluster.intercept = nil
		failAppend(request, newThrottled("over its share").WithRetryAfter(time.Hour))
		return true
	})
	sendBatch(stream, newAppend("alpha", "starts the throttle", "x"))
	results := sendBatch(stream, newAppend("alpha", "new", "x"), newAppend("alpha", "stored", "x"), newAppend("alpha", "stored", "y"))
	f.expectFailure("a new key", results[0].Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_THROTTLED)
	f.expectFailure("other records", results[2].Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_KEY_CONFLICT)
	if unary := must(f.leader.log.Append(f.admin, newAppend("alpha", "stored", "x"))); !results[1].Duplicate || !unary.Duplicate {
		t.Errorf("results of the retries = %v and %v, expected duplicates", results[1], unary)
	}

	stream = must(f.leader.log.AppendStream(f.admin))
	paused, resume := make(chan struct{}), make(chan struct{})
	f.loop.Post(func() {
		close(paused)
		<-resume
	})
	<-paused
	const floodCount = 5000
	must(0, stream.Send(repeatAppend(newAppend("alpha", "flood", "x"), floodCount)))
	resultCount := 0
	for resultCount < floodCount/2 {
		resultCount += len(must(stream.Recv()).Results)
	}
	close(resume)
	for resultCount < floodCount {
		resultCount += len(must(stream.Recv()).Results)
	}
	f.waitUntil("the engine has counted every refusal", func() (isCounted bool) {
		f.runOnLoop(func() { isCounted = f.leader.mock.throttledCount == floodCount+1 })
		return isCounted
	})
	f.waitUntilReleased()
}

func TestRefusalBreaksOnlyThePipelineOfItsTenant(t *testing.T) {
	f := startFixture(t)
	successor := newAppend("alpha", "second", "x")
	successor.AfterKey, successor.AfterRequestId = "first", 1
	results := sendBatch(must(f.leader.log.AppendStream(f.admin)),
		newAppend("beta", "valid", "x"), newAppend("alpha", "first", "x"), newAppend("beta", "invalid"), successor)
	if results[3].Failure != nil {
		t.Errorf("the successor failed after another tenant's refusal: %v", results[3].Failure)
	}
}

func TestStreamWhoseClientNeverReadsIsEnded(t *testing.T) {
	f := startFixture(t)
	ctx := f.withTenantToken("alpha")
	account := f.leader.limiter.GetAccount(f.leader.metadata.GetTenantByName("alpha").Id)
	account.TryAcquire(tenantlimit.UnreadBytes, f.leader.getCapacity(tenantlimit.UnreadBytes)) // As by its other streams.
	stream, batch := must(f.leader.log.AppendStream(ctx)), repeatAppend(newAppend("alpha", "invalid"), 1000)
	for stream.Send(batch) == nil {
		continue
	}
	if ctx.Err() != nil {
		t.Error("the stream stayed open until the test's timeout")
	}
}

func TestIdleTailsOfSeveralTenantsLeaveCallsForTheOthers(t *testing.T) {
	f := startFixture(t, func(options *Options) { options.MaxCalls = 128 })
	for index := range 8 {
		name := fmt.Sprint("greedy-", index)
		f.createTenant(f.leader, name)
		ctx := []context.Context{f.withTenantToken(name), f.admin}[index%2]
		for {
			tail := openTail(ctx, f.leader.log, name)
			if headers, _ := tail.Header(); headers == nil {
				f.expectRefusal("a tail above the limit", getError(tail.Recv()), fairlogv1.Reason_THROTTLED)
				break
			}
		}
	}
	ctx := f.withTenantToken("alpha")
	stream, tail := must(f.leader.log.AppendStream(ctx)), openTail(ctx, f.leader.log, "alpha")
	sendBatch(stream, newAppend("alpha", "key", "x"))
	page := must(f.leader.log.Read(ctx, &fairlogv1.ReadRequest{Tenant: "alpha"}))
	if tailed := must(tail.Recv()); len(page.Records) != 1 || len(tailed.Records) != 1 {
		t.Errorf("read = %v and tail = %v, expected one record each", page, tailed)
	}
}

func TestOperatorsAndOtherTenantsConnectAtTheConnectionLimit(t *testing.T) {
	f := startFixture(t, func(options *Options) { options.MaxConnections = 40 })
	idle := must(net.Dial("tcp", f.leader.httpAddress))
	defer func() { _ = idle.Close() }()
	lookUp := func(ctx context.Context, tenant string) error {
		request := &fairlogv1.KeyRequest{Tenant: tenant, IdempotencyKey: "key"}
		return getError(fairlogv1.NewLogServiceClient(f.connect(f.leader)).LookupKey(ctx, request))
	}
	for _, ctx := range []context.Context{f.withTenantToken("alpha"), f.admin} {
		for range 100 {
			_ = lookUp(ctx, "alpha")
		}
		f.expectRefusal("a leaked connection", lookUp(ctx, "alpha"), fairlogv1.Reason_THROTTLED)
	}
	must(0, lookUp(f.withTenantToken("beta"), "beta"))
	for range 100 {
		silent := must(net.Dial("tcp", f.leader.httpAddress))
		defer func() { _ = silent.Close() }()
	}
	if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("read on the oldest connection without a token = %v, expected EOF", err)
	}
	if actual, limit := f.leader.connections.getCount(), 40+minSpareSockets; actual > limit {
		t.Errorf("the node has %d connections, expected at most %d", actual, limit)
	}
	metrics := f.callHTTP(f.leader, f.adminToken, "GET /metrics", "")
	if metrics.statusCode != http.StatusOK || !strings.Contains(metrics.text, `fairlog_pool_capacity{pool="connections"} 40`) {
		t.Errorf("/metrics = %d %.200s, expected 200 and the limit", metrics.statusCode, metrics.text)
	}
	status := must(fairlogv1.NewClusterServiceClient(f.connect(f.leader)).GetStatus(f.admin, &fairlogv1.GetStatusRequest{}))
	if !strings.Contains(fmt.Sprint(status.Problems), "limit of connections") {
		t.Errorf("problems = %q, expected the connection limit", status.Problems)
	}
}

func TestLargePagesAreForwardedOnAConnectionOfTheirOwn(t *testing.T) {
	f := startFixture(t)
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", strings.Repeat("x", 2*smallResponseBytes))))
	must(f.follower.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha"}))
	f.follower.peers.close()
	must(f.follower.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "alpha"}))
	_, err := f.follower.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "beta"})
	f.expectRefusal("a small page on the closed connection", err, fairlogv1.Reason_UNAVAILABLE)
}
