package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

func TestTailThatASlowReadSuspendsIsResumedWithFullPages(t *testing.T) {
	cluster, ctx := startCluster(t), newContext(t)
	cluster.createTenant("archived", 1)
	for index := range 3 * mockPageRecords {
		cluster.storeRecord("a", fmt.Sprint(index), nil)
	}
	cluster.setUnaryHook(func(ctx context.Context, _ uint32, request any) error {
		if _, isRead := request.(*fairlogv1.ReadRequest); isRead {
			<-ctx.Done()
		}
		return nil
	})
	c := cluster.newClient(client.Config{})
	err := c.Tail(ctx, client.TailRequest{Offsets: map[string]uint64{"a": 0}}, func(batch client.TailBatch) error {
		if batch.NextOffset == 3*mockPageRecords {
			return errTailDone
		} else if batch.NextOffset > mockPageRecords {
			return nil
		}
		requireEqual(t, "resumed tails before the read", cluster.getEventCount("resumed tails"), 0)
		go func() { _, _ = c.Read(ctx, client.ReadRequest{Tenant: "archived"}) }()
		return cluster.awaitState(ctx, func() bool { return cluster.eventCounts["open tails of node 1"] == 0 })
	})
	requireEqual(t, "error of Tail", err, errTailDone)
	requireEqual(t, "resumed tails", cluster.getEventCount("resumed tails"), 1)
}

// As on a node, the page that the first client does not receive holds the memory that the read needs.
func TestReadOfAnotherClientFromATailHandlerIsNotBlockedByTheNextPage(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), newContext(t)
	for index := range 3 * mockPageRecords {
		cluster.storeRecord("a", fmt.Sprint(index), nil)
	}
	cluster.setUnaryHook(func(ctx context.Context, _ uint32, request any) error {
		if _, isRead := request.(*fairlogv1.ReadRequest); !isRead {
			return nil
		}
		return cluster.awaitState(ctx, func() bool { return cluster.eventCounts["open tails of node 1"] == 0 })
	})
	tailer, reader := cluster.newClient(client.Config{}), cluster.newClient(client.Config{})
	var readErr error
	err := tailer.Tail(ctx, client.TailRequest{Offsets: map[string]uint64{"a": 0}}, func(client.TailBatch) error {
		readContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_, readErr = reader.Read(readContext, client.ReadRequest{Tenant: "a"})
		return errTailDone
	})
	requireEqual(t, "error of Tail", err, errTailDone)
	requireNoError(t, readErr)
}
