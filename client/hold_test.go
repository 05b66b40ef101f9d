package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

// The mock stores every later attempt, as a node does once limit_rate is lifted.
func TestLongRetryHintDoesNotOutlastTheLimit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.injectFaults(refuseWith(fairlogv1.Reason_THROTTLED, time.Hour))
	c := cluster.newClient(client.Config{Retry: oneAttempt})
	_, err := c.Append(newContext(t), newRequest("a", "first"))
	requireEqual(t, "reason", client.GetFailure(err).GetReason(), fairlogv1.Reason_THROTTLED)
	_, err = cluster.newClient(client.Config{}).Append(newContext(t), newRequest("a", "other client"))
	requireNoError(t, err)
	time.Sleep(time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = c.Append(ctx, newRequest("a", "second"))
	requireNoError(t, err)
}

func TestRefusedHoldProbeUsesNoAttemptAndAStoredOneEndsTheHold(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		t.Run(fmt.Sprint("isBulk=", isBulk), func(t *testing.T) {
			t.Parallel()
			cluster, ctx := startCluster(t), newContext(t)
			refusal := refuseWith(fairlogv1.Reason_THROTTLED, time.Hour)
			cluster.injectFaults(refusal, refusal)
			c := cluster.newClient(client.Config{Retry: client.RetryPolicy{Attempts: 1, Timeout: time.Minute}})
			request := newRequest("a", "refused")
			request.Bulk = isBulk
			_, err := c.Append(ctx, request)
			requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_THROTTLED)
			writer := c.NewWriter("a", client.WriterOptions{})
			var expected []string
			for index := range 100 {
				request.Key = fmt.Sprint(index)
				expected = append(expected, request.Key)
				writer.AppendAsync(ctx, request, nil)
			}
			requireNoError(t, writer.Close(ctx))
			requireEqual(t, "stored keys", cluster.getStoredKeys("a"), expected)
		})
	}
}

func TestRefusedHoldProbeKeepsTheOrderOfHeldAppends(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), newContext(t)
	refusal := refuseWith(fairlogv1.Reason_THROTTLED, time.Hour)
	cluster.injectFaults(refusal, refusal)
	c := cluster.newClient(client.Config{Retry: client.RetryPolicy{Attempts: 1, Timeout: time.Minute}})
	_, err := c.Append(ctx, newRequest("a", "refused"))
	requireFailure(t, err, client.ErrNotStored, fairlogv1.Reason_THROTTLED)
	first, second := startAppend(ctx, c, newRequest("a", "first")), startAppend(ctx, c, newRequest("a", "second"))
	requireNoError(t, <-first)
	requireNoError(t, <-second)
	requireEqual(t, "stored keys", cluster.getStoredKeys("a"), []string{"first", "second"})
}
