package server

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

func TestTenantAtItsPartOfTheCallsIsReported(t *testing.T) {
	f := startFixture(t, func(options *Options) { options.MaxCalls = 64 })
	isReported := func() bool {
		report := must(f.leader.cluster.GetNodeReport(f.admin, &fairlogv1.GetNodeReportRequest{}))
		return slices.ContainsFunc(report.Problems, func(problem *fairlogv1.Problem) bool {
			return problem.Kind == "client_limit" && strings.Contains(problem.Message, `tenant "alpha"`)
		})
	}
	token := f.createToken("alpha", "append", "read").Token
	calls := f.getLeaderAccount("alpha").GetHolder(tenantlimit.Calls)
	f.waitUntil("no call is open", func() bool { return calls.Pool.GetUsed() == 0 })
	for calls.TryAcquire(1) {
		defer calls.Release(1)
	}
	if isReported() {
		t.Error("client_limit is reported before a refusal")
	}
	f.expectRefusal("a tail", getError(openTail(f.withToken(token), f.leader.log, "alpha").Recv()), fairlogv1.Reason_THROTTLED)
	if !isReported() {
		t.Error("client_limit is not reported after a refusal")
	}
	f.expectRefusal("an append", getError(f.leader.log.Append(f.withToken(token), newAppend("alpha", "key", "x"))), fairlogv1.Reason_THROTTLED)
	for _, token := range []string{token, f.adminToken} {
		result := f.callHTTP(f.leader, token, "POST /v1/tenants/alpha/records", `{"idempotencyKey":"key","records":["eA=="]}`)
		if result.statusCode != http.StatusTooManyRequests {
			t.Errorf("status = %d with %s, expected 429", result.statusCode, result.text)
		}
	}
	f.waitUntil("the three appends, and no tail, count as throttled", func() (isCounted bool) {
		f.runOnLoop(func() { isCounted = f.leader.mock.throttledCount == 3 })
		return isCounted
	})
}

func TestTailsLeaveCallsForTheirTenantsAppends(t *testing.T) {
	const maxCallCount = 64
	for _, isAdmin := range []bool{false, true} {
		f := startFixture(t, func(options *Options) { options.MaxCalls = maxCallCount })
		ctx := f.admin
		if !isAdmin {
			ctx = f.withToken(f.createToken("alpha", "append", "read").Token)
		}
		must(f.leader.log.Append(ctx, newAppend("alpha", "before", "x")))
		var err error
		for tailCount := 0; err == nil; tailCount++ {
			if tailCount > maxCallCount/4 {
				t.Fatalf("%d tails are open, expected at most a quarter of %d calls", tailCount, maxCallCount)
			}
			_, err = openTail(ctx, f.leader.log, "alpha").Recv()
		}
		f.expectRefusal("a tail", err, fairlogv1.Reason_THROTTLED)
		if _, err := f.leader.log.Append(ctx, newAppend("alpha", "after", "x")); err != nil {
			t.Errorf("an append beside tails with isAdmin = %t has failed: %v", isAdmin, err)
		}
	}
}
