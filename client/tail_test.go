package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func TestTailResumesWithoutGapOrRepeat(t *testing.T) {
	cluster := startCluster(t)
	offsets := map[string]uint64{}
	for index := range uint32(20) {
		name := fmt.Sprint("tenant-", index)
		cluster.createTenant(name, 1+index%2)
		offsets[name] = 0
	}
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	c, finished := cluster.newClient(client.Config{}), make(chan error, 1)
	nextOffsets, deliveredCount := map[string]uint64{}, 0
	go func() {
		finished <- c.Tail(ctx, client.TailRequest{Offsets: offsets}, func(batch client.TailBatch) error {
			for _, record := range batch.Records {
				if expected := nextOffsets[batch.Tenant]; record.Offset != expected {
					t.Errorf("offset of %s = %d, expected %d", batch.Tenant, record.Offset, expected)
				}
				nextOffsets[batch.Tenant]++
			}
			cluster.update(func() { deliveredCount += len(batch.Records) })
			return batch.Err
		})
	}()

	storedCount := 0
	for _, injectFault := range []func(){
		func() {},
		func() { cluster.setLeader(1, 2) },
		func() {
			cluster.update(func() { cluster.nodes[2].isPaused, cluster.leaders[1], cluster.leaders[2] = true, 1, 3 })
		},
		func() {
			cluster.update(func() { cluster.nodes[2].isPaused, cluster.tenants["tenant-0"].groupID = false, 2 })
		},
		func() { cluster.nodes[1].server.Stop(); cluster.setLeader(1, 3) },
	} {
		storeRecords := func() {
			for name := range offsets {
				for range 5 {
					cluster.tenants[name].storeAppend(&fairlogv1.AppendRequest{IdempotencyKey: client.NewKey(), Records: [][]byte{{1}, {2}}})
					storedCount += 2
				}
			}
		}
		cluster.update(storeRecords)
		injectFault()
		cluster.update(storeRecords)
		cluster.waitUntil("every record is delivered", func() bool { return deliveredCount == storedCount })
	}
	cluster.waitUntil("one stream is left", func() bool {
		return cluster.eventCounts["open tails of node 2"] == 0 && cluster.eventCounts["open tails of node 3"] == 1
	})
	cancel()
	requireEqual(t, "matches Canceled", errors.Is(<-finished, context.Canceled), true)
}

func TestTailFailureEndsOnlyItsTenant(t *testing.T) {
	cluster := startCluster(t)
	c, ctx := cluster.newClient(client.Config{}), newContext(t)
	requireAppend(t, c, "a", "trimmed")
	requireAppend(t, c, "b", "delivered")
	_, err := c.Trim(ctx, "a", 1)
	requireNoError(t, err)
	events := map[string][]string{}
	err = c.Tail(ctx, client.TailRequest{Offsets: map[string]uint64{"a": 0, "b": 0, "absent": 0}}, func(batch client.TailBatch) error {
		if batch.Err != nil {
			events[batch.Tenant] = append(events[batch.Tenant], client.GetFailure(batch.Err).Reason.String())
			return nil
		}
		events[batch.Tenant] = append(events[batch.Tenant], batch.Records[0].Key)
		cluster.createTenant("b", 2) // A new tenant of the same name has another log.
		return nil
	})
	requireNoError(t, err)
	requireEqual(t, "events", events, map[string][]string{"a": {"OFFSET_TRIMMED"}, "b": {"delivered", "TENANT_NOT_FOUND"}, "absent": {"TENANT_NOT_FOUND"}})
}

func TestTailReturnsErrorOfTokenHandlerOrClose(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	request, errHandler := client.TailRequest{Offsets: map[string]uint64{"a": 0}}, errors.New("handler failed")
	failBatch := func(client.TailBatch) error { return errHandler }
	requireFailure(t, cluster.newClient(client.Config{Token: "wrong"}).Tail(ctx, request, failBatch), client.ErrNotStored, fairlogv1.Reason_UNAUTHENTICATED)

	c := cluster.newClient(client.Config{})
	requireAppend(t, c, "a", "key")
	requireEqual(t, "error", c.Tail(ctx, request, failBatch), errHandler)
	err := c.Tail(ctx, request, func(client.TailBatch) error { return c.Close() })
	requireEqual(t, "matches ErrClosed", errors.Is(err, client.ErrClosed), true)
}
