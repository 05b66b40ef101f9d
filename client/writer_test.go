package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func TestWriterKeepsOrderUnderFaults(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			cluster, random := startCluster(t), rand.New(rand.NewPCG(seed, 0))
			faults := []fault{
				throttled, throttled, leadershipLost, {resetStream: true}, {skipStore: true, resetStream: true},
				{dropResult: true}, {skipStore: true, dropResult: true}, {failure: leadershipLost.failure},
			}
			cluster.setIntercept(func(*fairlogv1.AppendRequest) fault {
				switch draw := random.IntN(300); {
				case draw < len(faults):
					return faults[draw]
				case draw < 10:
					cluster.leaders[1], cluster.leaders[2] = 1+random.Uint32N(3), 1+random.Uint32N(3)
				case draw == 10:
					cluster.tenants["a"].groupID = 1 + random.Uint32N(2)
				}
				return fault{}
			})
			options := client.WriterOptions{MaxPendingAppends: 32, Retry: &client.RetryPolicy{Timeout: 100 * time.Millisecond}}
			writer, ctx := cluster.newClient(client.Config{}).NewWriter("a", options), newContext(t)
			var issuedKeys, deliveredKeys []string
			repeats := rand.New(rand.NewPCG(seed, 1))
			for index := range 600 {
				request := newRequest("", fmt.Sprint("key-", index))
				request.Bulk = index%50 > 47
				issuedKeys = append(issuedKeys, request.Key)
				writer.AppendAsync(ctx, request, func(result client.AppendResult, err error) {
					if deliveredKeys = append(deliveredKeys, result.Key); err == nil && result.FirstOffset != uint64(index) {
						t.Errorf("offset of %s = %d, expected %d", result.Key, result.FirstOffset, index)
					}
				})
				for seed >= 8 && repeats.IntN(3) == 0 {
					writer.AppendAsync(ctx, newRequest("", issuedKeys[max(0, index-repeats.IntN(64))]), nil)
				}
			}
			requireNoError(t, writer.Flush(ctx))
			requireEqual(t, "order of callbacks", deliveredKeys, issuedKeys)
			requireEqual(t, "order in the log", cluster.getStoredKeys("a"), issuedKeys)
		})
	}
}

func TestWriterPipelinesAppends(t *testing.T) {
	cluster := startCluster(t)
	cluster.setIntercept(func(*fairlogv1.AppendRequest) fault { return fault{dropResult: true} })
	writer := cluster.newClient(client.Config{Retry: oneAttempt}).NewWriter("a", client.WriterOptions{})
	for _, key := range []string{"first", "\xff", "third"} {
		writer.AppendAsync(newContext(t), newRequest("a", key), nil)
	}
	cluster.waitUntil("three appends are unanswered", func() bool { return len(cluster.requests) == 3 })
	var afterKeys []string
	for _, request := range cluster.getRequests() {
		afterKeys = append(afterKeys, request.AfterKey+string(request.BinaryAfterKey))
	}
	requireEqual(t, "after_key", afterKeys, []string{"", "first", "\xff"})
}

func TestWriterFailureFailsSuccessors(t *testing.T) {
	for name, test := range map[string]struct {
		injected fault
		isEmpty  bool
		outcome  error
		reason   fairlogv1.Reason
	}{
		"refused": {injected: refuseWith(fairlogv1.Reason_QUOTA_EXCEEDED, 0), outcome: client.ErrNotStored, reason: fairlogv1.Reason_QUOTA_EXCEEDED},
		"unknown": {injected: leadershipLost, outcome: client.ErrOutcomeUnknown, reason: fairlogv1.Reason_LEADERSHIP_LOST},
		"invalid": {isEmpty: true, outcome: client.ErrNotStored, reason: fairlogv1.Reason_INVALID_ARGUMENT},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, ctx := startCluster(t), newContext(t)
			cluster.injectFaults(fault{}, test.injected)
			writer := cluster.newClient(client.Config{Retry: oneAttempt}).NewWriter("a", client.WriterOptions{})
			var errs []error
			for index := range 10 {
				request := newRequest("a", fmt.Sprint(index))
				if request.Bulk = index == 7; index == 1 && test.isEmpty {
					request.Records = nil
				}
				writer.AppendAsync(ctx, request, func(_ client.AppendResult, err error) { errs = append(errs, err) })
			}
			requireFailure(t, writer.Flush(ctx), test.outcome, test.reason)
			requireNoError(t, errs[0])
			_, lateError := writer.Append(ctx, newRequest("a", "late"))
			for _, err := range append(errs[2:10], lateError) {
				requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_PREDECESSOR_MISSING)
			}
			requireEqual(t, "stored keys", cluster.getStoredKeys("a"), []string{"0"})
		})
	}
}

func TestWriterKeepsTheTenantOfItsFirstStoredAppend(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	c := cluster.newClient(client.Config{})
	requireAppend(t, c, "a", "deleted")
	cluster.createTenant("a", 1)
	writer := c.NewWriter("a", client.WriterOptions{})
	for index := range 2000 {
		writer.AppendAsync(ctx, newRequest("a", fmt.Sprint(index)), nil)
	}
	requireNoError(t, writer.Flush(ctx))
	cluster.createTenant("a", 1)
	_, err := writer.Append(ctx, newRequest("a", "late"))
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_TENANT_NOT_FOUND)
}

func TestClosedWriterRefusesAppends(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	writer := cluster.newClient(client.Config{}).NewWriter("a", client.WriterOptions{})
	writer.AppendAsync(ctx, newRequest("a", "flushed"), nil)
	requireNoError(t, writer.Close(ctx))
	_, err := writer.Append(ctx, newRequest("a", "late"))
	requireEqual(t, "matches ErrClosed", errors.Is(err, client.ErrClosed), true)
	requireEqual(t, "stored keys", cluster.getStoredKeys("a"), []string{"flushed"})
}
